//! Relying on the logs only while a coordinator confirms that they have not gone back.
//!
//! Voters outvote one old disk. If most go back together, as when machines are restored from snapshots, only the store's
//! anchors can tell, and a gateway that has run on. A write that was acknowledged before that is found out would take a
//! lost one's place, and so keep the right disks from being put back.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_host::{Address, Host, LogError, RETRY_PAUSE, Task, Watched};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, Doubt};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator::Compare;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::rpc::ask;

use crate::control::Control;
use crate::limits::log_check::{CALL_LIMIT, INTERVAL, PATIENCE};

/// A gateway's or a leader's question to the coordinators, which it asks again every second. No write waits for an answer of its own.
pub struct LogCheck {
    control: Control,
    known: Arc<Watched<Known>>,
    _task: Task,
}

/// Leave for one append.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    losses_accepted: usize,
    /// The last position that had been acknowledged when it was given.
    floor: Position,
}

struct Known {
    verdict: Result<(), Doubt>,
    /// Whether the control log was the cluster's when a coordinator last said.
    is_own: Option<bool>,
    /// Whether they have ever said that the logs are sound. Until then this node has acknowledged nothing.
    was_confirmed: bool,
    /// A log that has this write has all of this gateway's earlier ones.
    last_write: Option<Anchors>,
}

impl LogCheck {
    /// Begins to ask, and doubts the logs until it has an answer.
    pub fn start(control: &Control) -> Self {
        Self::from(
            control,
            Known { verdict: Err(Doubt::Unconfirmed), is_own: None, was_confirmed: false, last_write: None },
        )
    }

    /// The same for a leader, whose epoch a coordinator has just claimed in these logs.
    pub fn trusting(control: &Control) -> Self {
        Self::from(control, Known { verdict: Ok(()), is_own: Some(true), was_confirmed: true, last_write: None })
    }

    fn from(control: &Control, known: Known) -> Self {
        let known = Arc::new(Watched::new(known));
        let (asker, shared) = (control.clone(), Arc::clone(&known));
        // The control log remembers a failure, and the gateway ends on it.
        let _task = Task::spawn(&*control.host().runtime, async move { drop(keep_asking(&asker, &shared).await) });
        Self { control: control.clone(), known, _task }
    }

    /// Why no write would be taken just now, if none would.
    pub fn doubt(&self) -> Option<Doubt> {
        let halt = self.control.read(|state| Some(Doubt::Closed(state.lost_writes().halt()?.reason.clone())));
        self.known.with(|known| known.verdict.clone().err()).max(halt)
    }

    /// Tells a log that has changed before it was ever confirmed, as when the newer disks are put back, from one that was
    /// relied on. Only after the latter does this node know something that a new start would forget.
    pub fn explain(&self, failure: ControlError) -> ControlError {
        match failure {
            ControlError::Log(LogError::Untrustworthy(_)) if !self.known.with(|known| known.was_confirmed) => {
                ControlError::Exchanged
            }
            _ => failure,
        }
    }

    /// Waits, through any outage, until the coordinators' last word is that the logs are sound.
    pub async fn await_confirmation(&self) {
        self.known.until(|known| known.verdict.clone().ok()).await;
    }

    /// Fails unless the control log is known to be the cluster's, or is found to be within `limit`. That outlasts the
    /// coordinators' absence.
    pub async fn await_own(&self, limit: Duration) -> Result<(), LogError> {
        match self.control.host().runtime.within(limit, self.known.until(|known| known.is_own)).await {
            Some(true) => Ok(()),
            Some(false) => Err(LogError::Untrustworthy(self.doubt().unwrap_or(Doubt::Foreign).to_string())),
            None => Err(LogError::Unavailable(Doubt::Unconfirmed.to_string())),
        }
    }

    /// Fails unless the logs are known to be sound, or are found to be within `limit`.
    pub async fn await_sound(&self, limit: Duration) -> Result<Pass, LogError> {
        let has_word = |known: &mut Known| (known.verdict != Err(Doubt::Unconfirmed)).then_some(());
        if self.known.with(has_word).is_none() {
            self.control.host().runtime.within(limit, self.known.until(has_word)).await;
        }
        match self.doubt() {
            Some(doubt @ Doubt::Unconfirmed) => return Err(LogError::Unavailable(doubt.to_string())),
            Some(doubt) => return Err(LogError::Untrustworthy(doubt.to_string())),
            None => {}
        }
        let losses_accepted = self.control.read(|state| state.lost_writes().accepted_count());
        let binding = self.known.with(|known| known.last_write.filter(|last| last.losses_accepted >= losses_accepted));
        Ok(Pass { losses_accepted, floor: binding.map_or(0, |last| last.ranges.updates.until) })
    }

    /// Takes note of a record that has been appended. If this fails, it must not be acknowledged.
    pub fn note_write(&self, Pass { losses_accepted, floor }: Pass, record: RecordId) -> Result<(), LogError> {
        if record.position <= floor {
            self.known.update(|known| known.verdict = Err(Doubt::Unconfirmed));
            return Err(LogError::Unavailable(format!("it has given out position {} again", record.position)));
        }
        let write = Anchors::of_write(self.control.read(ControlState::cluster), losses_accepted, record);
        let order = |anchors: &Anchors| (anchors.losses_accepted, anchors.ranges.updates.until);
        self.known.with(|known| {
            // While the logs are in doubt, a later write does not stand for the earlier ones.
            if known.verdict.is_ok() || known.last_write.is_none() {
                known.last_write = known.last_write.into_iter().chain([write]).max_by_key(order);
            }
        });
        Ok(())
    }
}

async fn keep_asking(control: &Control, known: &Watched<Known>) -> Result<(), ControlError> {
    let host = control.host();
    control.until(|state| state.coordinators().first().map(drop)).await?;
    let mut last_heard = None;
    let mut read = if known.with(|known| known.is_own.is_some()) {
        host.runtime.sleep(INTERVAL).await;
        control.last_record()
    } else {
        // Any other record that this node has read may be in a copy of the log too.
        control.greet().await?
    };
    loop {
        let request = Compare { read: Some(read), last_write: known.with(|known| known.last_write) };
        let outcome = match last_heard.take() {
            Some(address) if ask(host, &address, &request, PATIENCE).await == Some(Ok(())) => Ok(address),
            _ => ask_coordinators(host, &control.read(ControlState::coordinators), &request).await,
        };
        last_heard = outcome.clone().ok();
        let verdict = outcome.map(drop);
        let is_own = known.update(|known| known.note(&verdict));
        match verdict {
            Ok(()) => _ = host.runtime.within(INTERVAL, known.until(|known| known.verdict.clone().err())).await,
            Err(Doubt::Unconfirmed) => host.runtime.sleep(RETRY_PAUSE).await,
            Err(_) => host.runtime.sleep(PATIENCE).await,
        }
        // A node that has been given a copy of the logs still finds its record there, and goes on saying so.
        if verdict == Err(Doubt::Foreign)
            && !known.with(|known| known.was_confirmed)
            && host.runtime.within(CALL_LIMIT, read.is_in(&*host.control)).await == Some(Ok(false))
        {
            return Err(control.fail(LogError::Untrustworthy(format!("it has changed at position {}", read.position))));
        }
        if verdict == Err(Doubt::TooOld) {
            read = control.greet().await?;
        } else if is_own == Some(true) {
            read = control.last_record();
        }
    }
}

impl Known {
    fn note(&mut self, verdict: &Result<(), Doubt>) -> Option<bool> {
        if *verdict == Err(Doubt::Foreign) && self.verdict != *verdict {
            tracing::error!("{}", Doubt::Foreign);
        }
        self.was_confirmed |= verdict.is_ok();
        self.is_own = match verdict {
            Ok(()) | Err(Doubt::Closed(_)) => Some(true),
            Err(Doubt::Foreign | Doubt::WentBack(_)) => Some(false),
            Err(Doubt::TooOld) => self.is_own.filter(|is_own| !is_own),
            Err(Doubt::Unconfirmed) => self.is_own,
        };
        self.verdict = verdict.clone().map_err(|doubt| if doubt == Doubt::TooOld { Doubt::Unconfirmed } else { doubt });
        self.is_own
    }
}

/// Returns the first of these coordinators that finds the logs sound, or else the worst that any has found.
pub async fn ask_coordinators(host: &Host, coordinators: &[Address], request: &Compare) -> Result<Address, Doubt> {
    let ask_one = async |to: &Address| ask(host, to, request, CALL_LIMIT).await.map(|word| word.map(|()| to.clone()));
    let (mut answers, mut worst) = (FuturesUnordered::from_iter(coordinators.iter().map(ask_one)), Doubt::Unconfirmed);
    while let Some(answer) = answers.next().await {
        match answer {
            Some(Err(doubt)) => worst = worst.max(doubt),
            Some(confirmed) => return confirmed,
            None => {}
        }
    }
    Err(worst)
}

/// Waits until the coordinators refuse the control log for having gone back, which is normally never. Returns their words.
pub async fn await_refusal(control: &Control) -> String {
    loop {
        let (coordinators, request) =
            (control.read(ControlState::coordinators), Compare { read: None, last_write: None });
        match ask_coordinators(control.host(), &coordinators, &request).await {
            Err(Doubt::WentBack(reason)) => return reason,
            _ => control.host().runtime.sleep(PATIENCE).await,
        }
    }
}
