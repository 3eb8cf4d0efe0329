//! Makes the built-in model from seeds, in about ten minutes of processor time and 5 GB:
//!
//! ```sh
//! cargo run --release -p tidewater-suspicion --example default_model -- crates/suspicion/default-model.json
//! ```
//!
//! Any further arguments are the numbers of trees in each round, for trying other sizes.

use std::collections::BTreeSet;
use std::error::Error;
use std::ops::Range;

use rayon::prelude::*;
use tidewater_suspicion::{Labelled, Network, train_anew};
use tidewater_workload::{Model, Share, Society, World};

/// Many small networks, since each has only a few kinds of honest people and of fraud.
const SOCIETIES: Range<u64> = 1_000..3_000;
const WORLDS: Range<u64> = 1_000..1_400;
/// One world in so many has the usual habits and rings.
const USUAL_ONE_IN: u64 = 4;
const SUBSCRIBERS: u32 = 10_000;
const TREES: [usize; 5] = [64, 96, 64, 64, 48];

fn society(seed: u64) -> Labelled {
    let Society { edges, flags, rings, .. } = Society::new(SUBSCRIBERS, seed, None).expect("the size is allowed");
    let fraud = BTreeSet::from_iter(rings.into_iter().flatten());
    Labelled::new(Network::new(edges, &flags, &[]), |id| fraud.contains(&id))
}

fn world(seed: u64) -> Labelled {
    let model = Model { varied: !seed.is_multiple_of(USUAL_ONE_IN), ..Model::new(SUBSCRIBERS, seed) };
    let world = World::new(model).expect("the size is allowed");
    let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
    Labelled::new(network, |id| world.ring_of(id).is_some())
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("name the file to write")?;
    let trees: Vec<usize> = arguments.map(|count| count.parse()).collect::<Result<_, _>>()?;
    let trees = if trees.is_empty() { &TREES[..] } else { &trees };

    // A few networks at a time, since each takes far more memory while it is being made.
    let mut networks = Vec::new();
    for (seeds, make) in [(SOCIETIES, society as fn(u64) -> Labelled), (WORLDS, world)] {
        Vec::from_iter(seeds).chunks(64).for_each(|seeds| networks.par_extend(seeds.par_iter().copied().map(make)));
    }
    let model = train_anew(&networks, trees, &|| eprint!("."))?;
    std::fs::write(&path, model.encode())?;
    eprintln!("\nWrote the model {} to {path}.", model.digest());
    Ok(())
}
