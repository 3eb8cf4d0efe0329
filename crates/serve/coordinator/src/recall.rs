//! Going back to the former coordinators when a change of them has been given up.
//!
//! A new coordinator's start changes the list. If that one is then switched off, the others have the settings that they
//! always had, and ask for nothing. So a list is *abandoned* once no running one of it has it in its own settings. A wrong
//! decision here costs one more change, and never a write: the log's voters do not go by this list.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use futures::future::join_all;
use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_host::{Address, RETRY_PAUSE};
use tidewater_protocol::control::{ControlState, Start};
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask;

use crate::limits::recall::{DESERTION, ROLL_CALL_LIMIT};
use crate::{CoordinatorError, settings};

type List = BTreeSet<Address>;

/// What has become of the logged list, as a coordinator with another sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    /// One of it that runs has it, or some third list.
    Upheld,
    /// Too few answer to tell.
    Unknown,
    /// Most of its own coordinators have the asker's list, or all that it has kept. Those that it has dropped run again.
    Abandoned,
    /// All of its coordinators have gone, and most of the asker's are running, as when a move is undone.
    Deserted,
}

/// `answers` has the own list of each coordinator that runs.
fn judge(own: &List, logged: &List, answers: &BTreeMap<Address, List>) -> Finding {
    let agrees = |coordinator: &Address| answers.get(coordinator) == Some(own);
    let do_most_agree = |list: &List| list.iter().filter(|it| agrees(it)).count() * 2 > list.len();
    let running = Vec::from_iter(logged.iter().filter(|it| answers.contains_key(*it)));
    if !running.iter().all(|it| agrees(it)) {
        Finding::Upheld
    } else if (do_most_agree(logged) && own.difference(logged).all(agrees))
        || (!running.is_empty() && own.iter().all(agrees))
    {
        Finding::Abandoned
    } else if running.is_empty() && do_most_agree(own) {
        Finding::Deserted
    } else {
        Finding::Unknown
    }
}

/// Brings this coordinator's list back if the logged one is given up. One that has yet to ask for its settings does so
/// once its list could vote. If it has been replaced, another must also list it, or its successors must all have gone.
pub(crate) async fn keep_watching(
    control: &Control,
    own: &Start,
    dates: settings::DateSettings,
    mut has_asked: bool,
) -> Result<Infallible, CoordinatorError> {
    let (runtime, listed) = (&control.host().runtime, own.listed());
    let (mut upheld_at, mut attended_at) = (None, runtime.now());
    loop {
        // The record is void if anyone starts with new settings during the roll call.
        let (logged, relisting) = control.read(|state| (List::from_iter(state.coordinators()), state.relisting(own)));
        let finding = match logged != listed && listed.contains(&own.coordinator) {
            true => judge(&listed, &logged, &call_roll(control, &(&listed | &logged)).await),
            false => Finding::Upheld,
        };
        let now = runtime.now();
        if finding == Finding::Upheld {
            upheld_at = Some(now);
        }
        if finding != Finding::Deserted {
            attended_at = now;
        }
        if finding == Finding::Abandoned && upheld_at.is_none_or(|time| now >= time + DESERTION) {
            let list = listed.iter().format(", ").to_string();
            tracing::info!("no running coordinator has the logged list of them any more, so they are again {list}");
            control.propose(&relisting).await?;
        }
        if !has_asked && (now >= attended_at + DESERTION || !control.read(|state| state.has_replaced(own))) {
            await_voters(control, own).await;
            settings::ask_for(control, own, dates).await?;
            has_asked = true;
        }
        runtime.sleep(ROLL_CALL_LIMIT).await;
    }
}

/// Waits until [`could_vote`].
pub(crate) async fn await_voters(control: &Control, own: &Start) {
    let runtime = &control.host().runtime;
    let mut warning_at = Some(runtime.now() + DESERTION);
    while !could_vote(control, own).await {
        if warning_at.take_if(|time| runtime.now() >= *time).is_some() {
            let list = own.listed().iter().join(", ");
            tracing::warn!("this coordinator's settings count for nothing until more of its list run: {list}");
        }
        runtime.sleep(RETRY_PAUSE).await;
    }
}

/// Whether enough of a coordinator's list run for it to be the cluster's. Gateways have their logs confirmed by those.
pub(crate) async fn could_vote(control: &Control, own: &Start) -> bool {
    let (listed, logged) = (own.listed(), List::from_iter(control.read(ControlState::coordinators)));
    let is_due = control.read(|state| state.supervision().is_some() && state.due_start(own).is_some());
    if !is_due || listed == logged {
        return true;
    }
    let answers = call_roll(control, &(&listed | &logged)).await;
    let running = |list: &List| list.iter().filter(|it| answers.contains_key(*it)).count();
    // Either all of the new list run, or it keeps half of the logged one running.
    let can_catch_up = running(&listed) == listed.len() || running(&(&listed & &logged)) * 2 >= logged.len();
    let have_writes_stopped = running(&logged) * 2 < logged.len();
    running(&listed) * 2 >= listed.len() && (can_catch_up || have_writes_stopped)
}

async fn call_roll(control: &Control, coordinators: &List) -> BTreeMap<Address, List> {
    let answers = coordinators.iter().map(|coordinator| async {
        let list = ask(control.host(), coordinator, &to_coordinator::Listed {}, ROLL_CALL_LIMIT).await?;
        Some((coordinator.clone(), list))
    });
    join_all(answers).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(names: &str) -> List {
        names.chars().map(|name| name.to_string().into()).collect()
    }

    #[test]
    fn a_list_is_given_up_only_if_no_running_coordinator_has_it_and_the_former_ones_are_there() {
        // The logged list, who runs with the former one, and who runs with the logged one.
        for (logged, former, changed, finding) in [
            ("abd", "abc", "", Finding::Abandoned),
            ("abde", "abc", "", Finding::Abandoned),
            ("ad", "abc", "", Finding::Abandoned),
            ("abcde", "abc", "", Finding::Abandoned),
            ("abd", "abc", "d", Finding::Upheld),
            ("abd", "bc", "a", Finding::Upheld),
            ("abd", "c", "ab", Finding::Upheld),
            ("abd", "ab", "", Finding::Unknown),
            ("abd", "bc", "", Finding::Unknown),
            ("ab", "bc", "", Finding::Unknown),
            ("def", "ab", "", Finding::Deserted),
            ("def", "a", "", Finding::Unknown),
            ("def", "abc", "f", Finding::Upheld),
        ] {
            let running = |names, with| list(names).into_iter().map(move |name| (name, list(with)));
            let answers = running(former, "abc").chain(running(changed, logged)).collect();
            assert_eq!(judge(&list("abc"), &list(logged), &answers), finding, "{logged}, with {former} and {changed}");
        }
    }
}
