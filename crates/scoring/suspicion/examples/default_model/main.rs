//! Makes the built-in model from seeds, in about forty minutes of processor time and 8 GB:
//!
//! ```sh
//! cargo run --release -p tidewater-suspicion --example default_model -- crates/scoring/suspicion/default-model.json
//! ```
//!
//! With `--fields-only` after the file, it keeps the present model's trees for calls without fields.

mod networks;

use std::error::Error;
use std::ops::Range;

use rayon::prelude::*;
use tidewater_suspicion::{Labelled, Model, train_anew, train_for_fields};

/// Many small networks, since each has only a few kinds of honest people and of fraud.
const SOCIETIES: Range<u64> = 1_000..3_000;
const WORLDS: Range<u64> = 1_000..1_400;
/// Of these, only the ones with the usual habits and rings are made.
const MORE_WORLDS: Range<u64> = 1_400..2_000;
/// Of these, every other seed is taken. With half of all crowded, the model found less where there are no services.
const CROWDED_SOCIETIES: Range<u64> = 1_001..3_001;
const SOCIETIES_WITH_FIELDS: Range<u64> = 1_000..5_400;
const WORLDS_WITH_FIELDS: Range<u64> = 1_000..1_400;
/// Everyone is scored in the first round, and few are in the later ones.
const TREES: [usize; 5] = [64, 96, 96, 96, 96];
const TREES_FOR_FIELDS: [usize; 5] = [96, 64, 32, 32, 160];
/// Satellite networks, international services, and countries whose high termination fees attract fraud.
const COSTLY: &str = "870+881+882+883+979+53+216+222+224+231+232+235+236+239+243+247+252+257+261+269+290+370+371+373+\
                      500+509+670+674+675+677+678+682+683+685+686+688+690+960";

/// A few at a time, since each takes far more memory while it is being made.
fn make(seeds: impl Iterator<Item = u64>, network: impl Fn(u64) -> Labelled + Sync) -> Vec<Labelled> {
    let mut networks = Vec::new();
    Vec::from_iter(seeds).chunks(64).for_each(|seeds| networks.par_extend(seeds.par_iter().copied().map(&network)));
    networks
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("name the file to write")?;
    let progress = &|| eprint!(".");

    let model = if std::env::args().any(|it| it == "--fields-only") {
        Model::built_in()
    } else {
        let mut plain = make(SOCIETIES, networks::society);
        plain.extend(make(WORLDS.chain(MORE_WORLDS.filter(|&seed| networks::is_usual(seed))), networks::world));
        train_anew(&plain, &TREES, progress)?.with_costly(COSTLY.parse()?)
    };

    let seeds = CROWDED_SOCIETIES.step_by(2).chain(SOCIETIES_WITH_FIELDS.step_by(2));
    let mut with_fields = make(seeds, |seed| networks::society_with_fields(seed, seed % 2 == 1, model.costly()));
    with_fields.extend(make(WORLDS_WITH_FIELDS, |seed| networks::world_with_fields(seed, model.costly())));
    let model = train_for_fields(&model, &with_fields, &TREES_FOR_FIELDS, progress)?;
    std::fs::write(&path, model.encode())?;
    eprintln!("\nWrote the model {} to {path}.", model.digest());
    Ok(())
}
