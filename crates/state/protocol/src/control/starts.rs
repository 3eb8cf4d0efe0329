//! Who decides the cluster's settings.
//!
//! An operator asks for settings by starting a coordinator with others than it had at its last start. Nothing else
//! changes them: neither a takeover, nor the restart of one whose own are out of date. Every coordinator works by the
//! logged ones. See `journal/who-decides-settings.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::format::append;
use tidewater_model::hash::checksum;

use super::claims::Configuration;
use super::state::{ControlRecord, ControlState};
use crate::limits::control_starts::REMEMBERED_MAX;
use crate::site::Site;

/// In place of the checksum of a last start that is not known, but that the cluster did not go by.
const STALE: u64 = 0;
/// A bit in the checksum of a last start that the cluster went by before a rebuild. Such a start is logged again, since
/// the new logs need its supervision and its site, but only until any start has had its way.
const AWAITED: u64 = 1;

/// How the coordinators are to look after the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supervision {
    /// How many workers each replica should have.
    pub workers: usize,
    /// How long a worker may be silent before the cluster goes on without it.
    pub failure_timeout: Duration,
    /// Whether a lone replica's epochs are repaired in place when they lose workers.
    pub repairs: bool,
    /// Whether an operator has set `trim_after`. A backup passes on no default that depends on the store.
    pub is_trim_after_given: bool,
}

/// All that a coordinator was started with, of what concerns the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Start {
    pub coordinator: Address,
    pub configuration: Configuration,
    pub supervision: Supervision,
    /// `None` leaves the cluster's site as it is.
    pub site: Option<Site>,
}

impl Start {
    /// The coordinators that its settings list.
    pub fn listed(&self) -> BTreeSet<Address> {
        self.site.iter().flat_map(Site::coordinator_addresses).collect()
    }

    fn checksum(&self) -> u64 {
        checksum_of(self) & !AWAITED
    }
}

/// Why a standby may not make its first start after an upgrade with other settings than the cluster's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SettingsConflict {
    #[error(
        "this coordinator's settings differ from the cluster's, if only in this release's defaults, and after an upgrade \
         those of {0} decide, since it was the active one. Start that with the same settings, or if it is gone for good, \
         take it off `coordinators`"
    )]
    Awaits(Address),
    #[error(
        "this coordinator's settings differ from the cluster's, and at its first start after an upgrade or a rebuild \
         nothing tells whether they are edited or out of date. Give it the settings of the other coordinators, or \
         restart one of those with its settings, and then start it again"
    )]
    Differs,
}

fn checksum_of(value: &impl Serialize) -> u64 {
    let mut bytes = Vec::new();
    append(&mut bytes, value);
    checksum(0, &bytes)
}

/// What the coordinators' starts have left in the control log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Starts {
    /// Counts them.
    revision: u64,
    /// The checksum of each coordinator's last one, latest last.
    checksums: Vec<(Address, u64)>,
    /// That of the latest.
    supervision: Option<Supervision>,
    /// The checksum of the configuration from before the first, which a rebuild or an earlier release has left.
    inherited: Option<u64>,
}

impl Starts {
    /// Makes the next start of each of these coordinators ask for its settings.
    pub(super) fn forget(&mut self, is_forgotten: impl Fn(&Address) -> bool) {
        self.checksums.retain(|(coordinator, _)| !is_forgotten(coordinator));
    }

    fn remember(&mut self, coordinator: Address, checksum: u64) {
        self.forget(|other| *other == coordinator);
        self.checksums.push((coordinator, checksum));
        self.checksums.drain(..self.checksums.len().saturating_sub(REMEMBERED_MAX));
        self.revision += 1;
    }
}

impl ControlState {
    /// How the coordinators are to look after the workers, once one has said.
    pub fn supervision(&self) -> Option<Supervision> {
        self.starts.supervision
    }

    /// How many workers the cluster should have in all its replicas, now that some may have been retired.
    pub fn workers_wanted(&self) -> usize {
        let wanted = self.configured().zip(self.supervision()).map_or(0, |(it, each)| it.replicas * each.workers);
        wanted.saturating_sub(self.orders.retired.difference(&self.orders.retired_idle).count())
    }

    /// The record that asks for a coordinator's settings, unless its last start has asked for the same.
    pub fn due_start(&self, start: &Start) -> Option<ControlRecord> {
        let standbys = self.standbys_of_earlier_release(start.listed());
        if !standbys.is_empty() {
            return Some(ControlRecord::StaleStarts(standbys));
        }
        let is_new = !self.starts.checksums.contains(&(start.coordinator.clone(), start.checksum()));
        is_new.then(|| ControlRecord::Start { revision: self.starts.revision + 1, start: Box::new(start.clone()) })
    }

    /// What tells rebuilt logs the coordinators' last starts, if the cluster goes by any of them.
    pub(super) fn stale_starts(&self) -> ControlRecord {
        if self.starts.checksums.iter().any(|(_, checksum)| checksum & AWAITED != 0) {
            return ControlRecord::LastStarts(self.starts.checksums.clone());
        }
        let Some((configuration, supervision)) = self.configured.clone().zip(self.supervision()) else {
            return ControlRecord::StaleStarts(
                self.standbys_of_earlier_release(self.coordinators().into_iter().collect()),
            );
        };
        let mut current = Start { coordinator: "".into(), configuration, supervision, site: self.site.clone() };
        let (mut last, mut is_any_current) = (self.starts.checksums.clone(), false);
        for (coordinator, checksum) in &mut last {
            current.coordinator = coordinator.clone();
            if current.checksum() == *checksum {
                (*checksum, is_any_current) = (*checksum | AWAITED, true);
            }
        }
        ControlRecord::LastStarts(if is_any_current { last } else { Vec::new() })
    }

    /// An earlier release logged no starts, and went by the settings of its active coordinator.
    fn standbys_of_earlier_release(&self, mut listed: BTreeSet<Address>) -> Vec<Address> {
        let is_upgrade = self.starts.revision == 0 && self.configured.is_some();
        let has_active = self.coordinator.as_ref().is_some_and(|active| listed.remove(active));
        listed.into_iter().filter(|_| is_upgrade && has_active).collect()
    }

    pub(super) fn note_stale_starts(&mut self, coordinators: Vec<Address>) {
        self.note_last_starts(coordinators.into_iter().map(|coordinator| (coordinator, STALE)).collect());
    }

    pub(super) fn note_last_starts(&mut self, checksums: Vec<(Address, u64)>) {
        if self.starts.checksums.is_empty() && self.starts.supervision.is_none() {
            checksums.into_iter().for_each(|(coordinator, checksum)| self.starts.remember(coordinator, checksum));
        }
    }

    /// The record that makes a coordinator's list the cluster's again.
    pub fn relisting(&self, start: &Start) -> ControlRecord {
        ControlRecord::Relist { revision: self.starts.revision + 1, start: Box::new(start.clone()) }
    }

    /// Whether the cluster's settings are those of this start. Machines may name one store differently.
    pub fn has_settings_of(&self, start: &Start) -> bool {
        let is_list_logged = |own: &Site| self.site.as_ref().is_some_and(|site| site.coordinators == own.coordinators);
        self.configured.as_ref() == Some(&start.configuration)
            && self.supervision() == Some(start.supervision)
            && start.site.as_ref().is_none_or(is_list_logged)
    }

    /// Whether a coordinator has been taken off the cluster's list, and its own settings would put it back.
    pub fn has_replaced(&self, start: &Start) -> bool {
        let lists_it = |site: &Site| site.coordinator_addresses().any(|address| address == start.coordinator);
        self.enrolled_coordinators.contains(&start.coordinator)
            && start.site.as_ref().is_some_and(lists_it)
            && self.site.as_ref().is_some_and(|site| !site.coordinators.is_empty() && !lists_it(site))
    }

    pub(super) fn note_start(&mut self, revision: u64, start: Start) {
        if revision != self.starts.revision + 1 || !self.may_configure(&start.configuration) {
            return;
        }
        let (checksum, is_outdated) = (start.checksum(), self.is_stale(&start) || self.is_outdated(&start));
        if revision == 1 {
            self.starts.inherited = self.configured.as_ref().map(checksum_of);
        }
        let Start { coordinator, configuration, supervision, site } = start;
        if !is_outdated {
            self.configure(self.programs_asked_by(&configuration), configuration);
            if site.is_some() {
                self.change_coordinators(|state| state.site = site);
            }
            self.starts.supervision = Some(supervision);
            self.starts.checksums.iter_mut().for_each(|(_, checksum)| *checksum &= !AWAITED);
        }
        self.starts.supervision.get_or_insert(supervision);
        self.starts.remember(coordinator, checksum);
    }

    /// Why this start must not be logged, if its settings differ from the cluster's and would count for nothing.
    ///
    /// Where a coordinator's last start is not known, nothing tells settings that have been edited from outdated ones.
    pub fn conflict_of(&self, start: &Start) -> Option<SettingsConflict> {
        let is_logged = |coordinator: &Address| self.starts.checksums.iter().any(|(other, _)| other == coordinator);
        let deciding = start.listed().into_iter().find(|it| self.is_stale(start) && !is_logged(it));
        match deciding {
            // The earlier release logged only the configuration.
            Some(_) if self.configured.as_ref() == Some(&start.configuration) => None,
            Some(coordinator) => Some(SettingsConflict::Awaits(coordinator)),
            None => ((self.is_stale(start) || self.is_outdated(start)) && !self.has_settings_of(start))
                .then_some(SettingsConflict::Differs),
        }
    }

    /// Whether this start is to be taken for an unchanged one, since it lists a coordinator that knows better.
    fn is_stale(&self, start: &Start) -> bool {
        let is_marked = |coordinator: &Address| self.starts.checksums.contains(&(coordinator.clone(), STALE));
        is_marked(&start.coordinator) && !start.listed().iter().all(is_marked)
    }

    /// Where not even stale starts are known, only the configurations tell. If another coordinator still has the inherited
    /// configuration, a listed one's first start is taken for an unchanged one.
    fn is_outdated(&self, start: &Start) -> bool {
        self.configured.as_ref().is_some_and(|configured| self.starts.inherited == Some(checksum_of(configured)))
            && self.configured.as_ref() != Some(&start.configuration)
            && self.coordinators().contains(&start.coordinator)
            && self.starts.checksums.iter().all(|(coordinator, _)| *coordinator != start.coordinator)
    }

    pub(super) fn relist(&mut self, revision: u64, start: &Start) {
        if revision == self.starts.revision + 1
            && let Some((own, logged)) = start.site.clone().zip(self.site.clone())
        {
            self.change_coordinators(|state| state.site = Some(Site { coordinators: own.coordinators, ..logged }));
            self.starts.remember(start.coordinator.clone(), start.checksum());
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::settings::Settings;

    fn start(coordinator: &str, workers: usize, listed: &str) -> Start {
        Start {
            coordinator: coordinator.into(),
            configuration: Configuration { settings: Settings::default(), replicas: 1, programs_as_written: "".into() },
            supervision: Supervision {
                workers,
                failure_timeout: Duration::from_secs(2),
                repairs: true,
                is_trim_after_given: false,
            },
            site: Some(Site { coordinators: listed.chars().map(String::from).collect(), store: String::new() }),
        }
    }

    /// Returns how many workers the cluster is then to have.
    fn log(state: &mut ControlState, record: Option<ControlRecord>) -> usize {
        record.into_iter().for_each(|record| state.apply(state.position + 1, record));
        state.supervision().unwrap().workers
    }

    #[test]
    fn only_a_start_with_other_settings_than_that_coordinators_last_changes_the_clusters() {
        let mut state = ControlState::default();
        for (coordinator, own, listed, logged) in [
            ("a", 1, "ab", 1),
            ("b", 1, "ab", 1),
            ("a", 2, "ab", 2),
            ("b", 1, "ab", 2),
            ("a", 1, "ab", 1),
            // A move to other addresses, and back.
            ("c", 3, "cd", 3),
            ("b", 1, "ab", 1),
        ] {
            let record = state.due_start(&start(coordinator, own, listed));
            assert_eq!(log(&mut state, record), logged, "{coordinator} with {own}");
        }
    }

    #[test]
    fn going_back_to_a_former_list_brings_no_other_setting_back_even_at_the_next_start() {
        let (mut state, old) = (ControlState::default(), start("c", 1, "abc"));
        for start in [&old, &start("a", 2, "abc"), &start("d", 2, "abd")] {
            let record = state.due_start(start);
            log(&mut state, record);
        }
        let relisting = state.relisting(&old);
        assert_eq!(log(&mut state, Some(relisting)), 2);
        assert_eq!((BTreeSet::from_iter(state.coordinators()), state.due_start(&old).is_none()), (old.listed(), true));
    }

    #[test]
    fn inherited_settings_outlast_standbys_with_older_ones_in_any_order_of_first_starts() {
        let with_replicas = |coordinator, replicas| with_replicas(coordinator, replicas, "abc");
        for order in ["abc", "bac", "bca"] {
            let mut state = ControlState::default();
            let configuration = Box::new(with_replicas('a', 2).configuration);
            state.apply(1, ControlRecord::Inherit { configuration, served: Vec::new() });
            let mut run = |coordinator, replicas| {
                let record = state.due_start(&with_replicas(coordinator, replicas));
                log(&mut state, record);
                state.configured().unwrap().replicas
            };
            let logged = Vec::from_iter(order.repeat(2).chars().map(|it| run(it, if it == 'a' { 2 } else { 1 })));
            assert_eq!(logged[2..], [2; 4], "{order}");
            assert_eq!(run('c', 3), 3);
        }
    }

    fn with_replicas(coordinator: char, replicas: usize, listed: &str) -> Start {
        let mut start = start(&coordinator.to_string(), 1, listed);
        start.configuration.replicas = replicas;
        start
    }

    /// Returns how many replicas the cluster is then to have.
    fn run(state: &mut ControlState, start: &Start) -> usize {
        while let Some(record) = state.due_start(start) {
            state.apply(state.position + 1, record);
        }
        state.configured().unwrap().replicas
    }

    fn folded(records: Vec<ControlRecord>) -> ControlState {
        let mut state = ControlState::default();
        records.into_iter().for_each(|record| state.apply(state.position + 1, record));
        state
    }

    /// The new logs of a cluster whose coordinators had asked for so many replicas.
    fn rebuilt(starts: [(char, usize); 3]) -> ControlState {
        let mut old = ControlState::default();
        for (coordinator, replicas) in starts {
            run(&mut old, &with_replicas(coordinator, replicas, "abc"));
        }
        rebuild(&old)
    }

    fn rebuild(old: &ControlState) -> ControlState {
        folded(crate::control::Inheritance::of(old).unwrap().records().unwrap())
    }

    /// A cluster after a rebuild and after an upgrade, in which only `a` had asked for a second replica.
    fn rebuilt_and_upgraded() -> [ControlState; 2] {
        let released = vec![
            ControlRecord::TakeOver { term: 1, coordinator: "a".into() },
            ControlRecord::Configure { term: 1, configuration: Box::new(with_replicas('a', 2, "").configuration) },
        ];
        [rebuilt([('b', 1), ('c', 1), ('a', 2)]), folded(released)]
    }

    #[test]
    fn a_standby_with_older_settings_never_has_its_way_after_a_rebuild_or_an_upgrade() {
        for (order, wanted) in [("bca", 2), ("bac", 3), ("abc", 3)] {
            for mut state in rebuilt_and_upgraded() {
                let mut due = 2;
                for coordinator in order.repeat(2).chars() {
                    due = if coordinator == 'a' { wanted } else { due };
                    let own = if coordinator == 'a' { wanted } else { 1 };
                    assert_eq!(
                        run(&mut state, &with_replicas(coordinator, own, "abc")),
                        due,
                        "{coordinator} of {order}"
                    );
                }
                assert_eq!(run(&mut state, &with_replicas('c', 5 - wanted, "abc")), 5 - wanted);
            }
        }
        for mut state in rebuilt_and_upgraded() {
            assert_eq!(run(&mut state, &with_replicas('b', 3, "bc")), 3, "nobody is left who knows better");
        }
    }

    #[test]
    fn a_standbys_settings_that_are_edited_at_a_rebuild_count() {
        let [mut rebuilt, _] = rebuilt_and_upgraded();
        assert_eq!(run(&mut rebuilt, &with_replicas('b', 3, "abc")), 3);
        assert_eq!(run(&mut rebuilt, &with_replicas('c', 1, "abc")), 3);
    }

    #[test]
    fn one_coordinators_edit_at_a_rebuild_counts_wherever_it_comes_among_the_unchanged_starts() {
        for (order, others) in ["abc", "bac", "cab"].into_iter().cartesian_product([1, 2]) {
            let mut state = rebuilt([('b', others), ('c', others), ('a', 2)]);
            for coordinator in order.chars() {
                let own = [('a', 2), ('b', 3), ('c', others)].into_iter().find(|it| it.0 == coordinator).unwrap().1;
                run(&mut state, &with_replicas(coordinator, own, "abc"));
            }
            assert_eq!(state.configured().unwrap().replicas, 3, "{order}, where b and c had {others}");
        }
    }

    #[test]
    fn a_coordinator_that_was_away_from_one_rebuild_to_the_next_undoes_nothing() {
        for (order, rebuilds) in ["cab", "acb", "bca"].into_iter().cartesian_product([1, 2]) {
            let start = |coordinator| with_replicas(coordinator, if coordinator == 'c' { 1 } else { 2 }, "abc");
            let mut state = rebuilt([('a', 1), ('b', 1), ('c', 1)]);
            assert_eq!(['a', 'b'].map(|it| run(&mut state, &start(it))), [2, 2]);
            (0..rebuilds).for_each(|_| state = rebuild(&state));
            assert_eq!(Vec::from_iter(order.chars().map(|it| run(&mut state, &start(it)))), [2; 3], "{order}");
            assert!(state.has_settings_of(&start('a')));
        }
    }

    /// Logs a start as a coordinator does, unless it has a conflict.
    fn attempt(state: &mut ControlState, start: &Start) -> Option<SettingsConflict> {
        while let Some(record) = state.due_start(start) {
            if let Some(conflict) = state.conflict_of(start) {
                return Some(conflict);
            }
            state.apply(state.position + 1, record);
        }
        None
    }

    #[test]
    fn at_an_upgrade_every_start_has_its_settings_in_force_or_is_refused() {
        let choices = || [1, 2, 3].into_iter();
        for (order, a, b) in itertools::iproduct!("abc".chars().permutations(3), choices(), choices()) {
            let [_, mut state] = rebuilt_and_upgraded();
            let start = |name| with_replicas(name, [a, b, a][name as usize - 'a' as usize], "abc");
            let mut left = Vec::from_iter(order.iter().copied().map(start));
            for _ in 0..2 {
                left.retain(|start| {
                    let conflict = attempt(&mut state, start);
                    assert!(conflict.is_some() || state.has_settings_of(start) || state.site.is_none(), "{order:?}");
                    assert!(conflict.is_some() || state.configured() == Some(&start.configuration), "{order:?}");
                    conflict.is_some()
                });
            }
            assert_eq!(state.configured().unwrap().replicas, a);
            assert!(left.iter().all(|it| &*it.coordinator == "b" && a != b), "{order:?} {a} {b}");
        }
    }

    #[test]
    fn a_standby_that_was_refused_starts_once_the_cluster_has_its_settings() {
        let [_, mut state] = rebuilt_and_upgraded();
        let edited = |coordinator| start(coordinator, 7, "abc");
        assert_eq!(attempt(&mut state, &edited("b")), Some(SettingsConflict::Awaits("a".into())));
        assert_eq!(attempt(&mut state, &start("a", 1, "abc")), None);
        assert_eq!(attempt(&mut state, &edited("b")), Some(SettingsConflict::Differs));
        assert_eq!(["a", "b"].map(|coordinator| attempt(&mut state, &edited(coordinator))), [None, None]);
        assert_eq!(state.supervision().unwrap().workers, 7);
    }

    #[test]
    fn an_unchanged_start_gives_rebuilt_logs_its_supervision_and_its_site() {
        let (mut state, start) = (rebuilt([('b', 2), ('c', 2), ('a', 2)]), with_replicas('c', 2, "abc"));
        run(&mut state, &start);
        assert!(state.has_settings_of(&start));
    }

    #[test]
    fn a_start_that_arrives_late_or_twice_undoes_no_later_one() {
        let mut state = ControlState::default();
        let first = state.due_start(&start("a", 1, "a"));
        log(&mut state, first.clone());
        let second = state.due_start(&start("a", 2, "a"));
        assert_eq!([second, first].map(|record| log(&mut state, record)), [2, 2]);
    }
}
