//! Who has every acknowledged record is remembered for as long as nothing more can be acknowledged.

use super::*;

/// Brokers 4 and 5 fell behind. All crashed, 1 led alone for a moment, and Kafka has forgotten who was eligible.
fn forgetful() -> Image {
    let mut image = Image::of(PartitionState { topic: "calls".into(), replicas: vec![1, 2, 3, 4, 5], ..vacant() });
    image.change(4, &[1, 2, 3, 4, 5], &[]);
    image.change(1, &[1, 2, 3], &[]);
    image.change(-1, &[], &[1, 2, 3]);
    image.change(1, &[1], &[]);
    image.change(-1, &[], &[]);
    image
}

fn partition(image: &Image) -> PartitionState {
    image.partitions().next().unwrap().clone()
}

/// Each digit of a log names a record's epoch.
fn post_outline(image: &mut Image, id: i32, log: &str) {
    let partition = partition(image);
    let log = History { epoch_ends: log.bytes().map(|digit| i32::from(digit - b'0')).zip(1..).collect(), start: 0 };
    let (holders, writable_epoch) = (holders(image, &partition), last_writes(image, &partition).epoch);
    let outline = Outline { epoch: partition.epoch, log: Some(log), holders, writable_epoch };
    image.set_note(id, &outline_key(&partition), &serde_json::to_string(&outline).unwrap());
}

#[test]
fn the_holders_decide_though_kafka_and_its_snapshot_have_forgotten_them() {
    for (logs, leaders) in [(["12", "12", "111", "111"], &[2, 3][..]), (["111", "12", "111", "111"], &[3])] {
        let mut image = forgetful();
        (2..).zip(logs).for_each(|(id, log)| post_outline(&mut image, id, log));
        let fit = |image: &Image| {
            let replicas = replicas(image, &partition(image));
            Vec::from_iter(
                (1..=5).filter(|&id| fitness(id, &replicas, 3, LastWrites::default(), true) > Fitness::Unproven),
            )
        };
        assert_eq!(fit(&image), leaders);
        image.add(PartitionState { holders: BTreeSet::new(), ..partition(&image) });
        assert_eq!(fit(&image), leaders);
    }
}

#[test]
fn a_holder_is_forgotten_once_a_record_can_be_acknowledged_without_it() {
    let mut image = forgetful();
    post_outline(&mut image, 2, "12");
    image.change(3, &[3, 4], &[]);
    assert_eq!(holders(&image, &partition(&image)), [1, 2, 3, 4].into());
    image.change(3, &[3, 4, 5], &[]);
    image.change(-1, &[], &[]);
    assert_eq!(holders(&image, &partition(&image)), [3, 4, 5].into());
}

#[test]
fn what_is_known_of_the_last_writes_outlasts_a_snapshot_but_no_later_write() {
    let mut image = forgetful();
    let (before, last) = (partition(&image), |image: &Image| last_writes(image, &partition(image)));
    let note = format!(r#"{{"version":{},"reach":[2,7]}}"#, before.version);
    image.set_note(1, &format!("acknowledged1.{}.0", before.topic_id.simple()), &note);
    post_outline(&mut image, 2, "12");
    image.add(PartitionState { writable_epoch: 0, ..before.clone() });
    assert_eq!((last(&image).epoch, last(&image).reach), (before.epoch - 3, Some((2, 7))));
    image.change(3, &[3, 4, 5], &[]);
    image.change(-1, &[], &[]);
    assert_eq!((last(&image).epoch, last(&image).reach), (before.epoch + 1, None));
}

#[test]
fn a_log_that_is_being_fetched_again_is_no_evidence() {
    let (top, image) = (tempfile::tempdir().unwrap(), forgetful());
    let (post, log) = (post(top.path(), Vec::new()), top.path().join("data/calls-0"));
    let is_evidence = || {
        fs::create_dir_all(&log).unwrap();
        segments::tests::write(&log, 0, &[1]);
        outline(&post, &image, &partition(&image)).unwrap().log.is_some()
    };
    assert!(is_evidence());
    discard(&post, "calls-0", false).unwrap();
    assert!(!is_evidence());
}

#[test]
fn an_outline_that_names_no_holders_is_read() {
    let mut image = forgetful();
    let partition = partition(&image);
    image.set_note(1, &outline_key(&partition), r#"{"epoch":5,"log":{"epoch_ends":{"1":9},"start":0}}"#);
    assert_eq!(posted(&image, &partition, 1).and_then(|outline| outline.log).map(|log| log.end()), Some(9));
}
