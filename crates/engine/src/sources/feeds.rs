//! The names under which a feed of calls keeps a topic: `kafka:NAME`, `kafka:NAME:PARTITION`, and that with a mark's suffix.
//!
//! Owners cannot tell a feed from another writer that has its token, or in a cluster that has none.

use tidewater_model::Source;

const MARKS: [&str; 4] = [":read", ":last", ":void", ":lost"];

/// The sources of which one exists if this one is a feed's. A feed makes its first partition's `:read` mark when it
/// starts. There can be two, since a topic's name may itself end like a partition.
pub(super) fn signs_of_a_feed(source: &Source) -> impl Iterator<Item = Source> {
    let name = source.as_str().strip_prefix("kafka:");
    let topic = name.and_then(|name| {
        let unmarked = MARKS.iter().find_map(|mark| name.strip_suffix(mark)).unwrap_or(name);
        let (topic, partition) = unmarked.rsplit_once(':')?;
        partition.parse::<u32>().is_ok().then_some(topic)
    });
    name.into_iter().chain(topic).filter_map(|topic| Source::new(format!("kafka:{topic}:0:read")).ok())
}
