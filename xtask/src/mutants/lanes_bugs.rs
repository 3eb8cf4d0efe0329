//! The bugs that the simulator must catch in the core of lanes.

use super::planting::Bug;

pub const LANES_BUGS: &[Bug] = &[
    Bug {
        name: "On lanes, homes are not told where a vertex has moved",
        caught_in: "calm on lanes",
        file: "crates/engine/compute/src/lanes/mod.rs",
        find: "ownership_changes(&migration.arrived)",
        replace: "ownership_changes(&[])",
    },
    Bug {
        name: "On lanes, a message is read by no lane or by two",
        caught_in: "calm on lanes",
        file: "crates/base/host/src/lanes.rs",
        find: "length * lane / self.count..length * (lane + 1) / self.count",
        replace: "length / self.count * lane..length / self.count * (lane + 1)",
    },
];
