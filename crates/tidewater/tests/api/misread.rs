//! What a release stored while it misread handsets and rows. `samples/misread/make.sh` made the archive.

use std::fs;

use serde_json::json;
use tempfile::TempDir;

use super::awkward_values::rows_of;
use super::imports::import;
use super::overlaps::total_weight;
use super::*;

const IMEI: u64 = 352_099_001_761_481;

async fn restored() -> (Cluster, TempDir) {
    let folder = TempDir::new().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/misread/stored.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&folder).status().unwrap().success());
    (start(&["--workers=1", "--restore", folder.path().join("backup").to_str().unwrap()]).await, folder)
}

#[tokio::test]
async fn the_forms_of_a_handset_in_a_checkpoint_in_the_log_and_in_a_new_call_are_one() {
    let (cluster, _folder) = restored().await;
    let call =
        json!({"source": "s", "seq": 0, "op": "insert", "src": 1, "dst": 9, "time": 1_700_000_005, "imei": IMEI / 10});
    assert_eq!(
        post(&cluster, "/v1/updates?imported=count", "application/json", json!({"updates": [call]}).to_string())
            .await
            .status,
        200
    );

    let links = rows_of(&cluster, "SELECT subscriber, value FROM links WHERE subscriber < 3 ORDER BY subscriber").await;
    assert_eq!(links, [json!([1, IMEI]), json!([2, IMEI])]);
    let counts = rows_of(&cluster, "SELECT id, handsets FROM subscribers WHERE id < 4 ORDER BY id").await;
    assert_eq!(counts, [json!([1, 1]), json!([2, 1]), json!([3, 10])]);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_file_that_is_read_otherwise_now_does_not_count_again() {
    let (cluster, folder) = restored().await;
    let before = total_weight(&cluster).await;
    let again = |name: &str, options: &[&str]| {
        fs::remove_file(cluster.dir().join("bad")).ok();
        let path = folder.path().join("files").join(name);
        let as_then: &[&str] = if path.is_dir() { &["--region=GB"] } else { &["--region=GB", "--duration=secs"] };
        import(&cluster, &[&[path.to_str().unwrap(), "--rejects=bad"], as_then, options].concat())
    };
    let names = ["ip-address", "undecoded", "day", "duration", "abbreviation", "weight=3"];
    for (name, options) in names.into_iter().flat_map(|name| [(name, &[][..]), (name, &["--anyway"])]) {
        let (code, said) = again(name, options);
        assert!(code != 1 && said.contains("as an earlier release read it"), "{name} {options:?}: {said}");
    }
    assert_eq!(total_weight(&cluster).await, before);

    for name in names {
        let (code, said) = again(name, &["--same-calls"]);
        assert_ne!(code, 1, "{name}: {said}");
    }
    // Only the duration and the abbreviation were set aside then.
    assert_eq!(total_weight(&cluster).await, before + 2);
}
