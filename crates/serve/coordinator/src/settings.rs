//! Asking for a coordinator's own settings, and working by the cluster's. `protocol/control/starts.rs` has the rule.

use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_model::Until;
use tidewater_protocol::control::{ControlState, SettingsConflict, Start, Supervision, WindowEnd};

use crate::CoordinatorError;
use crate::limits::settings::{REMINDER_PAUSE, START_PATIENCE};

/// The settings by which a coordinator decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Policy {
    pub replicas: usize,
    pub supervision: Supervision,
}

impl Policy {
    /// The cluster's, or a coordinator's `own` as far as none has been logged.
    pub(crate) fn of(state: &ControlState, own: &Start) -> Self {
        let replicas = state.configured().unwrap_or(&own.configuration).replicas;
        Self { replicas, supervision: state.supervision().unwrap_or(own.supervision) }
    }
}

pub(crate) fn check_window(control: &Control, own: &Start) -> Result<(), CoordinatorError> {
    let configured = own.configuration.settings.window;
    let restored = |state: &ControlState| state.restoration().map(|restoration| restoration.window);
    match control.read(|state| state.cluster_settings().map(|cluster| cluster.window).or(restored(state))) {
        Some(logged) if logged != configured => Err(CoordinatorError::WindowChanged { logged, configured }),
        _ => Ok(()),
    }
}

pub(crate) fn check_replicas(control: &Control, own: &Start) -> Result<(), CoordinatorError> {
    let is_refused = own.configuration.replicas == 1 && !control.read(ControlState::may_go_alone);
    if is_refused { Err(CoordinatorError::LoneReplicaDisputed) } else { Ok(()) }
}

/// What a coordinator was started with, of which dates calls may have. Neither matters without a window.
#[derive(Clone, Copy, Debug, Default)]
pub struct DateSettings {
    /// Where the window of a new cluster ends. By default that is now.
    pub until: Option<Until>,
    /// Whether calls are taken that will have ended by then.
    pub take_old_calls: bool,
}

/// Gives a new cluster the end of its window. One with data of earlier days gets a default only from a gateway, which can
/// see its stream time.
pub(crate) async fn begin_window(control: &Control, own: &Start, given: Option<Until>) -> Result<(), CoordinatorError> {
    let is_new = control.read(|state| state.epoch_number() == 0 && state.restoration().is_none());
    let is_due = own.configuration.settings.window.is_some() && !control.read(ControlState::is_being_restored);
    // With calls the window cannot come back, so one mistyped year would refuse every punctual call for good.
    let present = control.host().runtime.unix_time().as_secs();
    let given = given.filter(|&until| is_new || !matches!(until, Until::Date(date) if u64::from(date) > present));
    if let Some(until) = given.or(is_new.then_some(Until::Now)).filter(|_| is_due) {
        control.begin_window_at(WindowEnd { until, has_calls: !is_new }).await?;
    }
    Ok(())
}

/// Makes a coordinator's settings the cluster's, unless its last start has done so.
pub(crate) async fn ask_for(control: &Control, own: &Start, dates: DateSettings) -> Result<(), CoordinatorError> {
    let has_window = own.configuration.settings.window.is_some();
    let due = |state: &ControlState| state.due_old_calls(&own.coordinator, dates.take_old_calls).filter(|_| has_window);
    while let Some(record) = control.read(due) {
        check_window(control, own)?;
        check_replicas(control, own)?;
        control.propose(&record).await?;
    }
    while let Some(record) = control.read(|state| state.due_start(own)) {
        check_window(control, own)?;
        check_replicas(control, own)?;
        if control.read(|state| state.conflict_of(own).is_some()) {
            await_same_settings(control, own).await?;
        } else {
            control.propose(&record).await?;
        }
    }
    if !control.read(|state| state.has_settings_of(own)) {
        tracing::info!(
            "another coordinator has been started with other settings since this one was given its own, so it works by those"
        );
    }
    Ok(())
}

/// Waits for the start that decides the cluster's settings after an upgrade, and fails if that has others.
async fn await_same_settings(control: &Control, own: &Start) -> Result<(), CoordinatorError> {
    let mut patience = START_PATIENCE;
    loop {
        let agreeing = control.until(|state| state.conflict_of(own).is_none().then_some(()));
        control.host().runtime.within(patience, agreeing).await.transpose()?;
        match control.read(|state| state.conflict_of(own)) {
            None => return Ok(()),
            Some(conflict @ SettingsConflict::Awaits(_)) => tracing::error!("{conflict}"),
            Some(conflict) => return Err(conflict.into()),
        }
        patience = REMINDER_PAUSE.min(patience * 2);
    }
}

/// Says what becomes of settings that ask for nothing.
pub(crate) fn explain(state: &ControlState, own: &Start) {
    let is_known = state.configured().is_some_and(|it| it.programs_as_written == own.configuration.programs_as_written);
    let configured = state.with_switches_kept(own.configuration.settings.programs.clone());
    if is_known && state.served().trial.is_none() && state.served().programs != configured {
        let served = state.served().programs.iter().format(", ");
        tracing::info!(
            "the settings ask for nothing new, so the programs and the model that were served stay: {served}"
        );
    }
    if state.has_replaced(own) {
        tracing::warn!(
            "this coordinator has been replaced, so its settings count for nothing. The cluster's coordinators are {}: \
             stop this one, or list it in their settings",
            state.coordinators().iter().format(", ")
        );
    }
}
