//! A workload as files: `base.csv`, `flags.csv`, `stream.csv` and the planted truth, `rings.csv` and
//! `outcomes.csv`. With fields, the calls have five more columns, and `roles.csv` says what each planted number does.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use tidewater_model::{Change, Edge, Fields, Time, VertexId};

use crate::rng::{Purpose, Rng};
use crate::{Call, Records, Role, Sent, Share, Society, Stream, World};

const FIELD_NAMES: &str = ",duration,kind,answered,imei,cell";
/// The share of a society's records that are held up on their way.
const LATE_SHARE: f64 = 0.1;
const LATE_SECONDS_MAX: Time = 7_200;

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
    let create = |name, header: &str| create(folder, name, header);
    let (mut written, mut members) = (Written::default(), Members { world, spans: BTreeMap::new() });

    let has_fields = world.model().fields.is_some();
    if has_fields {
        let roles = world.base_roles();
        written.edges = write_calls(folder, world.base_calls(Share::WHOLE), &roles)?;
        roles.keys().for_each(|&id| members.note([id, id], 0, false));
    } else {
        let mut base = create("base.csv", "src,dst,weight,time")?;
        for Edge { src, dst, weight, time } in world.base(Share::WHOLE) {
            writeln!(base, "{src},{dst},{weight},{time}")?;
            members.note([src, dst], 0, false);
            written.edges += 1;
        }
        base.flush()?;
    }
    write_rows(folder, "outcomes.csv", "subscriber", members.spans.keys().map(|(_, subscriber)| subscriber))?;

    let flags = world.flags(Share::WHOLE);
    written.flags = flags.len() as u64;
    write_rows(folder, "flags.csv", "subscriber", flags)?;

    let header = format!("at_ms,source,seq,op,src,dst,weight,time{}", if has_fields { FIELD_NAMES } else { "" });
    let mut stream = create("stream.csv", &header)?;
    for (substream, Sent { at, seq, change, fields, time, is_retry }) in
        merge(substreams).take_while(|(_, sent)| sent.at < duration)
    {
        let at_ms = at.as_millis() as u64;
        write!(stream, "{at_ms},switch-{substream},{seq},")?;
        match change {
            Change::Insert(Edge { src, dst, weight, .. }) => write!(stream, "insert,{src},{dst},{weight},{time}"),
            Change::Expire { src, dst } => write!(stream, "expire,{src},{dst},,{time}"),
            Change::Flag(src) => write!(stream, "flag,{src},,,{time}"),
            Change::Clear(src) => write!(stream, "clear,{src},,,{time}"),
            Change::Unflag(src) => write!(stream, "unflag,{src},,,{time}"),
            Change::MarkIf { .. } | Change::Forget(_) => unreachable!("no stream has conditional marks or forgets"),
        }?;
        if has_fields { writeln!(stream, "{}", Columns(fields)) } else { writeln!(stream) }?;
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
        let call = |Edge { src, dst, weight, time }: &Edge| format!("{src},{dst},{weight},{time}");
        write_rows(folder, "base.csv", "src,dst,weight,time", self.edges.iter().map(call))?;
        let members = (0..).zip(&self.rings).flat_map(|(ring, members)| members.iter().map(move |&id| (ring, id)));
        write_truth(folder, &self.flags, members)
    }
}

impl Records {
    /// Writes the same files as [`write_folder`], except for the stream. The calls are in the order in which switches
    /// would hand them over: most as they end, and none over two hours after it began.
    pub fn write_folder(mut self, folder: &Path) -> io::Result<()> {
        self.calls.sort_by_cached_key(|call| {
            let mut rng = Rng::new(call.src, Purpose::Delays).of(call.time.into());
            let lag = if rng.chance(LATE_SHARE) { rng.below(LATE_SECONDS_MAX) } else { 0 };
            call.time + (Time::from(call.fields.duration) + lag).min(LATE_SECONDS_MAX)
        });
        write_calls(folder, self.calls.into_iter(), &self.roles)?;
        let fraud = self.roles.iter().filter(|(_, role)| role.trade.is_fraud());
        write_truth(folder, &self.flags, fraud.map(|(&id, role)| (role.group, id)))
    }
}

/// The flags, and the members of rings that never change.
fn write_truth(
    folder: &Path,
    flags: &[VertexId],
    members: impl Iterator<Item = (u64, VertexId)> + Clone,
) -> io::Result<()> {
    write_rows(folder, "flags.csv", "subscriber", flags)?;
    write_rows(folder, "outcomes.csv", "subscriber", members.clone().map(|(_, id)| id))?;
    let spans = members.map(|(ring, id)| format!("{ring},{id},0,0"));
    write_rows(folder, "rings.csv", "ring,subscriber,from_ms,until_ms", spans)
}

/// Writes `base.csv` and `roles.csv`, and says how many calls there were.
fn write_calls(folder: &Path, calls: impl Iterator<Item = Call>, roles: &BTreeMap<VertexId, Role>) -> io::Result<u64> {
    let mut base = create(folder, "base.csv", &format!("src,dst,weight,time{FIELD_NAMES}"))?;
    let mut starts = BTreeMap::<VertexId, Time>::new();
    let mut count = 0;
    for Call { src, dst, time, fields, is_in_role } in calls {
        writeln!(base, "{src},{dst},1,{time}{}", Columns(Some(fields)))?;
        if is_in_role {
            starts.entry(src).and_modify(|start| *start = time.min(*start)).or_insert(time);
        }
        count += 1;
    }
    base.flush()?;
    let row = |(id, Role { trade, camouflage, group }): (&VertexId, &Role)| {
        let start = starts.get(id).map(Time::to_string).unwrap_or_default();
        format!("{id},{},{},{},{group},{start}", trade.name(), trade.is_fraud(), camouflage.name())
    };
    write_rows(folder, "roles.csv", "subscriber,role,fraud,camouflage,group,start", roles.iter().map(row))?;
    Ok(count)
}

/// The columns of [`FIELD_NAMES`], each after its comma. What is unknown is empty.
struct Columns(Option<Fields>);

impl Display for Columns {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Fields { duration, kind, is_answered, imei, cell }) = self.0 else {
            return write!(formatter, ",,,,,");
        };
        write!(formatter, ",{duration},{},{is_answered}", kind.name())?;
        [imei, cell]
            .into_iter()
            .try_for_each(|key| if key == 0 { write!(formatter, ",") } else { write!(formatter, ",{key}") })
    }
}

fn write_rows(folder: &Path, name: &str, header: &str, rows: impl IntoIterator<Item: Display>) -> io::Result<()> {
    let mut file = create(folder, name, header)?;
    rows.into_iter().try_for_each(|row| writeln!(file, "{row}"))?;
    file.flush()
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
