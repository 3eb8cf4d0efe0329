//! `tidewater rebuild` for a cluster under `up`, whose local logs have lost what it acknowledged.

use std::fs;
use std::path::Path;

use tidewater_protocol::anchor::Anchors;
use tidewater_storage::{StoreSpec, open_store};
use tokio::runtime::Handle;

use super::restore::{await_checkpoint, files};
use super::*;

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn rebuild(cluster: &Cluster) -> Result<String, String> {
    run(cluster, &["rebuild", "--dir", "."])
}

#[tokio::test]
async fn logs_that_went_back_are_named_and_rebuilt_with_every_update_id_and_position() {
    let options = ["--workers=2", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    let [log, old_log] = ["data/log", "old-log"].map(|name| cluster.dir().join(name));
    apply(&cluster, "a", &test_vector()).await;
    cluster.crash();
    copy(&log, &old_log);
    cluster.resume(&options);
    await_checkpoint(&cluster, apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await).await;
    cluster.crash();

    // From here on only the witnesses have the updates.
    let options = ["--workers=2", "--checkpoint-interval=1h"];
    cluster.resume(&options);
    fs::write(cluster.dir().join("calls"), "src,dst,weight,time\n30,31,3,70\n").unwrap();
    run(&cluster, &["import", "--bulk", "--not-streamed", "calls"]).unwrap();
    let last = apply(&cluster, "c", &[insert(40, 41, 1, 70)]).await;
    let expected = edges(&cluster).await;
    let before = cluster.client().status(Wanted::LATEST).await.unwrap();
    assert!(rebuild(&cluster).unwrap_err().contains("another cluster is running"));
    cluster.crash();
    copy(&old_log, &log);
    cluster.resume(&options);
    let names_command = async || cluster.log("coordinator-0").contains("`tidewater rebuild`");
    eventually("the loss to be found", names_command).await;
    cluster.crash();

    let stored = files(&cluster.dir().join("data"));
    rebuild(&cluster).unwrap();
    rebuild(&cluster).expect("it may be repeated");
    assert!(stored.iter().all(|file| file.exists()), "it has deleted something");
    cluster.resume(&options);
    let after = cluster.client().status(Wanted::including(last)).await.unwrap();
    assert!(after.superstep > before.superstep && after.cutoff >= before.cutoff);
    assert!(apply(&cluster, "c", &[insert(40, 41, 1, 70)]).await > before.cutoff);
    run(&cluster, &["import", "--bulk", "calls"]).unwrap();
    assert_eq!(edges(&cluster).await, expected, "an update is missing, or one that was sent again counts twice");
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));

    // The new logs are lost altogether. They must not be filled again from the first rebuild's backup.
    apply(&cluster, "d", &[insert(50, 51, 1, 70)]).await;
    let expected = edges(&cluster).await;
    cluster.crash();
    fs::remove_dir_all(cluster.dir().join("data/log-rebuilt-1")).unwrap();
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("`tidewater rebuild`"), "{}", refused.output());
    // Only the checkpoint that came with that rebuild is left, and no witness has read the records that came with it.
    let checkpoints = cluster.dir().join("data/store/checkpoints");
    let restored = checkpoints.join(format!("{}-0-{:016x}", after.value.cluster, 0));
    files(&checkpoints).iter().filter(|it| !it.starts_with(&restored)).for_each(|it| fs::remove_file(it).unwrap());
    rebuild(&cluster).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}

#[tokio::test]
async fn it_refuses_unless_most_witnesses_can_be_read_and_none_is_known_to_have_had_more() {
    let options = ["--workers=1"];
    let mut cluster = start(&options).await;
    let [absent, second, third] = ["coordinator-0", "coordinator-1", "coordinator-2"].map(|name| cluster.node(name));
    let aside = |node: &tidewater_harness::Node, age: &str| cluster.dir().join(format!("{}.{age}", node.name));
    let [old, new] = ["old", "new"].map(|age| [aside(&second, age), aside(&third, age)]);
    apply(&cluster, "a", &test_vector()).await;
    absent.freeze();
    apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await;
    cluster.crash();
    [&second, &third].iter().zip(&old).for_each(|(node, old)| copy(&node.dir, old));
    fs::remove_dir_all(&absent.dir).unwrap();
    cluster.resume(&options);
    cluster.node("coordinator-0").freeze();
    let last = apply(&cluster, "c", &[insert(30, 31, 1, 70)]).await;
    let expected = edges(&cluster).await;
    let store = open_store(&StoreSpec::Folder(cluster.dir().join("data/store")), &Handle::current()).unwrap();
    let is_stored = async || Anchors::list(&*store).await.unwrap().iter().any(|it| it.ranges.updates.until >= last);
    eventually("the store to have the anchors", is_stored).await;
    cluster.crash();
    fs::remove_dir_all(cluster.dir().join("data/log")).unwrap();
    fs::remove_dir_all(&absent.dir).unwrap();
    [&second, &third].iter().zip(&new).for_each(|(node, new)| fs::rename(&node.dir, new).unwrap());

    copy(&new[0], &second.dir);
    let refusal = rebuild(&cluster).unwrap_err();
    assert!(refusal.contains("the disks of 2 of the 3 coordinators"), "{refusal}");
    [&second, &third].iter().zip(&old).for_each(|(node, old)| copy(old, &node.dir));
    let refusal = rebuild(&cluster).unwrap_err();
    assert!(refusal.contains("one of their disks may be old"), "{refusal}");

    copy(&new[1], &third.dir);
    rebuild(&cluster).unwrap();
    fs::remove_dir_all(&second.dir).unwrap();
    run(&cluster, &["rebuild", "--dir", ".", "--accept-loss"]).expect("one witness will do for whoever says so");
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}

#[tokio::test]
async fn damage_to_the_control_log_stops_nothing_unless_its_mirror_has_it_too_and_then_it_is_rebuilt() {
    let options = ["--workers=2", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    await_checkpoint(&cluster, apply(&cluster, "a", &test_vector()).await).await;
    let expected = edges(&cluster).await;
    let folder = cluster.dir().join("data/log/control");
    let damage = |extension: &str| {
        let path = folder.join(format!("{:020}.{extension}", 1));
        let mut contents = fs::read(&path).unwrap();
        let offset = contents.windows(8).position(|bytes| bytes == b"worker-1").unwrap();
        contents[offset] ^= 0xFF;
        fs::write(path, contents).unwrap();
    };
    // Each start mends one file from the other.
    for extension in ["log", "mirror"] {
        assert!(cluster.supervisor().stop().success());
        damage(extension);
        cluster.resume(&options);
        assert_eq!(edges(&cluster).await, expected);
    }

    assert!(cluster.supervisor().stop().success());
    ["log", "mirror"].into_iter().for_each(damage);
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("is damaged"), "{}", refused.output());
    rebuild(&cluster).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}
