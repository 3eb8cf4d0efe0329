//! The handsets or the cells that a caller has used.

use super::{Activity, varint};
use crate::{Fields, Time, Window};

const TICK_BITS: u32 = Window::TICKS.ilog2();
/// The bits of a link's first byte that are left for its value.
const LOW_BITS: u32 = u8::BITS - TICK_BITS;

/// A handset or a cell that a caller has used within the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// Its [key](crate::Fields::key), which is never 0.
    pub value: u64,
    /// When it was last used, rounded down as an edge's time is.
    pub time: Time,
}

/// A link with the tick at which it ends. Under a cap, the greatest stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StoredLink {
    pub tick: u64,
    pub value: u64,
}

/// Adds a use to at most `links_max` links, which are in the order of their values.
#[inline]
pub(super) fn add(links: &mut Vec<StoredLink>, used: StoredLink, links_max: usize) {
    match links.binary_search_by_key(&used.value, |link| link.value) {
        Ok(index) => links[index] = links[index].max(used),
        Err(index) => links.insert(index, used),
    }
    if links.len() > links_max
        && let Some(least) = (0..links.len()).min_by_key(|&index| links[index])
    {
        links.remove(least);
    }
}

/// Notes another use of one of some packed links, where they are. Returns whether it is among them.
#[inline]
pub(super) fn renew(packed: &mut [u8], first_tick: u64, used: StoredLink) -> bool {
    let (mut rest, mut value) = (&*packed, 0_u64);
    while let Some((&first, after)) = rest.split_first() {
        let at = packed.len() - rest.len();
        rest = after;
        value = value.wrapping_add(take_step(first, &mut rest));
        if value == used.value {
            let tick_mask = Window::TICKS as u8 - 1;
            packed[at] = first.max(first & !tick_mask | used.tick.wrapping_sub(first_tick) as u8);
            return true;
        }
    }
    false
}

#[inline(always)]
fn take_step(first: u8, rest: &mut &[u8]) -> u64 {
    varint::take(rest) << LOW_BITS | u64::from(first >> TICK_BITS)
}

/// One caller's cells have numbers that are close together, so each value is packed as a step from the one before.
pub(super) fn pack(links: &[StoredLink], first_tick: u64, bytes: &mut Vec<u8>) {
    let mut previous = 0;
    for link in links {
        let step = link.value.wrapping_sub(previous);
        bytes.push((step << TICK_BITS) as u8 | link.tick.wrapping_sub(first_tick) as u8);
        varint::put(bytes, step >> LOW_BITS);
        previous = link.value;
    }
}

#[inline]
pub(super) fn unpack(mut bytes: &[u8], first_tick: u64) -> impl Iterator<Item = StoredLink> {
    let mut value = 0_u64;
    std::iter::from_fn(move || {
        let first = *bytes.split_off_first()?;
        value = value.wrapping_add(take_step(first, &mut bytes));
        Some(StoredLink { tick: first_tick + u64::from(first) % Window::TICKS as u64, value })
    })
}

/// Each [handset](Fields::handset) once, with the latest use of any of its forms.
///
/// Older logs and checkpoints have handsets as they were written. They are joined here and not in the bytes, because the
/// cap has already dropped some by those forms: a checkpoint that was rewritten would differ from a replay of its log.
#[inline]
pub(super) fn handsets(bytes: &[u8], first_tick: u64) -> impl Iterator<Item = StoredLink> {
    let mut links = [StoredLink { tick: 0, value: 0 }; Activity::HANDSETS_MAX];
    let (mut count, mut is_changed) = (0, false);
    for (link, kept) in links.iter_mut().zip(unpack(bytes, first_tick)) {
        *link = StoredLink { value: Fields::handset(kept.value), ..kept };
        is_changed |= *link != kept;
        count += 1;
    }
    if is_changed {
        let mut joined = Vec::new();
        links[..count].iter().for_each(|&link| add(&mut joined, link, Activity::HANDSETS_MAX));
        count = joined.len();
        links[..count].copy_from_slice(&joined);
    }
    links.into_iter().take(count)
}
