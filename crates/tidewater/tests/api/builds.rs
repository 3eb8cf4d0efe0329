//! Workers whose binaries differ.

use tidewater_harness::Process;

use super::*;

#[tokio::test]
async fn a_worker_of_another_build_is_left_out_and_the_status_says_why() {
    let cluster = start(&["--workers", "2"]).await;
    // Another process writes the file, since one that this process had open for writing could not be run.
    let copy = Command::new("sh")
        .args(["-c", r#"cp "$0" other && echo >> other"#, BINARY])
        .current_dir(cluster.dir())
        .status();
    assert!(copy.unwrap().success());
    let arguments = ["worker", "--config", "tidewater.toml", "--name", "stranger", "--dir", "stranger"];
    let _stranger =
        Process::spawn(Command::new(cluster.dir().join("other")).args(arguments).current_dir(cluster.dir()));
    eventually("the status to tell", async || {
        let status = cluster.client().status_by_worker(Wanted::LATEST).await.unwrap().value;
        let names = Vec::from_iter(status.workers.iter().map(|worker| &*worker.name));
        assert!(names == ["stranger"] || !names.contains(&"stranger"), "{names:?} share an epoch");
        status.left_out.get("stranger").is_some_and(|why| why == "other_build")
    })
    .await;
}
