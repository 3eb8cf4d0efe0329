//! A mark says who set it, when and why.

use std::time::SystemTime;

use tidewater_client::MarkDetails;
use tidewater_model::{Mark, MarkNote};

use super::restore::await_checkpoint;
use super::*;

async fn marks_of(cluster: &Cluster, ids: std::ops::Range<u64>) -> Vec<Option<MarkDetails>> {
    let client = cluster.client();
    await_position(cluster, client.write(&Batch::default()).await.unwrap()).await;
    let mut marks = Vec::new();
    for id in ids {
        marks.push(client.mark_of(id, Wanted::LATEST).await.unwrap().value.mark);
    }
    marks
}

#[tokio::test]
async fn a_note_is_of_the_write_that_took_effect_and_lasts_through_a_crash_and_a_restore() {
    let mut cluster = start(&["--workers=3", "--checkpoint-interval=100ms"]).await;
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
    let began = now();
    apply(&cluster, "calls", &Vec::from_iter((1..7).map(|id| insert(id, 9, 1, 0)))).await;
    let forged = MarkNote { token: Some("somebody else".into()), time: 1, reason: Some("forged".into()) };
    let mut position = 0;
    for (source, reason, changes) in [
        ("a", "first", [&[1, 2, 3, 4, 5, 6].map(Change::Flag)[..], &[Change::Clear(7)]].concat()),
        ("a", "a repeated id", vec![Change::Flag(1)]),
        ("b", "second", vec![Change::Flag(2).only_if(None), Change::Clear(3).only_if(Some(Mark::Flagged))]),
        ("c", "", vec![Change::Flag(4), Change::Unflag(5), Change::Flag(5)]),
        ("d", "third", vec![Change::Flag(6), Change::Flag(8), Change::Unflag(8)]),
    ] {
        let batch = Batch::numbered(Source::new(source).unwrap(), 0, changes);
        position = cluster.client().mark(&Batch { note: Some(forged.clone().into()), ..batch }, reason).await.unwrap();
    }
    let marks = marks_of(&cluster, 1..9).await;
    let outline = |it: &MarkDetails| format!("{} {}", it.state, it.reason.as_deref().unwrap_or("-"));
    assert_eq!(
        Vec::from_iter(marks.iter().flatten().map(outline)).join(", "),
        "flagged first, flagged first, cleared second, flagged first, flagged -, flagged third, cleared first"
    );
    assert!(marks.iter().flatten().all(|it| it.set_by.is_none() && (began..=now()).contains(&it.set_at.unwrap())));
    assert!(run(&cluster, &["mark", "3"]).unwrap().contains("second"));
    assert!(get(&cluster, "/v1/subscribers/6/evidence").await.text().contains(r#""reason":"third""#));

    await_checkpoint(&cluster, position).await;
    cluster.crash();
    cluster.resume(&["--workers=2"]);
    assert_eq!(marks_of(&cluster, 1..9).await, marks);
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let restored = start_restored(&cluster, "backup", &["--workers=1"]).await;
    assert_eq!(marks_of(&restored, 1..9).await, marks);
    assert!(run(&restored, &["verify"]).unwrap().contains("is exact"));
}
