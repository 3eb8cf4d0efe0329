//! Trial.
use tidewater_model::hash::mix_all;
use tidewater_model::*;
use tidewater_suspicion::*;
const CALLER: u64 = 447_400_000_000;
const NOW: Time = 1_800_000_000;
fn score(model: &Model, calls: Vec<Edge>, fields: GivenFields, flags: &[u64], at: usize) -> u16 {
    let mut activities = ActivitiesBuilder::new(Window::new(7 * 86_400), NOW);
    calls.iter().for_each(|&call| activities.add(Input::Call(call, GivenFields { imei: fields.imei.map(|_| call.src), ..fields }.resolve())));
    let activities = activities.finish();
    Network::new(calls, flags, &[]).with_activities(model.costly(), |id| activities.get(id)).scores(model)[at]
}
fn main() {
  for path in std::env::args().skip(1) {
    let model: &Model = &std::fs::read_to_string(&path).unwrap().parse().unwrap();
    println!("{path}");
    let lasting = |seconds| GivenFields { duration: Some(seconds), ..GivenFields::default() };
    let text = GivenFields { kind: Some(CallKind::Sms), ..GivenFields::default() };
    for (name, fields) in [("text", text), ("0", lasting(0)), ("5", lasting(5)), ("60", lasting(60)), ("900", lasting(900)), ("0+", GivenFields { imei: Some(1), cell: Some(4), ..lasting(0) }), ("60+", GivenFields { imei: Some(1), cell: Some(4), ..lasting(60) })] {
        let (mut days_min, mut days_fall, mut burst_min, mut burst_fall, mut back) = (1000, 0, 1000, 0, 0);
        let fall = |s: &[u16]| (0..s.len()).map(|i| s[..=i].iter().max().unwrap() - s[i]).max().unwrap();
        for (victims, new) in [16u64, 24, 40, 150, 600].into_iter().flat_map(|it| [(it, 0), (it, it / 2)]) {
            let of_day = |day: u64| (1 + day * new..=victims + day * new).map(move |nth| Edge { src: CALLER, dst: CALLER + nth, weight: 1, time: NOW - ((5 - day) * 86_400 + mix_all([victims, day, nth]) % 86_400) as Time });
            let s = [1, 2, 3, 4, 5, 6].map(|days| score(model, (0..days).flat_map(of_day).collect(), fields, &[], 0));
            days_min = days_min.min(*s.iter().min().unwrap()); days_fall = days_fall.max(fall(&s));
        }
        for victims in [16u64, 24, 40, 64, 65, 128, 255, 256, 1_024, 1_025, 3_000] {
            let call = |src, dst| Edge { src, dst, weight: 1, time: NOW };
            let all = |b: u64| [1, 2, 3, 4, 8, 20, 130].map(|rings| { let mut c = Vec::from_iter((1..=victims).map(|n| call(CALLER, CALLER + n))).repeat(rings); c.extend((1..=victims / b).map(|n| call(CALLER + n, CALLER))); score(model, c, fields, &[], 0) });
            let s = all(u64::MAX);
            burst_min = burst_min.min(*s.iter().min().unwrap()); burst_fall = burst_fall.max(fall(&s));
            back += usize::from(!all(20).map(|it| it >= 500).is_sorted());
        }
        let mut falls = Vec::new();
        if name == "60+" { for (size, others) in [6u64, 12, 24, 40].into_iter().flat_map(|size| [0, 20, 100, 300].map(|it| (size, it))) {
            for (weight, flagged) in [(9, &[][..]), (3, &[]), (1, &[CALLER + 1, CALLER + 2]), (9, &[CALLER + 1, CALLER + 2])] {
                let [a, b] = [255, 256].map(|contacts| {
                    let call = |src: u64, dst: u64| Edge { src: CALLER + src, dst: CALLER + dst, weight: 1, time: NOW - (mix_all([src, dst]) % 400_000) as Time };
                    let mut c = Vec::from_iter((0..size).flat_map(|src| (0..src).map(move |dst| call(src, dst)))).repeat(weight);
                    c.extend((0..size).flat_map(|src| (0..if src == size / 2 { contacts + 1 - size } else { others }).map(move |n| call(src, (src + 1) * 1000 + n))));
                    score(model, c, fields, flagged, size as usize / 2)
                });
                falls.extend((b < a).then(|| a - b));
            } } }
        println!("  {name:5} days min {days_min} fall {days_fall}; burst min {burst_min} fall {burst_fall}; lapses {back} {} {:?}", falls.len(), falls.iter().max());
    }
  }
}
