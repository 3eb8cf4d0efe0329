//! Trial.
#![allow(dead_code)]
#[path = "default_model/networks.rs"]
mod networks;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;
use rayon::prelude::*;
use tidewater_model::*;
use tidewater_suspicion::{Labelled, Model, Network, train_trial};
use tidewater_workload::{Call, CallFields, Camouflage, Records, Share, Survey, Trade, World};
use networks::Columns;
const ALL: Columns = Columns { duration: true, kind: true, imei: true, cell: true };
/// 0 ignored, 1 honest caller, 2 fraud, 3 ring
struct Judge { network: Network, kinds: Vec<u8> }
fn judge(calls: &[Call], flags: &[u64], kind: impl Fn(u64) -> u8) -> Judge {
    let network = networks::network(calls, flags, 7, ALL, Model::built_in().costly());
    let callers: std::collections::HashSet<u64> = calls.iter().map(|it| it.src).collect();
    let flags = BTreeSet::from_iter(flags);
    let kinds = network.ids().iter().map(|id| match kind(*id) { _ if flags.contains(id) => 0, 1 => u8::from(callers.contains(id)), k => k }).collect();
    Judge { network, kinds }
}
fn read(dir: &str) -> (Vec<Call>, Vec<u64>, BTreeSet<u64>) {
    let text = |name| std::fs::read_to_string(format!("{dir}/{name}.csv")).unwrap();
    let calls = text("calls").lines().skip(1).map(|line| {
        let c = Vec::from_iter(line.split(','));
        let fields = GivenFields { duration: c[3].parse().ok(), kind: CallKind::named(c[4].as_bytes()), answered: None, imei: c[5].parse().ok(), cell: c[6].parse().ok() }.resolve().unwrap();
        Call { src: c[0].parse().unwrap(), dst: c[1].parse().unwrap(), time: c[2].parse().unwrap(), fields, is_in_role: false }
    }).collect();
    let ids = |name| Vec::from_iter(text(name).lines().skip(1).map(|it| it.parse::<u64>().unwrap()));
    (calls, ids("flags"), ids("outcomes").into_iter().collect())
}
fn main() {
    let built_in = Model::built_in();
    let mut judges: Vec<(String, Vec<Judge>)> = Vec::new();
    let first: u64 = std::env::var("SEED").map_or(0, |it| it.parse().unwrap());
    for (name, seed, crowded) in [("pyC", 701, 1), ("py", 711, 0)] {
        for careful in 0..2 {
            judges.push((format!("{name}{careful}"), (seed..seed + 3).into_par_iter().map(|seed| {
                let (calls, flags, fraud) = read(&format!("/dev/shm/score/py-{}-{careful}-{crowded}", seed + first));
                judge(&calls, &flags, |id| 1 + u8::from(fraud.contains(&id)))
            }).collect()));
        }
    }
    let kind = |role: Option<&tidewater_workload::Role>| match role.map(|it| it.trade) { Some(Trade::Ring) => 3, Some(it) if it.is_fraud() => 2, _ => 1 };
    for (name, camouflage, is_crowded, has_rings) in [("bold", Some(Camouflage::None), false, false), ("care", Some(Camouflage::Careful), false, false), ("crowd", None, true, false), ("rings", None, false, true)] {
        judges.push((name.into(), (100 + first..120 + first).into_par_iter().map(|seed| {
            let r = Records::new(Survey { camouflage, is_crowded, has_rings, ..Survey::new(20_000, seed) }).unwrap();
            judge(&r.calls, &r.flags, |id| kind(r.roles.get(&id)))
        }).collect()));
    }
    judges.push(("world".into(), (100 + first..106 + first).into_par_iter().map(|seed| {
        let fields = Some(CallFields { camouflage: None, time_zones: 1 });
        let world = World::new(tidewater_workload::Model { window: Some(7 * 86400), fields, ..tidewater_workload::Model::new(30_000, seed) }).unwrap();
        let roles = world.base_roles();
        judge(&Vec::from_iter(world.base_calls(Share::WHOLE)), &world.flags(Share::WHOLE), |id| kind(roles.get(&id)))
    }).collect()));
    let report = |name: &str, model: &Model| {
        let mut line = format!("{name:10}");
        for (name, judges) in &judges {
            let each: Vec<[f64; 6]> = judges.par_iter().map(|it| {
                let scores = it.network.scores(model);
                let of = |k| Vec::from_iter(scores.iter().zip(&it.kinds).filter(|it| *it.1 == k).map(|it| *it.0));
                let mut honest = of(1);
                honest.sort_unstable();
                let cut = honest[honest.len() - 1 - honest.len() / 1000];
                let above = |v: &[u16], cut: u16| v.iter().filter(|&&s| s > cut).count() as f64;
                [above(&of(2), cut), of(2).len() as f64, above(&of(3), cut), of(3).len() as f64, above(&of(2), 499) + above(&of(3), 499), above(&honest, 499)]
            }).collect();
            let s: [f64; 6] = std::array::from_fn(|i| each.iter().map(|it| it[i]).sum());
            line += &format!(" | {name} {:.3}", s[0] / s[1]);
            if s[3] > 0.0 { line += &format!("/{:.3}", s[2] / s[3]); }
            line += &format!(" r{:.2} p{:.2}", s[4] / (s[1] + s[3]), s[4] / (s[4] + s[5]));
        }
        println!("{line}");
    };
    report("shipped", &built_in);
    let mut sets: BTreeMap<&str, Vec<Labelled>> = BTreeMap::new();
    for line in std::io::stdin().lines() {
        let (line, start) = (line.unwrap(), Instant::now());
        let knobs = BTreeMap::from_iter(line.split_whitespace().filter_map(|it| it.split_once('=')).map(|(a, b)| (a.to_owned(), b.to_owned())));
        if let Some(path) = knobs.get("judge") { report(path, &std::fs::read_to_string(path).unwrap().parse().unwrap()); continue; }
        let count = |name: &str| knobs.get(name).map_or(0, |it| it.parse::<usize>().unwrap());
        for name in ["plain", "crowded", "worlds", "py"] {
            let set = sets.entry(name).or_default();
            let costly = built_in.costly();
            set.par_extend((set.len() as u64..count(name) as u64).into_par_iter().map(|n| match name {
                "plain" => networks::society_with_fields(1000 + 2 * n, false, costly),
                "crowded" => networks::society_with_fields(1001 + 2 * n, true, costly),
                "worlds" => networks::world_with_fields(1000 + n, costly),
                _ => { let (calls, flags, fraud) = read(&format!("/dev/shm/score/train/{n}")); Labelled::new(networks::network(&calls, &flags, 7, ALL, costly), |id| fraud.contains(&id)) }
            }));
        }
        let made = start.elapsed();
        let used = Vec::from_iter(sets.iter().flat_map(|(name, set)| &set[..count(name)]));
        let model = train_trial(&built_in, &used, &knobs);
        println!("# {line}: made {made:.0?}, all {:.0?}", start.elapsed());
        std::fs::write(format!("/dev/shm/score/{}.json", knobs["name"]), model.encode()).unwrap();
        report(&knobs["name"], &model);
    }
}
