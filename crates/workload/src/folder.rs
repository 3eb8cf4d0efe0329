//! A workload as files: `base.csv`, `flags.csv`, `stream.csv` and the planted truth, `rings.csv` and
//! `outcomes.csv`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use tidewater_model::{Change, Edge, VertexId};

use crate::{Sent, Share, Society, Stream, World};

/// How much [`write_folder`] wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// Rows of `base.csv`.
    pub edges: u64,
    /// Rows of `flags.csv`.
    pub flags: u64,
    /// Rows of `stream.csv`, retries included.
    pub updates: u64,
}

/// Writes the base graph and the first `duration` of some substreams, which should together be the whole stream.
pub fn write_folder(folder: &Path, world: &World, substreams: Vec<Stream>, duration: Duration) -> io::Result<Written> {
    let create = |name, header| create(folder, name, header);
    let (mut written, mut members) = (Written::default(), Members { world, spans: BTreeMap::new() });

    let mut base = create("base.csv", "src,dst,weight,time")?;
    for Edge { src, dst, weight, time } in world.base(Share::WHOLE) {
        writeln!(base, "{src},{dst},{weight},{time}")?;
        members.note([src, dst], 0, false);
        written.edges += 1;
    }
    base.flush()?;

    let mut outcomes = create("outcomes.csv", "subscriber")?;
    for (_, subscriber) in members.spans.keys() {
        writeln!(outcomes, "{subscriber}")?;
    }
    outcomes.flush()?;

    let mut flags = create("flags.csv", "subscriber")?;
    for subscriber in world.flags(Share::WHOLE) {
        writeln!(flags, "{subscriber}")?;
        written.flags += 1;
    }
    flags.flush()?;

    let mut stream = create("stream.csv", "at_ms,source,seq,op,src,dst,weight,time")?;
    for (substream, Sent { at, seq, change, time, is_retry }) in
        merge(substreams).take_while(|(_, sent)| sent.at < duration)
    {
        let at_ms = at.as_millis() as u64;
        write!(stream, "{at_ms},switch-{substream},{seq},")?;
        match change {
            Change::Insert(Edge { src, dst, weight, .. }) => writeln!(stream, "insert,{src},{dst},{weight},{time}"),
            Change::Expire { src, dst } => writeln!(stream, "expire,{src},{dst},,{time}"),
            Change::Flag(src) => writeln!(stream, "flag,{src},,,{time}"),
            Change::Clear(src) => writeln!(stream, "clear,{src},,,{time}"),
            Change::Unflag(src) => writeln!(stream, "unflag,{src},,,{time}"),
            Change::MarkIf { .. } => unreachable!("no stream has conditional marks"),
        }?;
        if let (Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst }, false) = (change, is_retry) {
            members.note([src, dst], at_ms, matches!(change, Change::Expire { .. }));
        }
        written.updates += 1;
    }
    stream.flush()?;

    let mut rings = create("rings.csv", "ring,subscriber,from_ms,until_ms")?;
    for ((ring, subscriber), Span { from_ms, until_ms }) in members.spans {
        writeln!(rings, "{ring},{subscriber},{from_ms},{}", until_ms.unwrap_or(duration.as_millis() as u64))?;
    }
    rings.flush()?;
    Ok(written)
}

impl Society {
    /// Writes the same files as [`write_folder`], except for the stream.
    pub fn write_folder(&self, folder: &Path) -> io::Result<()> {
        let write = |name, header, rows: &mut dyn Iterator<Item = String>| {
            let mut file = create(folder, name, header)?;
            for row in rows {
                writeln!(file, "{row}")?;
            }
            file.flush()
        };
        let call = |Edge { src, dst, weight, time }: &Edge| format!("{src},{dst},{weight},{time}");
        let members = (0..).zip(&self.rings).flat_map(|(ring, members)| members.iter().map(move |id| (ring, id)));
        write("base.csv", "src,dst,weight,time", &mut self.edges.iter().map(call))?;
        write("flags.csv", "subscriber", &mut self.flags.iter().map(VertexId::to_string))?;
        write("outcomes.csv", "subscriber", &mut members.clone().map(|(_, id)| id.to_string()))?;
        write(
            "rings.csv",
            "ring,subscriber,from_ms,until_ms",
            &mut members.map(|(ring, id)| format!("{ring},{id},0,0")),
        )
    }
}

fn create(folder: &Path, name: &str, header: &str) -> io::Result<BufWriter<File>> {
    fs::create_dir_all(folder)?;
    let mut file = BufWriter::with_capacity(1 << 20, File::create(folder.join(name))?);
    writeln!(file, "{header}").map(|()| file)
}

/// The substreams' updates in order of time, each with its substream's index.
fn merge(substreams: Vec<Stream>) -> impl Iterator<Item = (usize, Sent)> {
    let mut substreams: Vec<_> = substreams.into_iter().map(Iterator::peekable).collect();
    std::iter::from_fn(move || {
        let (_, first) = substreams
            .iter_mut()
            .enumerate()
            .filter_map(|(index, substream)| Some((substream.peek()?.at, index)))
            .min()?;
        Some((first, substreams[first].next()?))
    })
}

/// When each fraudster was active: from their first call until the first of those calls expired.
struct Members<'a> {
    world: &'a World,
    spans: BTreeMap<(u64, VertexId), Span>,
}

struct Span {
    from_ms: u64,
    until_ms: Option<u64>,
}

impl Members<'_> {
    fn note(&mut self, ends: [VertexId; 2], at_ms: u64, is_expiry: bool) {
        for member in ends.into_iter().filter_map(|end| Some((self.world.ring_of(end)?, end))) {
            let span = self.spans.entry(member).or_insert(Span { from_ms: at_ms, until_ms: None });
            span.until_ms = span.until_ms.or(is_expiry.then_some(at_ms));
        }
    }
}
