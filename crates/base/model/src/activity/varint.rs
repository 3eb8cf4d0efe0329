//! The numbers and sections of an activity. Whatever cannot be read counts as zero, so zeros at the end may be left out.

#[inline]
pub(super) fn put(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline(always)]
pub(super) fn take(bytes: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = take_byte(bytes);
        number |= u64::from(byte & 0x7F) << shift;
        shift += 7;
        if byte < 0x80 || shift >= u64::BITS {
            return number;
        }
    }
}

#[inline]
pub(super) fn take_byte(bytes: &mut &[u8]) -> u8 {
    bytes.split_off_first().copied().unwrap_or(0)
}

/// Puts what `write` appends after a byte that has its length.
#[inline]
pub(super) fn put_section(bytes: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    bytes.push(0);
    let start = bytes.len();
    write(bytes);
    bytes[start - 1] = (bytes.len() - start).try_into().expect("a bucket has at most 233 bytes, and links have 160");
}

#[inline]
pub(super) fn take_section<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let length = usize::from(take_byte(bytes));
    bytes.split_off(..length).unwrap_or_default()
}
