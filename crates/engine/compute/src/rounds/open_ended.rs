//! Programs that share the fixed rounds' exchanges and then ask for as many more as they need, and the limits on that.

use tidewater_exchange::{Inbox, Outbox, Peers};
use tidewater_graph::Slot;
use tidewater_graph::check::CrcHasher;
use tidewater_programs::Schema;
use tidewater_protocol::control::{Cause, SwitchOff};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{LONG_HISTORIES_PERCENT, MemoryGuard};
use tidewater_publish::Publication;

use super::view::SlotView;
use crate::limits::rounds_programs::{EXCHANGES_MAX, HISTORY_GROWTH_BYTES_MIN, HISTORY_GROWTH_VERTEX_BYTES};

/// Such a program's state on one worker. It runs on one thread.
pub(crate) trait OpenEnded: Send + 'static {
    /// The most rounds that its schema may ask for.
    const ROUNDS_MAX: usize;

    fn schema(&self) -> &Schema;

    /// Comes before a superstep's first exchange. No exchange is to be for more than so many vertices.
    fn begin(&mut self, slice_vertices: usize, partition: &impl SlotView);

    /// Does its next piece of work, if any is left.
    fn compute(&mut self, partition: &impl SlotView, outbox: &mut Outbox);

    /// Takes in what every worker sent with that.
    fn absorb(&mut self, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError>;

    fn effort(&self) -> Effort;

    /// What taking in this inbox may allocate all at once.
    fn growth_bytes(&self, inbox: &Inbox) -> u64;

    /// The results that this superstep changed.
    fn take_publication(&mut self) -> Result<Publication, EpochError>;

    /// Sends what departing vertices will need at their new places.
    fn pack(&mut self, departing: &[Slot], partition: &impl SlotView, outbox: &mut Outbox);

    /// Takes in what [`OpenEnded::pack`] sent, once the vertices have arrived.
    fn unpack(&mut self, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError>;

    /// Goes by a new term's homes from now on, and sends what other workers need for that.
    fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox);

    /// Takes in what [`OpenEnded::send_buckets`] sent.
    fn take_over(&mut self, _inbox: &Inbox) {}

    /// Hashes all that stays the same from one superstep to the next.
    fn hash_settings(&self, state: &mut CrcHasher);

    /// Panics if the way in which its items are packed has changed in memory. It comes before any result counts.
    fn ensure_layout(&self);
}

/// How far a program has come in this superstep, and at what cost. The default is that of one with fixed rounds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effort {
    /// Whether it needs another exchange after the fixed rounds. Every worker gives the same answer.
    pub is_unfinished: bool,
    /// Whether its results are those of its limit on rounds. Every worker gives the same answer.
    pub is_unconverged: bool,
    /// What it keeps for vertices whose values change very often on their way. Nothing else bounds that.
    pub long_history_bytes: u64,
    /// Whether this superstep has cost it far more than as many ordinary changes would.
    pub is_overworked: bool,
}

/// What one superstep allows such programs. Each check is given every program that is on, in order.
#[derive(Default)]
pub(crate) struct Allowance {
    /// The most that each one's long histories may come to.
    history_bytes_max: Vec<u64>,
    is_full_run: bool,
}

impl Allowance {
    /// For a superstep that begins now, on a worker with so many vertices and mirrors.
    pub(crate) fn new<'a>(
        programs: impl Iterator<Item = (&'a Schema, Effort)>,
        slots: usize,
        is_full_run: bool,
    ) -> Self {
        let growth_max = HISTORY_GROWTH_BYTES_MIN + HISTORY_GROWTH_VERTEX_BYTES * slots as u64;
        Self { history_bytes_max: programs.map(|(_, it)| it.long_history_bytes + growth_max).collect(), is_full_run }
    }

    pub(crate) fn ensure_histories_fit<'a>(
        mut programs: impl Iterator<Item = (&'a Schema, Effort)>,
        memory: &MemoryGuard,
    ) -> Result<(), SwitchOff> {
        let bytes_max = memory.limit_bytes().map_or(u64::MAX, |limit| limit / 100 * LONG_HISTORIES_PERCENT);
        let Some((heavy, _)) = programs.find(|(_, it)| it.long_history_bytes > bytes_max) else { return Ok(()) };
        let detail = format!(
            "values that change in so many rounds that keeping them takes over {LONG_HISTORIES_PERCENT}% of a \
             worker's memory_limit"
        );
        Err(SwitchOff { program: heavy.name.clone(), cause: Cause::Misfit, detail })
    }

    /// Anyone can shape a call graph, and a chosen chain or clique would keep every score waiting for one program. A full
    /// run is never cut short, so that an operator can switch that program on again.
    pub(crate) fn ensure_scores_go_on<'a>(
        &self,
        mut programs: impl Iterator<Item = (&'a Schema, Effort)> + Clone,
        exchanges: u64,
    ) -> Result<(), SwitchOff> {
        let is_scoring = |schema: &Schema| schema.column("score").is_some();
        let heavy = programs.clone().zip(&self.history_bytes_max).find(|&((schema, it), &bytes_max)| {
            let is_heavy = it.is_overworked || it.long_history_bytes > bytes_max || exchanges > EXCHANGES_MAX;
            is_heavy && it.is_unfinished && !is_scoring(schema)
        });
        match heavy {
            Some(((heavy, _), _)) if !self.is_full_run && programs.any(|(schema, _)| is_scoring(schema)) => {
                let detail =
                    "a chain or clique among the latest calls cost it far more than any ordinary calls do".into();
                Err(SwitchOff { program: heavy.name.clone(), cause: Cause::Stall, detail })
            }
            _ => Ok(()),
        }
    }
}
