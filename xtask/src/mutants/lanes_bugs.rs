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
    Bug {
        name: "On lanes, an export ends where its first excerpt does",
        caught_in: "calm on lanes",
        file: "crates/engine/compute/src/publish/pins/questions.rs",
        find: "self.graph.horizon().map(|slot| Cursor(slot, 0))",
        replace: "None",
    },
    Bug {
        name: "On lanes, ties are not copied before they change under a pin or a base",
        caught_in: "calm on lanes",
        file: "crates/engine/lanes/src/lane/copies.rs",
        find: "slot >= self.copies.needs.ties_from",
        replace: "slot == Slot::MAX",
    },
    Bug {
        name: "On lanes, activities are not copied before they change under a pin or a base",
        caught_in: "calm-fields on lanes",
        file: "crates/engine/lanes/src/lane/copies.rs",
        find: "slot >= self.copies.needs.stored_from",
        replace: "slot == Slot::MAX",
    },
    Bug {
        name: "On lanes, a vertex that has left is still there after its delta is replayed",
        caught_in: "storm-scored-fields on lanes",
        file: "crates/engine/lanes/src/checkpoint/loader.rs",
        find: "!= rank => return lane.make_mirror(slot),",
        replace: "!= rank => return,",
    },
];
