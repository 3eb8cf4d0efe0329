//! Random records that seek out the corners of the contract.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use fastrand::Rng;
use tidewater_model::{
    Batch, BulkChunk, Change, Edge, Forget, Forgetting, Import, Record, Source, SourceChange, Time, Update, VertexId,
    Window, reserved_ids,
};
use tidewater_reference::Snapshot;

use crate::{fields, spans};

/// Degrees on both sides of where the fraud program, the lists and the engine each treat a vertex differently.
const BUSY_DEGREES: [usize; 8] = [0, 1, 63, 64, 65, 66, 128, 130];
const HUB_DEGREES: [usize; 10] = [0, 65, 1000, 1024, 1025, 1030, 1280, 1281, 1290, 1400];
const STARS: u64 = 3;
const FIRST_SPOKE: VertexId = 1 << 32;
const SOURCES: [&str; 3] = ["a", "b", "c"];
const RESERVING: &str = "reserving";

/// What kind of graph a stream builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// Small circles among so many subscribers.
    Circles(u64),
    /// Circles, and a few stars whose degrees swing across 64.
    Busy,
    /// Circles, and a few stars whose degrees swing across 1,024 and 1,280.
    Hubs,
}

/// A record, and the object that must be stored before it is logged.
#[derive(Clone, Debug)]
pub(crate) struct Write {
    pub record: Record,
    pub object: Option<(BulkChunk, Bytes)>,
}

impl Write {
    /// One flag, as the first update of a source.
    pub(crate) fn flag(source: &str, id: VertexId) -> Self {
        Self::of(source, Change::Flag(id))
    }

    /// One change, as the first update of a source.
    pub(crate) fn of(source: &str, change: Change) -> Self {
        let batch = Batch::numbered(Source::new(source).expect("it is a valid name"), 0, [change]);
        Self { record: Record::Batch(batch), object: None }
    }
}

pub(crate) struct Stream {
    pub has_imports: bool,
    /// Whether imports are declared. Most never end, and all lie about their rows.
    pub declares_imports: bool,
    /// Whether most calls have fields. Time then goes faster if the window is long, so that calls leave it.
    pub has_fields: bool,
    /// Whether files take spans among its times.
    pub has_spans: bool,
    /// Whether it forgets numbers.
    pub has_forgets: bool,
    rng: Rng,
    shape: Shape,
    window: Option<Time>,
    time: Time,
    next_seq: u64,
    /// Pairs that have called, so that most expiries hit something.
    called: Vec<(VertexId, VertexId)>,
    spokes: [BTreeSet<VertexId>; STARS as usize],
    sent: Vec<Write>,
}

impl Stream {
    pub(crate) fn new(mut rng: Rng, shape: Shape, window: Option<Time>) -> Self {
        let time = [0, 1_700_000_000, Time::MAX - 500][rng.usize(..3)];
        let (called, spokes, sent) = Default::default();
        Self {
            has_imports: true,
            declares_imports: false,
            has_fields: false,
            has_spans: false,
            has_forgets: false,
            rng,
            shape,
            window,
            time,
            next_seq: 0,
            called,
            spokes,
            sent,
        }
    }

    pub(crate) fn next(&mut self) -> Write {
        let pace = self.window.filter(|_| self.has_fields).map_or(1, |window| window.div_ceil(100));
        self.time = self.time.saturating_add(pace * self.rng.u32(..8));
        let write = match self.rng.u8(..21) {
            _ if self.declares_imports && (self.sent.is_empty() || self.rng.u8(..8) == 0) => {
                Write { record: Record::Source(self.import_change()), object: None }
            }
            _ if self.has_forgets && self.rng.u8(..6) == 0 => {
                let changes = (0..self.rng.usize(1..5)).map(|_| self.forget_or_flag()).collect();
                self.batch(changes)
            }
            20 => Write { record: Record::Source(self.source_change()), object: None },
            0 if !self.sent.is_empty() && self.has_imports => self.sent[self.rng.usize(..self.sent.len())].clone(),
            1 => Write { record: Record::Advance(self.time.saturating_add(self.rng.u32(..40))), object: None },
            2 | 3 if self.has_imports => self.chunk(),
            4..10 if !matches!(self.shape, Shape::Circles(_)) => {
                let changes = self.swing_a_star();
                self.batch(changes)
            }
            _ => {
                let most = [1, 4, 40][self.rng.usize(..3)];
                let changes = (0..self.rng.usize(..=most)).map(|_| self.change()).collect();
                self.batch(changes)
            }
        };
        let write = if self.has_fields { fields::add_to(write, &mut self.rng) } else { write };
        let write = if self.has_spans { spans::add_to(write, self.time, &mut self.rng) } else { write };
        self.sent.push(write.clone());
        write
    }

    /// A record that leaves no edge or flag of this graph.
    pub(crate) fn removal_of(graph: &Snapshot) -> Write {
        let expiries = graph.edges().iter().map(|edge| Change::Expire { src: edge.src, dst: edge.dst });
        let changes = expiries.chain(graph.vertices().iter().map(|&id| Change::Unflag(id)));
        Write { record: Record::Batch(Batch::numbered(source("removal"), 0, changes)), object: None }
    }

    /// A record that takes stream time just to where the last calls that forgets took from this graph would have ended.
    /// Until then their callers are vertices without edges.
    pub(crate) fn end_of_forgotten_calls(graph: &Snapshot) -> Option<Write> {
        let window = Window::new(graph.window()?);
        let activities = graph.activities().iter();
        let ends = activities.flat_map(|(&id, it)| it.forgotten.iter().map(move |&(time, _)| window.end(id, time)));
        Some(Write { record: Record::Advance(ends.max()?.try_into().unwrap_or(Time::MAX)), object: None })
    }

    /// Records in which a star just becomes a hub, gains a few spokes one by one, and stops being a hub at the very
    /// moment that some of its spokes lose their other neighbours. Chance would seldom bring that about.
    pub(crate) fn life_of_a_hub() -> Vec<Write> {
        const STAR: VertexId = 1 << 40;
        let spokes = |numbers: Range<u64>| numbers.map(|number| (STAR, STAR + 1 + number));
        let side_edges = || spokes(0..200).map(|(_, spoke)| (spoke, spoke + STAR));
        let insert = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
        let expire = |(src, dst)| Change::Expire { src, dst };
        // A flag keeps a vertex in the graph once its only neighbour is gone.
        let flags = side_edges().map(|(_, bystander)| Change::Flag(bystander));

        let mut batches = vec![Vec::from_iter(spokes(0..1280).chain(side_edges()).map(insert).chain(flags))];
        batches.extend(spokes(1280..1285).map(|spoke| vec![insert(spoke)]));
        batches.push(spokes(1024..1285).chain(side_edges()).map(expire).collect());
        let write = |(changes, number)| Write {
            record: Record::Batch(Batch::numbered(source(&format!("hub-{number}")), 0, changes)),
            object: None,
        };
        batches.into_iter().zip(0..).map(write).collect()
    }

    /// Some subscriber, who may or may not be in the graph.
    pub(crate) fn subscriber(shape: Shape, rng: &mut Rng) -> VertexId {
        match shape {
            // Subtracting brings in the ids at both ends of the range.
            Shape::Circles(count) => rng.u64(..count).wrapping_sub(1),
            _ if rng.bool() => rng.u64(..40),
            Shape::Busy => FIRST_SPOKE + rng.u64(..150),
            Shape::Hubs => FIRST_SPOKE + rng.u64(..1500),
        }
    }

    fn change(&mut self) -> Change {
        let someone = Self::subscriber(self.shape, &mut self.rng);
        match self.rng.u8(..20) {
            0 | 1 => Change::Flag(someone),
            2 if self.called.len().is_multiple_of(2) => Change::Clear(someone),
            2 => Change::Unflag(someone),
            3 => Change::Expire { src: someone, dst: someone ^ self.rng.u64(..4) },
            4..9 if !self.called.is_empty() => {
                let (src, dst) = self.called.swap_remove(self.rng.usize(..self.called.len()));
                Change::Expire { src, dst }
            }
            _ => Change::Insert(self.call()),
        }
    }

    /// A forget's time may lie a little ahead, so that many calls are late.
    fn forget_or_flag(&mut self) -> Change {
        let id =
            if self.rng.u8(..8) == 0 { self.rng.u64(..STARS) } else { Self::subscriber(self.shape, &mut self.rng) };
        let span = self.window.unwrap_or(200);
        let before = self.time.saturating_add(span / 4).saturating_sub(self.rng.u32(..=span));
        match self.rng.u8(..5) {
            0 => Change::Flag(id),
            kind => Change::Forget(Forget { id, before, keeps_later: kind > 1 }),
        }
    }

    fn call(&mut self) -> Edge {
        let src = Self::subscriber(self.shape, &mut self.rng);
        let (src, dst) = match self.rng.u8(..8) {
            0 => (src, Self::subscriber(self.shape, &mut self.rng)),
            1 | 2 if !self.called.is_empty() => self.called[self.rng.usize(..self.called.len())],
            // The stars are the lowest ids, so this joins them to each other.
            3 => (self.rng.u64(..STARS), self.rng.u64(..STARS)),
            _ => (src, src ^ self.rng.u64(..8)),
        };
        self.called.push((src, dst));
        self.edge(src, dst)
    }

    fn edge(&mut self, src: VertexId, dst: VertexId) -> Edge {
        let weight = [1, 1, 1, 1, 2, 3, 7, u32::MAX - 1][self.rng.usize(..8)];
        let lateness = if self.rng.u8(..8) == 0 { self.rng.u32(..=2 * self.window.unwrap_or(10)) } else { 0 };
        Edge { src, dst, weight, time: self.time.saturating_sub(lateness) }
    }

    /// Takes one star to a new degree, counting only its spokes.
    fn swing_a_star(&mut self) -> Vec<Change> {
        let degrees: &[usize] = if self.shape == Shape::Hubs { &HUB_DEGREES } else { &BUSY_DEGREES };
        let (star, degree) = (self.rng.u64(..STARS), degrees[self.rng.usize(..degrees.len())]);
        let degree = degree.saturating_sub(self.rng.usize(..3));
        let (mut spokes, mut changes) = (std::mem::take(&mut self.spokes[star as usize]), Vec::new());
        while spokes.len() != degree {
            let spoke = FIRST_SPOKE + self.rng.u64(..degrees[degrees.len() - 1] as u64 + 20);
            if spokes.len() < degree && spokes.insert(spoke) {
                let (src, dst) = if self.rng.bool() { (star, spoke) } else { (spoke, star) };
                changes.push(Change::Insert(self.edge(src, dst)));
            } else if spokes.len() > degree && spokes.remove(&spoke) {
                changes.extend([(star, spoke), (spoke, star)].map(|(src, dst)| Change::Expire { src, dst }));
            }
        }
        self.spokes[star as usize] = spokes;
        changes
    }

    fn batch(&mut self, changes: Vec<Change>) -> Write {
        // A star must reach the degree that was meant, so its ids are all new.
        let may_repeat = changes.len() <= 40;
        let update = |change| Update { source: self.rng.u16(..3), seq: self.seq(may_repeat), change };
        let mut batch = Batch {
            updates: changes.into_iter().map(update).collect(),
            sources: SOURCES.map(source).into(),
            ..Batch::default()
        };
        if may_repeat && self.rng.u8(..4) == 0 {
            // Positions are not known here, so these ids are in and around what a recent record may have reserved.
            let position = (self.sent.len() as u64 + 2).saturating_sub(self.rng.u64(..8));
            batch.sources.push(source(RESERVING));
            let reserved = |seq| Update { source: 3, seq, change: Change::Flag(seq % 4) };
            batch.updates.extend(reserved_ids(position, 4).map(reserved));
        }
        // Logs have earlier releases' forgets too.
        let rules = [None, Some(Forgetting::ByClock), Some(Forgetting::ByCalls)];
        batch.forgetting = rules[self.time as usize % rules.len()].filter(|_| batch.has_forgets());
        Write { record: Record::Batch(batch), object: None }
    }

    fn source_change(&mut self) -> SourceChange {
        let (source, token) = (source(SOURCES[self.rng.usize(..3)]), SOURCES[self.rng.usize(..2)].to_owned());
        match self.rng.u8(..6) {
            0 => SourceChange::Claim { token: Some(token), sources: vec![source], sources_max: 2 },
            1 => SourceChange::HandOver { source, token },
            // The others must keep taking new ids, and a reservation passes over all the low ones.
            2 | 3 => SourceChange::Reserve { source: self::source(RESERVING), count: self.rng.u32(..3) },
            4 => SourceChange::Close { source, below: self.rng.u64(..=self.next_seq) },
            _ => {
                let last = self.rng.u64(..=self.next_seq);
                SourceChange::CloseRuns { source, runs: vec![last / 2..=last, last / 4..=last / 3] }
            }
        }
    }

    /// In half of the imports the batches take part too, and not only the chunks.
    fn import_change(&mut self) -> SourceChange {
        if !self.sent.is_empty() && self.rng.bool() {
            // Positions are not known here, so this is only near a recent record.
            return SourceChange::EndImport { began: (self.sent.len() as u64).saturating_sub(self.rng.u64(..4)) };
        }
        let sources = SOURCES[..if self.rng.bool() { 1 } else { 3 }].iter().copied().map(source).collect();
        let latest = self.rng.bool().then(|| self.time.saturating_add(self.rng.u32(..100)));
        SourceChange::BeginImport(Import { sources, rows: self.rng.u64(..200), latest })
    }

    fn chunk(&mut self) -> Write {
        let edges: Vec<Edge> = (0..self.rng.usize(..60)).map(|_| self.call()).collect();
        let rows = edges.len() as u64;
        let first_seq = self.seq(true).min(u64::MAX - rows);
        self.next_seq += rows;
        let (chunk, object) = BulkChunk::pack(source(SOURCES[0]), first_seq, &edges);
        Write { object: Some((chunk.clone(), object)), record: Record::Bulk(chunk) }
    }

    /// Mostly the next number, but also ones that may have been used for something else, and ones far away.
    fn seq(&mut self, may_repeat: bool) -> u64 {
        self.next_seq += 1;
        match self.rng.u8(..16) {
            0 | 1 if may_repeat => self.rng.u64(..self.next_seq),
            2 if may_repeat => u64::MAX - self.rng.u64(..8),
            _ => self.next_seq,
        }
    }
}

fn source(name: &str) -> Source {
    Source::new(name).expect("it is a valid name")
}
