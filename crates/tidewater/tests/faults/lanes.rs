//! Workers that compute on several threads are lost under load.

use tidewater_harness::Node;

use crate::fixture::{ALWAYS_CHECKPOINTING, Fixture, SUSPICION, WHOLE_RECOVERIES, WINDOW};
use crate::resizing::await_status;

#[test]
fn workers_recover_from_losses_and_from_checkpoints_of_other_numbers_of_lanes() {
    let options =
        |own: [&'static str; 2]| [&own[..], &[SUSPICION, WINDOW, ALWAYS_CHECKPOINTING, WHOLE_RECOVERIES]].concat();
    let mut fixture = Fixture::start(&options(["--workers=3", "--threads=3"]));
    for (position, is_killed) in [(2, true), (0, true), (1, false)] {
        let lost = fixture.node(&fixture.await_workers(3)[position]);
        let epoch = await_status(&fixture, "a status", |_| true)["epoch"].as_u64();
        if is_killed {
            fixture.end(&lost.name, Node::kill);
        } else {
            lost.freeze();
        }
        fixture.carry_on(&format!("losing {}", lost.name));
        await_status(&fixture, "a new epoch", |status| status["epoch"].as_u64() > epoch);
        if !is_killed {
            lost.thaw();
        }
    }
    for own in [["--workers=3", "--threads=1"], ["--workers=2", "--threads=5"]] {
        fixture.crash(&options(own));
        fixture.carry_on(&format!("a crash onto {own:?}"));
    }
    fixture.order(&["verify"]);
    fixture.assert_promises_held();
}
