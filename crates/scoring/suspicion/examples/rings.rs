//! Trial.
#![allow(dead_code)]
#[path = "default_model/networks.rs"]
mod networks;
use std::collections::BTreeMap;
use rayon::prelude::*;
use tidewater_suspicion::{Model, Network};
use tidewater_workload::{CallFields, Records, Share, Survey, World, Society};
use networks::Columns;
const ALL: Columns = Columns { duration: true, kind: true, imei: true, cell: true };
fn groups(labels: impl Iterator<Item = (usize, Option<u64>)>) -> Vec<Vec<usize>> {
    let mut by = BTreeMap::<u64, Vec<usize>>::new();
    labels.for_each(|(s, l)| if let Some(l) = l { by.entry(l).or_default().push(s) });
    by.into_values().collect()
}
fn main() {
    let model: Model = std::env::args().nth(1).map_or(Model::built_in(), |p| std::fs::read_to_string(p).unwrap().parse().unwrap());
    for kind in ["world+f", "society+f", "world", "society"] {
        let nets: Vec<(Network, BTreeMap<u64, u64>)> = (1..=24).into_par_iter().map(|seed| match kind {
            "world+f" => {
                let fields = Some(CallFields { camouflage: None, time_zones: 1 });
                let world = World::new(tidewater_workload::Model { window: Some(7 * 86400), fields, ..tidewater_workload::Model::new(20_000, seed) }).unwrap();
                (networks::network(&Vec::from_iter(world.base_calls(Share::WHOLE)), &world.flags(Share::WHOLE), 7, ALL, model.costly()), world.base_roles().into_iter().map(|(id, r)| (id, r.group)).collect())
            }
            "society+f" => { let r = Records::new(Survey::new(6_000, seed)).unwrap(); (networks::network(&r.calls, &r.flags, 7, ALL, model.costly()), r.roles.into_iter().map(|(id, r)| (id, r.group)).collect()) }
            "world" => { let world = World::new(tidewater_workload::Model::new(20_000, seed)).unwrap(); let n = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]); let g = n.ids().iter().filter_map(|&id| Some((id, world.ring_of(id)? as u64))).collect(); (n, g) }
            _ => { let Society { edges, flags, rings, .. } = Society::new(6_000, seed, None).unwrap(); (Network::new(edges, &flags, &[]), rings.iter().zip(0..).flat_map(|(r, n)| r.iter().map(move |&id| (id, n))).collect()) }
        }).collect();
        for mode in [0, 1, 2, 5] {
            let (mut count, mut members, mut pure, mut tried, mut gone, mut fell) = (0, 0, 0, 0, 0, 0);
            for (network, truth) in &nets {
                let (labels, levels) = network.trial_rings(&model, None, mode);
                let rings = Vec::from_iter(groups(labels.iter().copied().enumerate()).into_iter().filter(|it| it.len() >= 3));
                count += rings.len();
                for ring in &rings {
                    members += ring.len();
                    pure += groups(ring.iter().map(|&s| (s, truth.get(&network.ids()[s]).copied()))).iter().map(Vec::len).max().unwrap_or(0);
                }
                let cases = Vec::from_iter(rings.iter().flat_map(|ring| ring.iter().take(3).map(move |&s| (ring, s))));
                let outcomes: Vec<_> = cases.par_iter().map(|&(ring, s)| {
                    let (after, levels_after) = network.trial_rings(&model, Some(s), mode);
                    let is_gone = groups(ring.iter().map(|&m| (m, after[m]))).iter().all(|it| it.len() < 3);
                    if is_gone && (mode == 0 || mode == 5) { println!("  flag {s}: {:?}", Vec::from_iter(ring.iter().map(|&m| format!("{m}:{}>{}", levels.iter().map(|l| format!("{:x}", l[m])).collect::<String>(), levels_after.iter().map(|l| format!("{:x}", l[m])).collect::<String>())))); }
                    (is_gone, is_gone && ring.iter().filter(|&&m| after[m].is_some()).count() < 3)
                }).collect();
                tried += outcomes.len(); gone += outcomes.iter().filter(|it| it.0).count(); fell += outcomes.iter().filter(|it| it.1).count();
            }
            println!("{kind} mode {mode}: {count} rings, {members} members, {pure} pure; {gone} of {tried} dissolve, {fell} as members fell");
        }
    }
}
