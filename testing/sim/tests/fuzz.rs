//! Garbled frames, calls and checkpoints get an error, never a panic or a huge allocation.

use std::alloc::System;

use cap::Cap;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidewater_sim::{Channel, Fuzz, Mutation};

/// An allocation beyond this fails, and takes the tests down with it.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 1 << 30);

fn fuzz(channel: Channel, spared_max: usize) -> impl Strategy<Value = Fuzz> {
    let huge_number = (3..9_usize).prop_map(|length| [vec![0xff; length], vec![0x7f]].concat());
    let edit = prop_oneof![
        4 => (Just(1), prop::collection::vec(0..8_u8, 1)),
        4 => (Just(1), prop::collection::vec(any::<u8>(), 1)),
        2 => (Just(1), huge_number),
        1 => (0..16_usize, prop::collection::vec(any::<u8>(), 0..16)),
        1 => (Just(usize::MAX), Just(Vec::new())),
    ];
    let garble = (0..spared_max, any::<usize>(), edit).prop_map(|(spared, offset, (removed, inserted))| Mutation {
        spared,
        offset,
        removed,
        inserted,
    });
    (prop::collection::vec_deque(garble, 0..40), prop::bool::weighted(0.9))
        .prop_map(move |(mutations, is_resealed)| Fuzz { channel, mutations, is_resealed })
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 200, rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]

    #[test]
    fn frames(seed: u64, fuzz in fuzz(Channel::Frames, 2000)) {
        prop_assert_eq!(fuzz.run(seed).violation, None);
    }

    #[test]
    fn requests(seed: u64, fuzz in fuzz(Channel::Requests, 100)) {
        prop_assert_eq!(fuzz.run(seed).violation, None);
    }

    #[test]
    fn responses(seed: u64, fuzz in fuzz(Channel::Responses, 100)) {
        prop_assert_eq!(fuzz.run(seed).violation, None);
    }

    #[test]
    fn checkpoints(seed: u64, fuzz in fuzz(Channel::Checkpoints, 150)) {
        prop_assert_eq!(fuzz.run(seed).violation, None);
    }
}
