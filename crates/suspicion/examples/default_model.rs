//! Makes the built-in model from seeds:
//!
//! ```sh
//! cargo run --release -p tidewater-suspicion --example default_model -- crates/suspicion/default-model.json
//! ```
//!
//! Any further arguments are the numbers of trees in each round, for trying other sizes.

use std::error::Error;

use rayon::prelude::*;
use tidewater_suspicion::{Labelled, Network, Size, train};
use tidewater_workload::{Model, Share, World};

/// Many small networks, since each has only a few styles of fraud.
const SEEDS: std::ops::Range<u64> = 1_000..1_800;
/// One network in so many has the usual habits and rings, which are small.
const USUAL_ONE_IN: u64 = 8;
const SUBSCRIBERS: u32 = 10_000;
const TREES: [usize; 4] = [32, 32, 32, 32];

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("name the file to write")?;
    let trees: Vec<usize> = arguments.map(|count| count.parse()).collect::<Result<_, _>>()?;
    let trees = if trees.is_empty() { &TREES[..] } else { &trees };

    let labelled = |seed| {
        let world = World::new(Model { varied: seed % USUAL_ONE_IN != 0, ..Model::new(SUBSCRIBERS, seed) })
            .expect("the size is allowed");
        let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
        Labelled::new(network, |id| world.ring_of(id).is_some())
    };
    let networks: Vec<_> = SEEDS.into_par_iter().map(labelled).collect();
    let model = train(&networks, Size { trees, base: None, holds_out: false }, || eprint!("."))?;
    std::fs::write(&path, model.encode())?;
    eprintln!("\nWrote the model {} to {path}.", model.digest());
    Ok(())
}
