//! Who calls whom inside a group.

use crate::rng::Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    /// Any two members may.
    Mesh,
    /// Each member calls a few others, however many there are.
    Sparse,
    /// Most members call a few, which call none of their own side.
    TwoSided,
    /// Each of several layers calls the next.
    Layers,
    /// A few leaders are in touch with each other and with the rest.
    Star,
    /// A dense core, and others who each call a few of its members.
    Core,
    /// Small dense cells, whose leaders are in touch.
    Cells,
    /// Each member is in touch with the one who recruited them.
    Tree,
    /// Each member calls the next few, in a circle.
    Chain,
    /// Nobody.
    Apart,
}

impl Shape {
    /// The pairs that are in touch among members `0..size`, the later member first. Leaders are the earliest.
    pub fn pairs(self, size: usize, density: f64, rng: &mut Rng) -> Vec<(usize, usize)> {
        // However large a group is, its members have time for only so many contacts in it.
        let density = density.min(rng.log_between(25.0, 200.0) / size as f64);
        let few = (size as f64 * rng.between(0.12, 0.5)).ceil() as usize;
        let leaders = 1 + rng.below(1 + size as u32 / 10) as usize;
        let (reach, cell, layers) = (1 + rng.below(4) as usize, 3 + rng.below(6) as usize, 3 + rng.below(2) as usize);
        let (contacts, stray) = (rng.between(2.5, 8.0), rng.between(-0.7, 0.7) / size as f64);
        let chance = |later: usize, earlier: usize| match self {
            Self::Mesh => density,
            Self::Sparse => contacts / size as f64,
            Self::TwoSided if earlier < few && later >= few => density.max(0.3) * 1.2,
            Self::Layers if later * layers / size == earlier * layers / size + 1 => density.max(0.3) * 1.2,
            Self::Star if later < leaders || earlier == later % leaders => 1.0,
            Self::Star if earlier < leaders => density,
            Self::Core if later < few.max(3) => density.max(0.5) * 1.3,
            Self::Core if earlier < few.max(3) => contacts / 2.0 / few.max(3) as f64,
            Self::Cells if later / cell == earlier / cell => density.max(0.5) * 1.5,
            Self::Cells if later.is_multiple_of(cell) && earlier.is_multiple_of(cell) => density.max(0.4),
            Self::Tree if earlier == (later - 1) / cell => 1.0,
            Self::Tree if earlier > 0 && (later - 1) / cell == (earlier - 1) / cell => density / 2.0,
            Self::Chain if (later - earlier).min(size + earlier - later) <= reach => 1.0,
            Self::Apart => 0.0,
            _ => stray,
        };
        let all = (0..size).flat_map(|later| (0..later).map(move |earlier| (later, earlier)));
        all.filter(|&(later, earlier)| rng.chance(chance(later, earlier))).collect()
    }
}
