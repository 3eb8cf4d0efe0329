//! Which imported files can be undone, and logging an undo.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_host::{LogError, StoreError};
use tidewater_model::{KnownFile, Position, Record, RowClaim, Source, SourceChange, Time, Undo, UndoneFile, date};
use tidewater_protocol::control::{ControlRecord, ControlState, LoggedUndo, PointChange, UndoPoint};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::sources::{FileStanding, Sources};
use tidewater_protocol::store::checkpoint_keys::folder;

use super::{OutcomeUnknown, Outcomes, Writer};
use crate::limits::write::LOOK_UP_LIMIT;

/// A refusal names no more files than this.
const NAMED_MAX: usize = 5;

/// Why a file cannot be undone. Each message follows the file's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Obstacle {
    #[error("was imported by an earlier release, which kept nothing to undo it with. Restore a backup from before it")]
    EarlierRelease,
    #[error(
        "came too long ago: the graph from before it is kept for `undo_for`, within `undo_size`, and not through a restore. \
         Restore a backup from before it"
    )]
    NotKept,
    #[error("has lost rows with a skipped record, and those may have been sent again. Restore a backup from before it")]
    LostRows,
    #[error(
        "may have calls that were left out of {0} for that reason, and those would be lost. Undo the files together, and \
         import the others again, or give --accept-loss"
    )]
    LeanedOn(String),
    #[error(
        "has a span within which a stream has skipped its calls, and those would be lost. Give --accept-loss if they are \
         not needed, or the file that replaces this one has them"
    )]
    ReliedOn,
    #[error("cannot be undone, since the store has lost {0} from before it")]
    Damaged(&'static str),
}

/// Why an undo was not carried out.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum UndoError {
    #[error("no imported file is called {0:?}; `tidewater imports list` shows them")]
    Unknown(String),
    #[error("no file was imported as {0:?}. If one of these is meant, name it by its source: {1}")]
    Elsewhere(String, String),
    #[error("several imported files are called {0:?}. Name one by its source: {1}")]
    Ambiguous(String, String),
    #[error("{0:?} has been imported since the position that the request names")]
    Overtaken(String),
    #[error("{0:?} {1}")]
    Refused(String, Obstacle),
    #[error("other files keep being imported meanwhile; try again")]
    Contested,
    #[error(transparent)]
    Outcome(#[from] OutcomeUnknown),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Control(#[from] ControlError),
}

/// Every file that is known or has been undone, as of one position.
pub struct ImportedFiles {
    /// That position.
    pub position: Position,
    /// In the order of their sources.
    pub files: Vec<FileStanding>,
    /// For each source, the places of the files that have left rows out for it.
    leaning: BTreeMap<Source, Vec<usize>>,
    /// Those of the files that do not say for which.
    leaning_on_any: Vec<usize>,
    /// The time of the latest call that a stream has sent, or 0.
    latest_streamed: Time,
    /// As they were after the files had been read.
    control: Box<ControlState>,
}

/// An undo that nothing stood in the way of.
pub struct PlannedUndo {
    /// The position as of which that was so.
    pub position: Position,
    /// Those that were named, including any that has been undone before.
    pub files: Vec<FileStanding>,
    change: SourceChange,
}

impl ImportedFiles {
    /// As of all that has been acknowledged.
    pub async fn read(writer: &Writer, outcomes: &Outcomes) -> Result<Self, UndoError> {
        let look = |sources: &Sources| (sources.file_standings(), sources.streamed().last().map_or(0, |span| span[1]));
        let (position, (files, latest_streamed)) = outcomes.look(writer.confirmed_end().await?, look).await?;
        // A point that is open now can be given up only behind a fence after that position.
        writer.control().catch_up().await?;
        let control = Box::new(writer.control().read(ControlState::clone));
        let (mut leaning, mut leaning_on_any) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let by_source = BTreeMap::from_iter(files.iter().map(|it| (&it.source, &*it.file)));
        let in_graph = files.iter().enumerate().filter(|(_, it)| !is_undone(it));
        for (place, provenance) in in_graph.filter_map(|(at, it)| Some((at, it.file.provenance.as_ref()?))) {
            for source in leaned_on(&files[place].file, &by_source) {
                leaning.entry(source.clone()).or_default().push(place);
            }
            leaning_on_any.extend(provenance.leans_on_unlisted.then_some(place));
        }
        // Those that have left rows out for a file rely on whatever has replaced it.
        let mut leaning_at = BTreeMap::<_, Vec<_>>::new();
        for (old, undone) in files.iter().filter_map(|it| Some((&it.source, it.life?.undone?))) {
            leaning_at.entry(undone).or_default().extend(leaning.get(old).into_iter().flatten().copied());
        }
        for new in files.iter().filter(|it| it.life.is_some()).sorted_by_key(|it| it.life.map(|life| life.began)) {
            let Some(life) = new.life.filter(|life| leaning_at.contains_key(&life.began)) else { continue };
            let heirs = leaning_at[&life.began].clone();
            life.undone.iter().for_each(|undone| leaning_at.entry(*undone).or_default().extend(&heirs));
            leaning.entry(new.source.clone()).or_default().extend(heirs);
        }
        Ok(Self { position, files, leaning, leaning_on_any, latest_streamed, control })
    }

    /// For how many more seconds a file that is in the graph can be undone by itself, or why it cannot.
    pub fn undoable_for(&self, file: &FileStanding) -> Result<Time, Obstacle> {
        let seconds = self.point_of(file)?.until.saturating_sub(self.control.undo_time());
        self.loss_by(file, &BTreeSet::new()).map_or(Ok(seconds), Err)
    }

    /// A time before which no undo can take stream time back, if the results at `cutoff` have this `stream_time`.
    pub fn settled_time(&self, stream_time: Time, cutoff: Position) -> Time {
        let may_go = |file: &&FileStanding| match file.life.and_then(|life| life.undone) {
            Some(undone) => undone > cutoff,
            None => self.point_of(file).is_ok(),
        };
        let (going, staying): (Vec<_>, Vec<_>) = self.files.iter().partition(may_go);
        let latest = staying.iter().filter_map(|it| it.file.index).map(|index| index.latest).max().unwrap_or(0);
        if going.is_empty() { stream_time } else { stream_time.min(latest.max(self.latest_streamed)) }
    }

    /// Finds the files of these names, paths or sources, as they were at the position `as_of`, and refuses what cannot be undone.
    pub async fn plan(
        &self,
        control: &Control,
        names: &[String],
        as_of: Option<Position>,
        accepts_loss: bool,
    ) -> Result<PlannedUndo, UndoError> {
        let named: Vec<_> = names.iter().map(|name| self.find(name, as_of.unwrap_or(Position::MAX))).try_collect()?;
        let named = BTreeMap::from_iter(named.into_iter().map(|file| (&file.source, file)));
        let (together, mut files, mut points) = (named.keys().copied().collect(), Vec::new(), BTreeMap::new());
        for &standing @ FileStanding { source, file, life, .. } in named.values().filter(|it| !is_undone(it)) {
            let refuse = |obstacle| UndoError::Refused(file.name.clone(), obstacle);
            let point = self.point_of(standing).map_err(refuse)?;
            if let Some(obstacle) = self.loss_by(standing, &together).filter(|_| !accepts_loss) {
                return Err(refuse(obstacle));
            }
            points.insert(point.cutoff(), (point, &file.name));
            let closed_below = RowClaim::revoked_below(file.claim.as_ref().map_or(0, |claim| claim.seq_offset));
            files.extend(life.map(|life| UndoneFile { source: source.clone(), began: life.began, closed_below }));
        }
        if let Some(&(point, name)) = points.values().next()
            && let Some(lost) = self.lost_of(control, point).await?
        {
            return Err(UndoError::Refused(name.clone(), Obstacle::Damaged(lost)));
        }
        let undo = Undo { based_on: self.position, files, accepts_loss };
        Ok(PlannedUndo {
            position: self.position,
            files: named.into_values().cloned().collect(),
            change: SourceChange::Undo(undo),
        })
    }

    fn find(&self, name: &str, as_of: Position) -> Result<&FileStanding, UndoError> {
        let named =
            Vec::from_iter(self.files.iter().filter(|it| it.source.as_str() == name || it.file.is_called(name)));
        let earlier = || named.iter().copied().filter(|it| it.life.is_none_or(|life| life.began <= as_of));
        match earlier().filter(|file| !is_undone(file)).at_most_one() {
            Ok(file) => file
                .or_else(|| earlier().max_by_key(|it| it.life.and_then(|life| life.undone)))
                .ok_or_else(|| if named.is_empty() { self.unknown(name) } else { UndoError::Overtaken(name.into()) }),
            Err(several) => Err(UndoError::Ambiguous(name.into(), list_candidates(several))),
        }
    }

    /// The refusal of a name that no file has, with those that have its last part. Earlier releases cut long names short.
    fn unknown(&self, given: &str) -> UndoError {
        let name = given.rsplit('/').next().unwrap_or_default();
        let cut_short = &name[..name.floor_char_boundary(KnownFile::NAME_BYTES_MAX)];
        let is_candidate =
            |it: &&FileStanding| !is_undone(it) && (it.file.is_called(name) || it.file.name == cut_short);
        match list_candidates(self.files.iter().filter(is_candidate)) {
            candidates if candidates.is_empty() => UndoError::Unknown(given.into()),
            candidates => UndoError::Elsewhere(given.into(), candidates),
        }
    }

    fn point_of(&self, file: &FileStanding) -> Result<&UndoPoint, Obstacle> {
        let began = file.life.ok_or(Obstacle::EarlierRelease)?.began;
        let point = self.control.undo_point_before(began).ok_or(Obstacle::NotKept)?;
        if file.has_lost_rows { Err(Obstacle::LostRows) } else { Ok(point) }
    }

    /// The calls of others that would go with a file, if it were undone `together` with these.
    fn loss_by(&self, standing: &FileStanding, together: &BTreeSet<&Source>) -> Option<Obstacle> {
        let may_share_calls =
            |other: &KnownFile| standing.file.index.zip(other.index).is_some_and(|(own, it)| own.meets(it));
        let listed = self.leaning.get(&standing.source).into_iter().flatten();
        let unlisted = self.leaning_on_any.iter().filter(|&&place| may_share_calls(&self.files[place].file));
        let others = listed.chain(unlisted).map(|&place| &self.files[place]);
        let others = others.filter(|other| other.source != standing.source && !together.contains(&other.source));
        let names = others.map(|other| format!("{:?}", other.file.name)).dedup().take(NAMED_MAX).join(", ");
        match names.is_empty() {
            true => standing.is_relied_on.then_some(Obstacle::ReliedOn),
            false => Some(Obstacle::LeanedOn(names)),
        }
    }

    /// What the store lacks of that which a replay from this point would read, as far as its listings show.
    async fn lost_of(&self, control: &Control, point: &UndoPoint) -> Result<Option<&'static str>, UndoError> {
        let host = control.host();
        if let Some(checkpoint) = &point.checkpoint {
            let listed = BTreeSet::from_iter(host.store.list(&folder(&checkpoint.epoch)).await?);
            if !self.control.may_be_whole_in(checkpoint, &listed) {
                return Ok(Some("a part of the checkpoint"));
            }
        }
        // The log may be trimmed while the copy is listed, but only as far as the copy has come by then.
        let (copy, mut copied, mut is_first) =
            (BeforeTimeJumps(self.control.cluster().unwrap_or_default()), point.cutoff(), true);
        loop {
            let reading = async { host.updates.read_after(copied).next().await };
            match host.runtime.within(LOOK_UP_LIMIT, reading).await {
                Some(Err(LogError::Trimmed(_))) => {}
                Some(outcome) => return Ok(outcome.map(|_| None)?),
                None => return Err(LogError::Unavailable(format!("it does not give position {}", copied + 1)).into()),
            }
            let stretches = copy.list(&*host.store).await?.into_iter().sorted_by_key(|stretch| *stretch.start());
            let reach = stretches.fold(copied, |end, it| if *it.start() <= end + 1 { end.max(*it.end()) } else { end });
            if std::mem::replace(&mut copied, reach) == reach && !std::mem::take(&mut is_first) {
                return Ok(Some("some records of the log"));
            }
        }
    }
}

/// The files for which this one has left rows out. One that is undone no longer guards those that it did so for.
fn leaned_on<'a>(file: &'a KnownFile, all: &BTreeMap<&Source, &'a KnownFile>) -> BTreeSet<&'a Source> {
    let listed = |file: &'a KnownFile| file.provenance.iter().flat_map(|it| &it.leans_on);
    let may_share_calls = |other: &KnownFile| file.index.zip(other.index).is_none_or(|(own, it)| own.meets(it));
    let (mut found, mut ahead) = (BTreeSet::from_iter(listed(file)), Vec::from_iter(listed(file)));
    while let Some(source) = ahead.pop() {
        let further = all.get(source).filter(|it| it.is_undone()).into_iter().flat_map(|it| listed(it));
        ahead.extend(further.filter(|it| all.get(it).is_some_and(|it| may_share_calls(it)) && found.insert(*it)));
    }
    found
}

fn list_candidates<'a>(files: impl Iterator<Item = &'a FileStanding>) -> String {
    let describe = |FileStanding { source, file, .. }: &FileStanding| {
        let times = file.index.map(|index| format!(", from {} to {}", date(index.earliest), date(index.latest)));
        format!("{source} ({} rows{})", file.rows(), times.unwrap_or_default())
    };
    files.take(NAMED_MAX).map(describe).join(", ")
}

fn is_undone(file: &FileStanding) -> bool {
    file.life.is_some_and(|life| life.undone.is_some())
}

impl PlannedUndo {
    /// The same, with these new files and their spans in place of the old. They were compared with the others as of `based_on`.
    pub fn replaced_by(
        mut self,
        based_on: Position,
        files: Vec<(Source, KnownFile)>,
        spans: Vec<(Source, [Time; 2])>,
    ) -> Self {
        if let SourceChange::Undo(undo) = self.change {
            let undo = Undo { based_on: based_on.min(undo.based_on), ..undo };
            self.change = SourceChange::Replace { undo, files, spans };
        }
        self
    }

    /// What is to be logged.
    pub fn change(&self) -> &SourceChange {
        &self.change
    }

    /// Logs it, unless every file has been undone before. Returns the position from which results lack them all.
    pub async fn carry_out(&self, writer: &Writer, outcomes: &Outcomes) -> Result<Position, UndoError> {
        let files = self.change.undone_sources();
        if files.is_empty() {
            return Ok(self.files.iter().filter_map(|file| file.life?.undone).max().unwrap_or(self.position));
        }
        let payload = Record::Source(self.change.clone()).encode();
        let record = RecordId::new(writer.append(payload.clone()).await?, &payload);
        outcomes.of(record).await?.map_err(|_| UndoError::Contested)?;
        // The leader would do this too, but a backup that follows the answer must already know.
        writer.control().propose(&ControlRecord::Undo(LoggedUndo { record, files })).await?;
        Ok(record.position)
    }
}

impl Writer {
    /// To be called before a new file is logged, which can then be undone for so many seconds, or until what is kept for all
    /// files would take more of the store than this.
    pub async fn keep_undo_point(&self, seconds: Time, bytes_max: u64) -> Result<(), ControlError> {
        self.control().propose(&ControlRecord::UndoPoints(PointChange::Keep { seconds, bytes_max })).await
    }
}
