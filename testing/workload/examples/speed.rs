//! How fast one core generates the full-size graph and its stream.

use std::time::Instant;

use tidewater_workload::{CallFields, InvalidWorkload, Model, Share, Traffic, World};

fn main() -> Result<(), InvalidWorkload> {
    let model = Model::new(400_000_000, 1);
    let stream = |model| World::new(model)?.stream(Traffic::new(200_000.0), Share::WHOLE);
    measure("base edges", World::new(model)?.base(Share::WHOLE));
    measure("updates", stream(model)?);
    measure("updates, repeat-heavy", stream(Model { repeats: 0.9, ..model })?);
    measure("updates, sparse", stream(Model { sparse: true, ..model })?);
    let windowed = Model { window: Some(7 * 86_400), ..model };
    measure("calls", stream(windowed)?);
    let with_fields = Model { fields: Some(CallFields { camouflage: None, time_zones: 24 }), ..windowed };
    measure("base calls with fields", World::new(with_fields)?.base_calls(Share::WHOLE));
    measure("calls with fields", stream(with_fields)?);
    Ok(())
}

fn measure<T>(name: &str, items: impl Iterator<Item = T>) {
    let began = Instant::now();
    let count = items.take(5_000_000).map(std::hint::black_box).count();
    println!("{name}: {:.2}M a second", count as f64 / began.elapsed().as_secs_f64() / 1e6);
}
