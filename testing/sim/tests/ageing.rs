//! A simulated year leaves nothing larger than it was. Memory is counted by this binary's allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidewater_sim::{Ageing, is_in_node};

#[global_allocator]
static ALLOCATOR: NodeCounter = NodeCounter;

thread_local! {
    /// A simulation keeps to one thread.
    static NODE_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Counts what the simulated nodes hold, and not the simulator's own records, which do grow. A byte after each block
/// says whose it is.
struct NodeCounter;

fn with_mark(layout: Layout) -> Layout {
    layout.extend(Layout::new::<bool>()).expect("no block is that large").0
}

// SAFETY: every block is the system's, with the caller's alignment and one more byte, which the caller never touches.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for NodeCounter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty.
        let (block, is_counted) = (unsafe { System.alloc(with_mark(layout)) }, is_in_node());
        if !block.is_null() {
            // SAFETY: this is the block's last byte.
            unsafe { block.add(layout.size()).write(is_counted.into()) };
            NODE_BYTES.set(NODE_BYTES.get().wrapping_add(u64::from(is_counted) * layout.size() as u64));
        }
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` made this block for this layout, and wrote that byte.
        let is_counted = unsafe { block.add(layout.size()).read() };
        NODE_BYTES.set(NODE_BYTES.get().wrapping_sub(u64::from(is_counted) * layout.size() as u64));
        // SAFETY: likewise.
        unsafe { System.dealloc(block, with_mark(layout)) };
    }
}

const AGEING: Ageing = Ageing { closes_gaps: true, keeps_room: false, node_bytes: || NODE_BYTES.get() };

#[test]
fn after_a_year_memory_is_level_nothing_else_is_larger_and_results_equal_the_reference() {
    ages_well(Ageing { keeps_room: true, ..AGEING });
}

/// Lanes keep their tables of slots and their mail as large as those have ever been.
#[test]
#[should_panic = "and back only to"]
fn open_bug_on_lanes_memory_stays_at_its_high_water_mark() {
    ages_well(AGEING);
}

/// It prints each month's sizes, among the nodes' lines.
fn ages_well(ageing: Ageing) {
    let report = ageing.run(0, true);
    assert_eq!(report.violation, None);
    assert!(report.coverage["epochs"] > 20 && report.coverage["edges checked"] > 10_000, "{:?}", report.coverage);
}

#[test]
fn sources_that_never_close_their_gaps_are_seen_to_grow() {
    let violation = Ageing { closes_gaps: false, ..AGEING }.run(0, false).violation.unwrap();
    assert!(violation.detail.starts_with("the gaps in ids grew"), "{violation}");
}
