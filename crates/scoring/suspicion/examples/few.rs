//! Trial.
#![allow(dead_code)]
#[path = "default_model/networks.rs"]
mod networks;
use std::collections::BTreeSet;
use rayon::prelude::*;
use tidewater_suspicion::{Model, Network, Evidence, Labelled};
use tidewater_workload::{CallFields, Records, Share, Survey, World, Society};
use networks::Columns;
const ALL: Columns = Columns { duration: true, kind: true, imei: true, cell: true };
fn main() {
    let args = Vec::from_iter(std::env::args());
    let model: Model = std::fs::read_to_string(&args[1]).unwrap().parse().unwrap();
    let (first, count): (u64, u64) = (args[3].parse().unwrap(), args[4].parse().unwrap());
    let jobs = Vec::from_iter((first..first + count).flat_map(|seed| args[2].split(',').map(move |kind| (seed, kind))));
    jobs.into_iter().par_bridge().for_each(|(seed, kind)| {
        let size = [10_000, 30_000, 20_000][seed as usize % 3] * args[5].parse::<u32>().unwrap();
        let varied = kind.starts_with("varied");
        let (network, fraud): (Network, BTreeSet<u64>) = match kind {
            "world+f" | "varied+f" => {
                let fields = Some(CallFields { camouflage: None, time_zones: 1 });
                let world = World::new(tidewater_workload::Model { window: Some(7 * 86400), varied, fields, ..tidewater_workload::Model::new(size, seed) }).unwrap();
                (networks::network(&Vec::from_iter(world.base_calls(Share::WHOLE)), &world.flags(Share::WHOLE), 7, ALL, model.costly()), world.base_roles().into_iter().filter(|it| it.1.trade.is_fraud()).map(|it| it.0).collect())
            }
            "society+f" | "crowd+f" => { let r = Records::new(Survey { is_crowded: kind == "crowd+f", ..Survey::new(size, seed) }).unwrap(); (networks::network(&r.calls, &r.flags, 7, ALL, model.costly()), r.roles.into_iter().filter(|it| it.1.trade.is_fraud()).map(|it| it.0).collect()) }
            "world" | "varied" => { let world = World::new(tidewater_workload::Model { varied, ..tidewater_workload::Model::new(size, seed) }).unwrap(); let n = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]); let g = n.ids().iter().copied().filter(|&id| world.ring_of(id).is_some()).collect(); (n, g) }
            _ => { let Society { edges, flags, rings, .. } = Society::new(size, seed, None).unwrap(); (Network::new(edges, &flags, &[]), rings.into_iter().flatten().collect()) }
        };
        let evidence = Evidence::from(network);
        let flags = evidence.counts()[1];
        if flags == 0 { return; }
        let lesson = evidence.learn(&model, &model, None, &|| {}).unwrap();
        let truth = Labelled::new(evidence, |id| fraud.contains(&id));
        let [a, b] = [&model, &lesson.model].map(|it| truth.quality(it).recall_at_few_false_alarms.unwrap_or(0.0));
        let [s, t, f, l] = lesson.recalls.map(|it| it.mean);
        println!("{kind} {seed} {flags} {:?} {s:.3} {t:.3} {f:.3} {l:.3} {a:.3} {b:.3}", lesson.method);
    });
}
