//! Screening a call: one number's score, from the gateway's own memory.
//!
//! A gateway keeps a `table` of each replica's scores, which a `follower` keeps up to date. A screening obeys the same
//! floor as every other read. If no table has reached that and none is about to, it asks the number's home instead, so
//! the tables only ever save time. `journal/screening.md` has the figures.

mod follower;
mod table;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::RwLock;
use tidewater_host::{Task, Watched, race};
use tidewater_model::VertexId;
use tidewater_protocol::control::REPLICAS_MAX;
use tidewater_protocol::homes::BUCKETS;
use tidewater_protocol::results::{Layout, Score, ScoreColumn};

use self::follower::Follower;
use self::table::{SCORE_BYTES, ScoreTable};
use crate::limits::screen::TABLE_PATIENCE;
use crate::read::{Answer, DefaultProgram, ReadError, Reader, Wanted, ensure_on};

/// One gateway's way of screening. Clones share its tables.
#[derive(Clone)]
pub struct Screener {
    reader: Reader,
    default_program: DefaultProgram,
    tables: Arc<Tables>,
    _task: Arc<Task>,
}

/// What the tables hold.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ScreeningFigures {
    /// About how much memory they take.
    pub bytes: u64,
    /// The share of all numbers that can be screened from memory just now, from 0 to 1.
    pub coverage: f64,
}

/// Each is by replica.
#[derive(Default)]
struct Tables {
    tables: [RwLock<Option<ScoreTable>>; REPLICAS_MAX],
    /// Whether a table is worth waiting for. Waiters are also woken whenever one shows a superstep.
    is_in_step: Watched<[bool; REPLICAS_MAX]>,
}

impl Screener {
    /// Starts to follow the scores. If they would take more than `bytes_max`, only some numbers' are kept.
    pub fn start(reader: &Reader, default_program: DefaultProgram, bytes_max: u64) -> Self {
        let tables = Arc::<Tables>::default();
        let followers = (0..REPLICAS_MAX).filter(|_| bytes_max > 0);
        let followers = followers.map(|replica| Follower::new(reader, &tables, replica, bytes_max / SCORE_BYTES).run());
        let task = Task::spawn(&*reader.0.host.runtime, join_all(followers).map(drop));
        Self { reader: reader.clone(), default_program, tables, _task: Arc::new(task) }
    }

    /// A number's score by the named program, or else by the first that gives scores. It waits only briefly, and only for
    /// a table that is keeping up. After `None`, [ask the home](Self::screen_at_home).
    pub async fn screen_from_memory(
        &self,
        id: VertexId,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Option<Answer<Score>> {
        let (runtime, view) = (&self.reader.0.host.runtime, self.reader.0.selector.view());
        let least = view.with_floor(wanted);
        if let Some(found) = self.look_up(id, program, least) {
            return found;
        }
        let found = self.tables.is_in_step.until(|_| self.look_up(id, program, least));
        let given_up = async {
            let ahead = view.recent(least).await.number();
            self.tables.is_in_step.until(|is_in_step| (!is_in_step[ahead]).then_some(None)).await
        };
        Box::pin(runtime.within(TABLE_PATIENCE, race(found, given_up))).await?
    }

    /// The same from the number's home, at the cost of any other single read.
    pub async fn screen_at_home(
        &self,
        id: VertexId,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Result<Answer<Score>, ReadError> {
        let Answer { stamp, layout, value: result } = self.reader.vertex(id, wanted).await?;
        let column = self.choose(&layout, program)?;
        let value = column.read(|number| result.as_ref().map_or(0, |result| result.rows[column.program][number]));
        Ok(Answer { stamp, layout, value })
    }

    /// Whether this is the program whose scores the tables are meant to have.
    pub fn keeps(&self, program: &str) -> bool {
        self.reader.0.selector.view().latest().is_none_or(|latest| {
            ScoreColumn::kept(latest.layout())
                .is_some_and(|kept| latest.layout().program(program) == Some(kept.program))
        })
    }

    /// For gauges.
    pub fn figures(&self) -> ScreeningFigures {
        let mut figures = ScreeningFigures::default();
        for (table, is_in_step) in self.tables.tables.iter().zip(self.tables.is_in_step.with(|it| *it)) {
            if let Some(table) = &*table.read() {
                figures.bytes += table.count() * SCORE_BYTES;
                let held = if is_in_step { table.held() } else { 0 };
                figures.coverage = figures.coverage.max(held as f64 / BUCKETS as f64);
            }
        }
        figures
    }

    /// `None` if no table is recent enough. One that is may yet lack the answer.
    fn look_up(&self, id: VertexId, program: Option<&str>, least: Wanted) -> Option<Option<Answer<Score>>> {
        let (stamp, layout, score) = self.tables.tables.iter().find_map(|table| {
            let (stamp, layout, score) = {
                let table = table.read();
                let table = table.as_ref()?;
                (table.shown().filter(|&stamp| least.is_met_by(stamp))?, Arc::clone(table.layout()), table.get(id))
            };
            self.reader.0.selector.view().note_answer(&layout.epoch, stamp).then_some((stamp, layout, score))
        })?;
        let is_kept = self.choose(&layout, program).is_ok_and(|column| ScoreColumn::kept(&layout) == Some(column));
        Some(score.and_then(|score| score.unpack()).filter(|_| is_kept).map(|value| Answer { stamp, layout, value }))
    }

    fn choose(&self, layout: &Layout, name: Option<&str>) -> Result<ScoreColumn, ReadError> {
        let program = match name {
            Some(name) => layout.program(name).ok_or_else(|| ReadError::UnknownProgram(name.into()))?,
            None => self.default_program.first(layout, ScoreColumn::is_in).ok_or(ReadError::NoScore)?,
        };
        ensure_on(self.reader.control(), layout, program)?;
        ScoreColumn::of(layout, program).ok_or(ReadError::NoScore)
    }
}
