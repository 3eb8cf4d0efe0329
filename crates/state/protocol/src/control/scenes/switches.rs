//! Programs that fail, and operators who switch them.

use super::*;

impl Scene {
    fn fail(&mut self, replica: usize, program: &str) {
        self.log(ControlRecord::Failed { epoch: self.epoch(replica), failure: failure(program) });
    }

    fn switch(&mut self, program: &str, is_on: bool) {
        self.log(ControlRecord::Switch { revision: self.state.served.revision + 1, program: program.into(), is_on });
    }

    fn is_off(&self) -> bool {
        self.state.served.programs[0].is_off
    }

    /// Two replicas that are in step again after the served program has failed.
    fn after_failure() -> Self {
        let mut scene = Self::new(2);
        scene.fail(0, "old");
        assert!(scene.claim(0, false) && scene.claim(1, false));
        scene.meet("bb");
        scene
    }
}

#[test]
fn one_replicas_failure_binds_all_and_digests_from_before_it_are_not_compared() {
    let mut scene = Scene::new(2);
    scene.meet("?a");
    let late = scene.next_epoch(1, false);
    scene.fail(0, "old");
    assert_eq!((scene.summary(), scene.is_off()), ("ee".into(), true));
    assert_eq!(scene.state.served.boundary, scene.state.declared.superstep);
    assert!(!scene.propose(late), "it would run the program");
    assert!(scene.claim(0, false) && scene.claim(1, false));
    scene.arrive(0, 'b');
    scene.meet("bb");
    assert_eq!((scene.summary(), Vec::from_iter(scene.state.switched_off())), ("ii".into(), vec![failure("old")]));
}

#[test]
fn a_program_stays_off_until_it_is_given_other_parameters() {
    let mut scene = Scene::after_failure();
    scene.configure_as("old, written in another way", "old", 2);
    assert_eq!((scene.is_off(), &scene.state.served.trial), (true, &None));
    scene.configure("old:rounds=2", 2);
    assert!(!scene.state.served.trial.as_ref().unwrap().programs[0].is_off);
}

#[test]
fn a_program_is_switched_on_by_way_of_a_shadow_and_late_records_undo_nothing() {
    let mut scene = Scene::after_failure();
    scene.switch("old", true);
    let order = scene.records.last().unwrap().clone();
    assert!(scene.claim(1, true));
    scene.fail(1, "old");
    scene.log(order);
    assert_eq!((scene.summary(), scene.is_off(), &scene.state.served.trial), ("ie".into(), true, &None));
    let report = scene.records[scene.records.len() - 2].clone();

    assert!(scene.claim(1, false));
    scene.meet("bb");
    scene.switch("old", true);
    assert!(scene.claim(1, true));
    scene.meet("ba");
    scene.log(ControlRecord::Promote { epoch: scene.epoch(1) });
    scene.log(report);
    assert_eq!((scene.summary(), scene.is_off()), ("ei".into(), false));
}

#[test]
fn an_order_to_switch_off_calls_off_one_to_switch_on() {
    let mut scene = Scene::after_failure();
    scene.switch("old", true);
    scene.switch("old", false);
    assert_eq!((scene.summary(), &scene.state.served.trial), ("ii".into(), &None));
}

#[test]
fn a_lone_replica_starts_again_for_each_switch() {
    let mut scene = Scene::new(1);
    for is_on in [false, true] {
        scene.switch("old", is_on);
        assert_eq!((scene.summary(), scene.is_off()), ("e".into(), !is_on));
        assert!(scene.claim(0, false));
    }
}

#[test]
fn a_shadows_failure_leaves_the_served_program_on_even_if_nothing_else_is_at_work() {
    for is_automatic in [false, true] {
        let mut scene = Scene::new(2);
        scene.order(Some(Trial { replica: 1, programs: vec!["old:rounds=2".into()], is_automatic }));
        assert!(scene.claim(1, true));
        scene.fail(1, "old");
        assert_eq!((scene.summary(), scene.is_off()), ("ih".into(), false));
        assert_eq!(scene.state.next_role(0, true).unwrap().settings.programs, ["old".into()]);
    }
}

#[test]
fn a_shadow_in_which_the_served_programs_have_failed_may_not_serve_until_it_has_started_again() {
    for (tried, verdict) in [("old", Err(TrialError::WouldServeFailure)), ("old:rounds=2", Ok(()))] {
        let mut scene = Scene::new(2);
        scene.start_shadow(tried);
        scene.fail(1, "old");
        assert_eq!(scene.state.may_order(None), verdict);
        assert!(scene.claim(1, false));
        assert_eq!(scene.state.may_order(None), Ok(()));
    }
}

#[test]
fn a_program_that_the_settings_add_is_served_as_off_if_it_fails() {
    let mut scene = Scene::new(2);
    scene.order(Some(Trial { replica: 1, programs: vec!["old".into(), "new".into()], is_automatic: true }));
    assert!(scene.claim(1, true));
    scene.fail(1, "new");
    assert!(scene.claim(1, false));
    scene.meet("ab");
    assert_eq!(scene.summary(), "ii");
    scene.log(ControlRecord::Promote { epoch: scene.epoch(1) });
    assert_eq!(Vec::from_iter(scene.state.switched_off()), [failure("new")]);
}

#[test]
fn a_served_programs_failure_neither_ends_a_trial_nor_stops_its_other_version() {
    for (tried, summary, is_off_on_trial) in [("old:rounds=2", "ei", false), ("old", "ee", true)] {
        let mut scene = Scene::new(2);
        scene.start_shadow(tried);
        scene.meet("aa");
        scene.fail(0, "old");
        let role = scene.state.next_role(1, false).unwrap();
        assert_eq!(scene.summary(), summary);
        assert_eq!((role.is_shadow, role.settings.programs[0].is_off), (true, is_off_on_trial));
        assert_eq!(scene.state.would_switch("old", true), Err(SwitchError::TrialUnderWay));
    }
}
