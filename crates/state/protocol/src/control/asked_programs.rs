//! Which programs a coordinator's settings ask a running cluster for.
//!
//! `programs` and `model` each ask for something only when they are given, and differ from the settings before. So
//! neither a restart, an option that is left out, nor a release with other defaults changes what is served.

use tidewater_model::hash::Digest;
use tidewater_programs::ProgramSpec;

use super::claims::Configuration;
use super::state::ControlState;

/// The digest of the built-in model in the release that logged only that, and not [`Configuration::BUILT_IN`].
const UNMARKED_BUILT_IN_MODEL: &str = "21e74a0648b3cc8819aa4eccf4b4b4950230265c44fccaf11818610a46036dd2";

impl Configuration {
    /// In `programs_as_written`, this follows the digest of a model that the settings call the built-in one.
    pub const BUILT_IN: &str = " built-in";

    fn names_built_in_model(&self) -> bool {
        [Self::BUILT_IN, UNMARKED_BUILT_IN_MODEL].iter().any(|end| self.programs_as_written.ends_with(end))
    }

    /// The programs' names as they were written, which may be none, and the program that was given a model.
    fn written(&self) -> (&str, Option<&ProgramSpec>) {
        let written = self.programs_as_written.trim_end_matches(Self::BUILT_IN);
        let (names, last) = written.rsplit_once(',').unwrap_or(("", written));
        match last.len() == 2 * size_of::<Digest>() && last.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            true => (names, self.settings.programs.iter().find(|spec| spec.model.is_some())),
            false => (written, None),
        }
    }
}

impl ControlState {
    /// The programs that are served in the end, once a coordinator has been started with these settings.
    pub fn programs_after(&self, new: &Configuration) -> Vec<ProgramSpec> {
        self.programs_asked_by(new).unwrap_or_else(|| self.settled_programs().clone())
    }

    /// Those that are served, or that the settings have asked for and that only wait for a reload.
    pub(super) fn settled_programs(&self) -> &Vec<ProgramSpec> {
        let waiting = self.served.trial.as_ref().filter(|trial| trial.is_automatic);
        waiting.map_or(&self.served.programs, |trial| &trial.programs)
    }

    /// The programs that are to be served, if the `new` settings ask for anything.
    pub(super) fn programs_asked_by(&self, new: &Configuration) -> Option<Vec<ProgramSpec>> {
        let Some(old) = &self.configured else { return Some(new.settings.programs.clone()) };
        let ((old_names, old_modelled), (names, modelled)) = (old.written(), new.written());
        let are_names_new = !names.is_empty() && names != old_names;
        let present = self.settled_programs();
        // A release's new built-in model takes the place of the old one, but not of a model that was promoted since.
        let is_overruled = old.names_built_in_model()
            && new.names_built_in_model()
            && old_modelled.is_some_and(|old| present.iter().all(|spec| spec.model != old.model));
        let modelled = modelled.filter(|spec| !is_overruled && old_modelled.is_none_or(|old| old.model != spec.model));

        let mut programs = if are_names_new { new.settings.programs.clone() } else { present.clone() };
        for spec in &mut programs {
            if let Some(source) =
                modelled.into_iter().chain(present).find(|it| it.name == spec.name && it.model.is_some())
            {
                spec.model.clone_from(&source.model);
            }
        }
        let is_missing = |spec: &&ProgramSpec| programs.iter().all(|listed| listed.name != spec.name);
        programs.extend(modelled.filter(is_missing).cloned());
        (are_names_new || modelled.is_some()).then_some(programs)
    }

    /// The same by the rule of release 0.1.0, under which its records must be read for their claims to count. There an
    /// option that was left out asked for the default, and a cluster followed new defaults until its first promotion.
    pub(super) fn programs_asked_by_released_rule(&self, new: &Configuration) -> Option<Vec<ProgramSpec>> {
        let is_asked = self.configured.as_ref().is_none_or(|old| {
            let [old_programs, programs] = [old, new].map(|it| self.with_switches_kept(it.settings.programs.clone()));
            let is_following = match &self.served.trial {
                Some(trial) => trial.is_automatic,
                None => self.served.programs == old_programs,
            };
            old.programs_as_written != new.programs_as_written || (is_following && old_programs != programs)
        });
        is_asked.then(|| new.settings.programs.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_programs::ModelFile;

    use super::*;
    use crate::control::state::ControlRecord;
    use crate::epoch::Epoch;
    use crate::settings::Settings;

    /// The settings of a release whose default is the program "learned", with the model `built_in`.
    fn configuration(names: &[&str], model: Option<&str>, built_in: &str) -> Box<Configuration> {
        let resolve = |&name: &&str| ProgramSpec {
            model: (name == "learned").then(|| ModelFile::new(model.unwrap_or(built_in))),
            ..name.into()
        };
        let programs = if names.is_empty() { &["learned"] } else { names }.iter().map(resolve).collect();
        let digest = model.map(|text| ModelFile::new(text).digest().to_string());
        let programs_as_written = Vec::from_iter(names.iter().copied().chain(digest.as_deref())).join(",");
        Box::new(Configuration {
            settings: Settings { programs, ..Settings::default() },
            replicas: 1,
            programs_as_written,
        })
    }

    /// Logs the settings and then a claim, as a start does. Returns the served programs with their models.
    fn start(state: &mut ControlState, settings: ControlRecord) -> String {
        state.apply(state.position + 1, settings);
        let settings = state.next_role(0, true).unwrap().settings;
        let epoch = Epoch { number: state.epoch_number() + 1, settings, ..Epoch::on_machines(["m"]) };
        state.apply(state.position + 1, ControlRecord::Claim(Arc::new(epoch)));
        let describe = |spec: &ProgramSpec| match &spec.model {
            Some(model) => format!("{spec}({})", model.text().unwrap()),
            None => spec.to_string(),
        };
        Vec::from_iter(state.served.programs.iter().map(describe)).join(" ")
    }

    #[test]
    fn only_an_option_that_is_given_and_new_changes_what_is_served() {
        let mut state = ControlState::default();
        for (names, model, built_in, served) in [
            (&[][..], None, "v3", "learned(v3)"),
            (&[], None, "v4", "learned(v3)"),
            (&["learned", "plain"], None, "v4", "learned(v3) plain"),
            (&[], Some("ours"), "v4", "learned(ours) plain"),
            (&[], None, "v4", "learned(ours) plain"),
            (&["plain", "learned"], None, "v4", "plain learned(ours)"),
            (&["plain", "learned"], Some("v4"), "v4", "plain learned(v4)"),
            (&["plain"], None, "v4", "plain"),
            (&[], None, "v4", "plain"),
            (&[], Some("ours"), "v4", "plain learned(ours)"),
        ] {
            let record = ControlRecord::Configure { term: 0, configuration: configuration(names, model, built_in) };
            assert_eq!(start(&mut state, record), served, "{names:?} with {model:?}");
        }
    }

    #[test]
    fn a_new_built_in_model_replaces_the_old_one_but_not_a_promoted_one() {
        let settings = |model: &str, written: String| {
            let configuration = Configuration { programs_as_written: written, ..*configuration(&[], None, model) };
            ControlRecord::Configure { term: 0, configuration: Box::new(configuration) }
        };
        let as_file = |model| ModelFile::new(model).digest().to_string();
        let as_built_in = |model| as_file(model) + Configuration::BUILT_IN;
        for (written, is_promoted, served) in [
            (as_built_in("v3"), true, "learned(promoted)"),
            (UNMARKED_BUILT_IN_MODEL.into(), true, "learned(promoted)"),
            (as_built_in("v3"), false, "learned(v4)"),
            (as_file("v3"), true, "learned(v4)"),
        ] {
            let mut state = ControlState::default();
            start(&mut state, settings("v3", written.clone()));
            if is_promoted {
                state.served.programs[0].model = Some(ModelFile::new("promoted"));
            }
            assert_eq!(start(&mut state, settings("v4", as_built_in("v4"))), served, "{written}");
        }
    }

    #[test]
    fn a_released_log_is_read_by_its_own_rule_and_the_upgrade_keeps_what_that_served() {
        let mut state = ControlState::default();
        for (names, served) in [(&["plain"][..], "plain"), (&[], "learned(v3)")] {
            let configuration = configuration(names, None, "v3");
            assert_eq!(start(&mut state, ControlRecord::ReleasedConfigure { term: 0, configuration }), served);
        }
        let upgrade = ControlRecord::Configure { term: 0, configuration: configuration(&[], None, "v4") };
        assert_eq!(start(&mut state, upgrade), "learned(v3)");
    }
}
