//! One record in a segment.
//!
//! ```text
//! length (4)  checksum of the payload, seeded with the position (8)  locator (4)  payload
//! ```
//!
//! The log has one copy, so a record can put right one flipped bit. The *locator* is the exclusive or of the numbers of all
//! the payload's bits that are set, and so a flip changes it by that bit's own number. It only proposes: nothing is
//! taken for a record unless it has the checksum, and heavier damage passes that about once in 2^57 times.

use bytes::{Buf, Bytes};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

pub(super) const FRAME_BYTES: usize = 16;

#[cfg(test)]
pub(super) fn encode_records(before: Position, payloads: &[Bytes]) -> Vec<u8> {
    use bytes::BufMut;

    let mut frames = Vec::with_capacity(payloads.iter().map(|payload| FRAME_BYTES + payload.len()).sum());
    for (payload, position) in payloads.iter().zip(before + 1..) {
        frames.put_u32_le(payload.len() as u32);
        frames.put_u64_le(checksum(position, payload));
        frames.put_u32_le(locator(payload));
        frames.put_slice(payload);
    }
    frames
}

/// The record at the front of `bytes`, if its payload is whole and undamaged. Only then is it taken from them.
pub(super) fn take_record(bytes: &mut Bytes, position: Position) -> Option<Bytes> {
    let (length, sum, _) = heading(bytes)?;
    (checksum(position, payload(bytes, length)?) == sum).then(|| take(bytes, length))
}

/// The same for a record that [`take_record`] has refused, if one flipped bit is all that is wrong with it.
pub(super) fn take_mended_record(bytes: &mut Bytes, position: Position) -> Option<Bytes> {
    let (length, sum, stored_locator) = heading(bytes)?;
    let has_sum = |payload: &[u8]| checksum(position, payload) == sum;
    if let Some(found) = payload(bytes, length) {
        let bit = (locator(found) ^ stored_locator) as usize;
        if bit == 0 && (checksum(position, found) ^ sum).is_power_of_two() {
            return Some(take(bytes, length));
        }
        let mut mended = found.to_vec();
        if mended.get_mut(bit / 8).map(|byte| *byte ^= 1 << (bit % 8)).is_some() && has_sum(&mended) {
            take(bytes, length);
            return Some(mended.into());
        }
    }
    let length = (0..u32::BITS).map(|bit| length ^ 1 << bit).find(|&it| payload(bytes, it).is_some_and(has_sum))?;
    Some(take(bytes, length))
}

/// The length, the checksum and the locator.
fn heading(mut bytes: &[u8]) -> Option<(u32, u64, u32)> {
    Some((bytes.try_get_u32_le().ok()?, bytes.try_get_u64_le().ok()?, bytes.try_get_u32_le().ok()?))
}

fn payload(bytes: &[u8], length: u32) -> Option<&[u8]> {
    bytes[FRAME_BYTES..].get(..length as usize)
}

fn take(bytes: &mut Bytes, length: u32) -> Bytes {
    bytes.split_to(FRAME_BYTES + length as usize).split_off(FRAME_BYTES)
}

/// A word at a time: its parity decides the high bits of the numbers, and the exclusive or of all words the low ones.
fn locator(payload: &[u8]) -> u32 {
    let (words, rest) = payload.as_chunks();
    let mut last = [0; 8];
    last[..rest.len()].copy_from_slice(rest);
    let (mut high, mut all) = (0, 0);
    for (number, word) in words.iter().chain([&last]).map(|&word| u64::from_le_bytes(word)).enumerate() {
        high ^= word.count_ones() % 2 * number as u32;
        all ^= word;
    }
    (0..u64::BITS).filter(|bit| all >> bit & 1 == 1).fold(high * u64::BITS, |locator, bit| locator ^ bit)
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;
    use crate::RECORD_BYTES_MAX;

    fn noise(length: usize) -> Bytes {
        (0..length as u64).map(|index| mix(index) as u8).collect()
    }

    /// What is read of a record and the one after it, once these bits have been flipped.
    fn read(payload: &Bytes, bits: &[usize]) -> Option<[Bytes; 2]> {
        let mut frames = encode_records(6, &[payload.clone(), "next".into()]);
        bits.iter().for_each(|bit| frames[bit / 8] ^= 1 << (bit % 8));
        let bytes = &mut Bytes::from(frames);
        Some([take_record(bytes, 7).or_else(|| take_mended_record(bytes, 7))?, take_record(bytes, 8).unwrap()])
    }

    #[test]
    fn one_flipped_bit_is_put_right_in_a_record_of_any_length() {
        for (length, step) in [(0, 1), (1, 1), (8, 1), (300, 1), (RECORD_BYTES_MAX, 999_983)] {
            let (payload, first) = (noise(length), FRAME_BYTES * 8);
            for bit in (0..first).chain((first..first + length * 8).rev().step_by(step)) {
                assert!(
                    read(&payload, &[bit]) == Some([payload.clone(), "next".into()]),
                    "bit {bit} of {length} bytes"
                );
            }
        }
    }

    #[test]
    fn two_flipped_bits_never_give_another_record() {
        let payload = noise(20);
        let bits = (FRAME_BYTES + payload.len()) * 8;
        for pair in (0..bits).flat_map(|one| (0..one).map(move |other| [one, other])) {
            assert!(read(&payload, &pair).is_none_or(|[found, _]| found == payload), "{pair:?}");
        }
    }
}
