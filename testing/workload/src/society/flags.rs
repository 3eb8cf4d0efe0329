//! Which numbers a society's analysts have flagged, rightly and wrongly.

use super::groups::Group;
use super::people::{People, Person};
use crate::rng::Rng;

/// Some may come twice.
pub(super) fn choose(rings: &[Group], look_alikes: &[Group], people: &People, mut rng: Rng) -> Vec<Person> {
    let (known, share, favours_busy) = (rng.between(0.45, 0.95), rng.log_between(0.05, 0.3), rng.chance(0.2));
    let mut flags = Vec::new();
    for Group { members, .. } in rings {
        if rng.chance(known) {
            let wanted = share * rng.between(0.5, 1.5) * members.len() as f64;
            let notoriety = |member| if favours_busy { people.contacts(member).len() as f64 } else { 1.0 };
            let mut order = Vec::from_iter(members.iter().map(|&it| (rng.exponential(1.0) / notoriety(it), it)));
            order.sort_by(|a, b| a.0.total_cmp(&b.0));
            flags.extend(order.iter().take(rng.round(wanted).max(1) as usize).map(|&(_, member)| member));
        }
    }

    let mistakes = rng.log_between(0.1, 3.0) * flags.len() as f64;
    let (popular, victims, relatives) = (rng.between(-0.4, 0.5), rng.between(-0.3, 0.3), rng.between(-0.2, 0.3));
    for _ in 0..rng.round(mistakes) {
        let ring = &rings[rng.below(rings.len() as u32) as usize];
        let wronged = match people.contacts(rng.pick(&ring.members)) {
            contacts @ [_, ..] if rng.chance(victims) => rng.pick(contacts),
            _ if rng.chance(popular) => people.popular(&mut rng),
            _ => rng.below(people.residents),
        };
        flags.push(wronged);
        if !people.contacts(wronged).is_empty() && rng.chance(relatives) {
            flags.push(rng.pick(people.contacts(wronged)));
        }
    }
    for Group { style, members } in look_alikes {
        if rng.chance(style.mistake_chance) {
            let count = if rng.chance(0.1) { 2 } else { 1 };
            flags.extend((0..count).map(|_| rng.pick(members)));
        }
    }
    flags
}
