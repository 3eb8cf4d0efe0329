//! Zstd for Kafka's library, so that a fetch can be broken off once memory is short.
//!
//! The library unpacks all that a fetch brings at once, and limits only each batch. As with [gzip](crate::gzip), the linker
//! leaves its own functions out once these have their names. Packing is here only because it shares their object file.

use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};

use rdkafka::bindings::{rd_kafka_mem_calloc, rd_kafka_mem_free};
use rdkafka::types::RDKafkaRespErr as Code;
use zstd::zstd_safe::{compress, compress_bound, decompress, get_frame_content_size};

use crate::gzip::unpacked_bytes_max;
use crate::prefetch;

/// The first guess at how much larger a batch is unpacked, if it does not say, and the step to each next guess.
const GROWTH: usize = 8;

#[allow(unsafe_code)]
unsafe extern "C" {
    /// Gives the next part of a slice, and its length, which is 0 at the end.
    fn rd_slice_reader(slice: *mut c_void, part: *mut *const c_void) -> usize;
}

/// Where the library wants its result, in memory that it frees.
#[derive(Clone, Copy)]
struct Output {
    memory: *mut *mut c_void,
    length: *mut usize,
}

#[allow(unsafe_code)]
impl Output {
    /// Has `write` fill some of so many bytes. Returns how many it did, unless it failed.
    ///
    /// # Safety
    ///
    /// Both pointers must be valid.
    unsafe fn fill(self, room: usize, write: impl FnOnce(&mut [u8]) -> Option<usize>) -> Option<usize> {
        // SAFETY: the library's allocator needs no client, and gives that many zeroed bytes unless it gives null.
        unsafe {
            let memory = rd_kafka_mem_calloc(null_mut(), room + 1, 1);
            assert!(!memory.is_null(), "the library aborts when memory runs out");
            let written = write(std::slice::from_raw_parts_mut(memory.cast(), room));
            match written {
                Some(length) => (*self.memory, *self.length) = (memory, length),
                None => rd_kafka_mem_free(null_mut(), memory),
            }
            written
        }
    }
}

/// A batch that is damaged or too large is badly compressed. One that is refused for want of memory is not.
///
/// # Safety
///
/// `packed` must point to `packed_length` bytes, and the last two pointers must be valid.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_kafka_zstd_decompress(
    _broker: *mut c_void,
    packed: *const u8,
    packed_length: usize,
    memory: *mut *mut c_void,
    length: *mut usize,
) -> Code {
    if !prefetch::may_unpack() {
        return Code::RD_KAFKA_RESP_ERR__CRIT_SYS_RESOURCE;
    }
    // SAFETY: the caller vouches for it.
    let packed = if packed_length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(packed, packed_length) } };
    let limit = unpacked_bytes_max() as usize;
    let first = match get_frame_content_size(packed) {
        Ok(Some(stated)) if stated <= limit as u64 => stated as usize,
        Ok(None) => limit.min(packed_length * GROWTH),
        _ => return Code::RD_KAFKA_RESP_ERR__BAD_COMPRESSION,
    };
    // Other frames may follow the one that has stated its size.
    let mut rooms = std::iter::successors(Some(first), |&room| (room < limit).then(|| limit.min((room + 1) * GROWTH)));
    // SAFETY: the caller vouches for the pointers.
    match rooms.find_map(|room| unsafe { Output { memory, length }.fill(room, |it| decompress(it, packed).ok()) }) {
        Some(bytes) => {
            prefetch::note_unpacked(bytes);
            Code::RD_KAFKA_RESP_ERR_NO_ERROR
        }
        None => Code::RD_KAFKA_RESP_ERR__BAD_COMPRESSION,
    }
}

/// # Safety
///
/// `slice` must be one of the library's, and the last two pointers must be valid.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_kafka_zstd_compress(
    _broker: *mut c_void,
    level: c_int,
    slice: *mut c_void,
    memory: *mut *mut c_void,
    length: *mut usize,
) -> Code {
    let (mut plain, mut part) = (Vec::<u8>::new(), null());
    // SAFETY: the caller vouches for the pointers, and the library for each part of its slice.
    let written = unsafe {
        while let part_length @ 1.. = rd_slice_reader(slice, &raw mut part) {
            plain.extend_from_slice(std::slice::from_raw_parts(part.cast(), part_length));
        }
        Output { memory, length }.fill(compress_bound(plain.len()), |it| compress(it, &plain, level).ok())
    };
    written.map_or(Code::RD_KAFKA_RESP_ERR__BAD_COMPRESSION, |_| Code::RD_KAFKA_RESP_ERR_NO_ERROR)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[allow(unsafe_code)]
    fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
        let (mut memory, mut length) = (null_mut(), 0);
        // SAFETY: the memory is read only if it has been given, and is then freed once.
        unsafe {
            let code =
                rd_kafka_zstd_decompress(null_mut(), packed.as_ptr(), packed.len(), &raw mut memory, &raw mut length);
            (code == Code::RD_KAFKA_RESP_ERR_NO_ERROR).then(|| {
                let plain = std::slice::from_raw_parts(memory.cast::<u8>(), length).to_vec();
                rd_kafka_mem_free(null_mut(), memory);
                plain
            })
        }
    }

    #[test]
    fn a_batch_is_unpacked_whether_or_not_it_states_its_size_and_a_damaged_one_is_not() {
        let plain = b"{\"src\": 1, \"dst\": 2}".repeat(50_000);
        let (stated, streamed) = (zstd::bulk::compress(&plain, 1).unwrap(), zstd::encode_all(&plain[..], 1).unwrap());
        assert_eq!([&stated, &streamed].map(|it| get_frame_content_size(it).unwrap().is_some()), [true, false]);
        assert!(unpack(&stated).unwrap() == plain && unpack(&streamed).unwrap() == plain);
        assert!(unpack(&[&stated[..], &streamed].concat()).unwrap() == plain.repeat(2));
        assert_eq!([unpack(&stated[..stated.len() - 1]), unpack(b"no frame"), unpack(b"")], [None, None, None]);
    }
}
