//! Having a program switched off that will never give the computing thread back.

use tidewater_compute::rounds::watch::{running_program, take_progress};
use tidewater_protocol::control::{Cause, SwitchOff};

use crate::WorkerState;
use crate::limits::watchdog::{REPORT_TICKS_MAX, STALL_TICKS, STALL_TICKS_PER_GIBIBYTE, TICK};

/// Returns once the thread is lost, and the coordinators have been told whose fault that is.
pub(crate) async fn watch(worker: &WorkerState, has_overflowed: fn() -> bool) -> String {
    let WorkerState { host, status, .. } = worker;
    // Ticks are counted, and not time, so that the time for which the process was frozen is nobody's fault.
    let mut stalled_ticks = 0;
    let extra_ticks = || STALL_TICKS_PER_GIBIBYTE * (host.runtime.resident_bytes() >> 30) as u32;
    let (number, cause, detail) = loop {
        host.runtime.sleep(TICK).await;
        stalled_ticks = if take_progress() { 0 } else { stalled_ticks + 1 };
        match running_program() {
            None => stalled_ticks = 0,
            Some(number) if has_overflowed() => break (number, Cause::Panic, "it overflowed its stack".to_owned()),
            Some(number) if stalled_ticks >= STALL_TICKS && stalled_ticks - STALL_TICKS >= extra_ticks() => {
                break (number, Cause::Stall, format!("it finished no vertex in {:?}", TICK * stalled_ticks));
            }
            Some(_) => {}
        }
    };
    let Some(epoch) = status.epoch_taken_up() else { return format!("a program has failed: {detail}") };
    let program = epoch.settings.programs.iter().filter(|spec| !spec.is_off).nth(number);
    let failure = SwitchOff { program: program.map(|spec| spec.name.clone()).unwrap_or_default(), cause, detail };
    status.give_up(&epoch, &failure.clone().into());
    // A restart would lift a shadow's halt, which is all that keeps a failed release from being served.
    let mut ticks = 0_u32;
    while (epoch.is_shadow || ticks < REPORT_TICKS_MAX) && status.epoch().is_some_and(|it| it.number == epoch.number) {
        host.runtime.sleep(TICK).await;
        ticks = ticks.saturating_add(1);
    }
    failure.to_string()
}
