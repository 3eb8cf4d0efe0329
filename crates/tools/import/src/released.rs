//! Knowing the files that release 0.1.0 imported, until they are given again and get an exact index.
//!
//! That release kept 31 bits of each row. A row with other bits is certainly not in such a file, and one with the same
//! bits may be. So a match can be a reason to refuse, and never one to leave a row out.

use futures::{Stream, StreamExt, stream};
use tidewater_client::Client;
use tidewater_model::{Edge, FileSamples, IndexSegment, KnownFile, Source, Time};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{REQUESTS_AT_ONCE, Unusable, fetch};

pub const REMEDY: &str = "That file was imported by release 0.1.0, which kept too little to be sure. Import it again \
    as it was, which counts no row twice and makes its index exact. Or give --anyway if all of these are different calls";

#[inline]
pub fn hash_of_call(call: Edge) -> u64 {
    xxh3_64([call.src, call.dst, call.time.into()].map(u64::to_le_bytes).as_flattened())
}

/// What a segment has of a row, without the bit that depends on the rows before it.
#[inline]
pub fn key_of_tag(tag: u32) -> u128 {
    (tag & !1).into()
}

/// The key that stands for all rows of a file with one time throughout, since none of those was kept.
#[inline]
pub fn key_of_time(time: Time) -> u128 {
    1 << 32 | u128::from(time)
}

/// The hashes of the lines that were sampled, and of the calls if there is no index to find those in.
pub fn sampled_hashes(file: &KnownFile) -> impl Iterator<Item = u64> {
    let samples = file
        .samples
        .iter()
        .flat_map(|FileSamples { calls, lines, .. }| [lines].into_iter().chain(file.index.is_none().then_some(calls)));
    let hashes = samples.flat_map(|sample| [&sample.smallest, &sample.first, &sample.last]).flatten().copied();
    hashes.chain(file.index.filter(|_| file.claim.is_none()).map(|index| index.line))
}

/// The first so many segments of a file's index, in order.
pub fn segments<'a>(
    client: &'a Client,
    source: &'a Source,
    file: &'a KnownFile,
    count: u64,
) -> impl Stream<Item = anyhow::Result<IndexSegment>> {
    let segment = move |number| async move {
        let object = fetch(client, source, &IndexSegment::name(source, number)).await?;
        match IndexSegment::decode(&object) {
            Ok(segment) if segment.number == number && segment.belongs_to(file) => Ok(segment),
            Ok(_) => Err(Unusable::new(source, "is not that of its latest version").into()),
            Err(_) => Err(Unusable::new(source, "is damaged").into()),
        }
    };
    stream::iter(0..count).map(segment).buffered(REQUESTS_AT_ONCE)
}
