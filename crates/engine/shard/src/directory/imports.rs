//! Getting the rows of bulk chunks to the owners of their ends.
//!
//! Rows only add calls, so their order does not matter and they need not take an update's path through two homes. The
//! worker that has read them asks the homes where their ends are, and sends each row once. That is two more exchanges
//! for half of the bytes. A row whose end is that of the row before does not ask again.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::sorting::{Sorter, ahead};
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_graph::Place;
use tidewater_model::format::FormatError;
use tidewater_model::{CallRecord, Change, Edge, Inserts, VertexId};
use tidewater_placement::partitioner::share_of;
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;

use super::Directory;
use super::call_records::send_call_record;
use super::routed::{PackedPlace, RoutedUpdate};

/// What a home is asked about one end of a row.
trait Question: Pod + Send + Sync {
    fn id(self) -> VertexId;

    /// Where the other end is, which a new vertex may join.
    fn other_end(self) -> Option<Place>;
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Callee(VertexId);

impl Question for Callee {
    fn id(self) -> VertexId {
        self.0
    }

    fn other_end(self) -> Option<Place> {
        None
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Caller {
    id: VertexId,
    callee: PackedPlace,
}

impl Question for Caller {
    fn id(self) -> VertexId {
        self.id
    }

    fn other_end(self) -> Option<Place> {
        Some(self.callee.into())
    }
}

impl Directory {
    /// Addresses each of this worker's rows to the owners of its ends, and its fields to its caller's. Every worker calls
    /// this.
    pub(super) async fn address_rows(
        &mut self,
        peers: &mut Peers,
        Inserts { edges: rows, fields }: Inserts,
        outbox: &mut Outbox,
    ) -> Result<(), EpochError> {
        let lanes = self.lanes.clone();
        let share = |lane| &rows[lanes.share(lane, rows.len())];
        let callees = self.locate(peers, |lane| share(lane).iter().map(|row| Callee(row.dst))).await?;
        let caller = |(row, &callee): (&Edge, _)| Caller { id: row.src, callee };
        let callers = self.locate(peers, |lane| share(lane).iter().zip(&callees[lane]).map(caller)).await?;

        let ranks = peers.size();
        let addressed = lanes.map(callers.into_iter().zip(callees), |lane, (callers, callees)| {
            let (mut to_owners, mut calls) = (SendBuffers::default(), SendBuffers::default());
            for (position, (caller, callee)) in lanes.share(lane, rows.len()).zip(callers.into_iter().zip(callees)) {
                let (row, caller, callee) = (rows[position], Place::from(caller), Place::from(callee));
                if caller.owner().max(callee.owner()) >= ranks {
                    return Err(EpochError::Inconsistent("a vertex is placed on no worker"));
                }
                let update = RoutedUpdate::new(Change::Insert(row));
                update.with_callee(callee).with_caller(caller).send_to_owners(&mut to_owners);
                if let Some(fields) = fields.get(position) {
                    send_call_record(CallRecord::new(row, fields), caller.owner(), &mut calls);
                }
            }
            Ok((to_owners, calls))
        });
        for output in addressed {
            let (to_owners, calls) = output?;
            outbox.post(Channel::Imported, to_owners);
            outbox.post(Channel::CallRecords, calls);
        }
        Ok(())
    }

    /// The place of each vertex that each lane asks about. Its home gives it one if it has none.
    async fn locate<Q: Question, Questions: Iterator<Item = Q>>(
        &mut self,
        peers: &mut Peers,
        questions_of: impl Fn(usize) -> Questions + Sync,
    ) -> Result<Vec<Vec<PackedPlace>>, EpochError> {
        let (lanes, mut outbox) = (self.lanes.clone(), Outbox::default());
        let asking = lanes.map(0..lanes.count(), |lane, _| Asked::send(questions_of(lane), self.homes()));
        let (asked, questions): (Vec<_>, Vec<_>) = asking.into_iter().unzip();
        outbox.post_all(Channel::Imported, questions);
        let answers = self.answer::<Q>(&peers.exchange_in_bulk(outbox).await?, Channel::Imported)?;
        let mut outbox = Outbox::default();
        outbox.post_all(Channel::Imported, answers);

        let counts = Vec::from_iter(asked.iter().map(|asked| &asked.counts));
        let shares = answers_by_lane(&peers.exchange_in_bulk(outbox).await?, Channel::Imported, &counts)?;
        lanes.map(asked.into_iter().zip(shares), |_, (asked, answers)| asked.places(answers)).into_iter().collect()
    }

    /// Answers a channel of ids with their places. A new vertex goes where its hint says, or else stays here.
    pub(crate) fn place_all(&mut self, inbox: &Inbox, channel: Channel) -> Result<Vec<SendBuffers>, EpochError> {
        self.answer::<Callee>(inbox, channel)
    }

    fn answer<Q: Question>(&mut self, inbox: &Inbox, channel: Channel) -> Result<Vec<SendBuffers>, EpochError> {
        let Self { lanes, parts, .. } = self;
        let part_for = |question: &Q| share_of(question.id(), lanes.count());
        let mut sorter = Sorter::new(lanes);
        let questions = sorter.sort(inbox, channel, part_for)?;
        let places = lanes.map(parts, |lane, part| {
            let mut places = Vec::new();
            for (question, next) in ahead(questions.to(lane)) {
                next.into_iter().for_each(|next| part.prefetch(next.id()));
                places.extend(question.map(|it| PackedPlace::from(part.find_or_place(it.id(), it.other_end()))));
            }
            places
        });
        // Each lane gathers the answers to the questions that it sorted.
        let answers = lanes.map(0..lanes.count(), |lane, _| {
            let own = |(part, places): (usize, &'_ Vec<_>)| questions.sent_before(lane, part)..places.len();
            let mut unread = Vec::from_iter(places.iter().enumerate().map(own));
            let mut answers = SendBuffers::default();
            for run in inbox.shared_plain_items::<Q>(channel, lanes, lane) {
                let (asker, run) = run?;
                for part in run.iter().map(part_for) {
                    answers.write_plain(asker, &places[part][unread[part].next().expect("each has its answer")]);
                }
            }
            Ok::<_, FormatError>(answers)
        });
        Ok(answers.into_iter().collect::<Result<_, _>>()?)
    }
}

/// Each lane's answers from each home, given how many questions it sent there. Answers are in the order of the questions,
/// so they need not say what they are about.
pub(crate) fn answers_by_lane(
    inbox: &Inbox,
    channel: Channel,
    counts: &[impl AsRef<[usize]>],
) -> Result<Vec<Vec<Vec<PackedPlace>>>, FormatError> {
    let mut answers = Vec::from_iter(counts.iter().map(|counts| vec![Vec::new(); counts.as_ref().len()]));
    for (home, body) in inbox.messages(channel) {
        let mut rest = items::<PackedPlace>(body)?;
        for (answers, counts) in answers.iter_mut().zip(counts) {
            let lacking = counts.as_ref()[home] - answers[home].len();
            answers[home].extend_from_slice(rest.split_off(..lacking.min(rest.len())).unwrap_or_default());
        }
    }
    Ok(answers)
}

/// Whom one lane has asked.
struct Asked {
    /// For each question its home, unless it was the same as the one before.
    homes: Vec<Option<u16>>,
    /// How many questions each home was sent.
    counts: Vec<usize>,
}

impl Asked {
    fn send(questions: impl Iterator<Item = impl Question>, homes: &Homes) -> (Self, SendBuffers) {
        let mut asked = Self { homes: Vec::with_capacity(questions.size_hint().0), counts: vec![0; homes.count()] };
        let (mut buffers, mut last) = (SendBuffers::default(), None);
        for question in questions {
            let home = (last.replace(question.id()) != Some(question.id())).then(|| homes.of(question.id()));
            if let Some(home) = home {
                buffers.write_plain(home, &question);
                asked.counts[home] += 1;
            }
            asked.homes.push(home.map(|home| home as u16));
        }
        (asked, buffers)
    }

    fn places(self, answers: Vec<Vec<PackedPlace>>) -> Result<Vec<PackedPlace>, EpochError> {
        let mut answers = Vec::from_iter(answers.iter().map(|answers| answers.iter()));
        let mut place = PackedPlace::zeroed();
        let answer = |home: Option<u16>| {
            if let Some(home) = home {
                let answer = answers[usize::from(home)].next();
                place = *answer.ok_or(EpochError::Inconsistent("a home left a row unplaced"))?;
            }
            Ok(place)
        };
        self.homes.into_iter().map(answer).collect()
    }
}

fn items<T: Pod>(body: &[u8]) -> Result<&[T], FormatError> {
    bytemuck::try_cast_slice(body).map_err(|_| FormatError::Malformed("message"))
}
