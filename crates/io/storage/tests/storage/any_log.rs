//! What every log must do.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tidewater_host::{Entry, Log, LogError};
use tidewater_model::Position;
use tidewater_storage::RECORD_BYTES_MAX;

/// Runs the whole suite on an empty log, each call of `open` standing for another process.
pub async fn conforms(open: impl Fn() -> Arc<dyn Log>) {
    starts_at_one_and_is_followed(&open).await;
    keeps_concurrent_writers_apart(&open).await;
    takes_every_size(open()).await;
    works_off_the_runtime(open()).await;
    refuses_a_reader_beyond_its_end(open()).await;
    trims_only_what_it_is_allowed(open()).await;
}

/// Appends until it is acknowledged, as every real writer does.
pub async fn insist(log: &dyn Log, payload: Bytes) -> Position {
    for _ in 0..3_000 {
        match log.append(payload.clone()).await {
            Ok(position) => return position,
            Err(LogError::Unavailable(_)) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            Err(error) => panic!("{error}"),
        }
    }
    panic!("the log never came back")
}

/// Reads the whole log, and checks that it has no gaps and holds each of `acknowledged` in its place.
pub async fn assert_holds(log: &dyn Log, acknowledged: &[Entry]) -> Vec<Entry> {
    let end = insist(log, "end".into()).await;
    let (mut reader, mut entries) = (log.read_after(0), Vec::new());
    for position in 1..=end {
        entries.push(reader.next().await.unwrap());
        assert_eq!(entries.last().unwrap().position, position);
    }
    for entry in acknowledged {
        assert!(entries.get(entry.position as usize - 1) == Some(entry), "record {} was lost", entry.position);
    }
    entries
}

async fn starts_at_one_and_is_followed(open: impl Fn() -> Arc<dyn Log>) {
    let (writer, other) = (open(), open());
    assert_eq!(other.end_hint().await, Ok(0));
    let mut reader = other.read_after(0);
    assert!(reader.next().now_or_never().is_none());
    assert_eq!(writer.append("first".into()).await, Ok(1));
    assert_eq!(reader.next().await, Ok(Entry { position: 1, payload: "first".into() }));
    assert_eq!(other.end_hint().await, Ok(1));
}

async fn keeps_concurrent_writers_apart(open: impl Fn() -> Arc<dyn Log>) {
    let logs = [open(), open(), open()];
    let write = async |writer: usize| {
        let mut entries = Vec::new();
        for number in 0..25 {
            let payload = Bytes::from(format!("{writer}/{number} ").repeat(number + 1));
            entries.push(Entry { position: insist(&*logs[writer % 3], payload.clone()).await, payload });
        }
        assert!(entries.is_sorted_by(|earlier, later| earlier.position < later.position));
        entries
    };
    let acknowledged = join_all((0..12).map(write)).await.concat();
    let entries = assert_holds(&*open(), &acknowledged).await;
    for after in [1, 77, 299] {
        assert_eq!(logs[0].read_after(after).next().await.unwrap(), entries[after as usize]);
    }
}

async fn takes_every_size(log: Arc<dyn Log>) {
    for bytes in [0, 1, RECORD_BYTES_MAX] {
        let payload: Bytes = (0..bytes).map(|index| (index % 251) as u8).collect();
        let position = insist(&*log, payload.clone()).await;
        assert!(log.read_after(position - 1).next().await == Ok(Entry { position, payload }));
    }
    assert!(matches!(log.append(vec![0; RECORD_BYTES_MAX + 1].into()).await, Err(LogError::Untrustworthy(_))));
}

async fn works_off_the_runtime(log: Arc<dyn Log>) {
    let (done, finished) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        futures::executor::block_on(async {
            let position = log.append("plain thread".into()).await.unwrap();
            assert_eq!(log.end_hint().await, Ok(position));
            done.send(log.read_after(position - 1).next().await.unwrap().payload).unwrap();
        });
    });
    assert_eq!(finished.await.unwrap(), "plain thread");
}

async fn refuses_a_reader_beyond_its_end(log: Arc<dyn Log>) {
    let mut reader = log.read_after(insist(&*log, "last".into()).await + 1);
    for _ in 0..2 {
        assert!(matches!(reader.next().await, Err(LogError::Untrustworthy(_))));
    }
}

async fn trims_only_what_it_is_allowed(log: Arc<dyn Log>) {
    let kept = insist(&*log, "kept".into()).await;
    log.trim_before(kept).await.unwrap();
    assert_eq!(log.read_after(kept - 1).next().await.unwrap().payload, "kept");
    assert_eq!(log.read_after(0).next().await, Err(LogError::Trimmed(1)));
    assert!(insist(&*log, "more".into()).await > kept);
}
