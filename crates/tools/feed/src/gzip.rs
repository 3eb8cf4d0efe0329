//! Unpacking gzip for Kafka's library, with a limit that the library does not keep.
//!
//! The library's own function takes whatever a batch unpacks to, which may be a thousand times its size. It is alone in
//! its object file, so the linker leaves that out once this one has its name. A batch that is refused here is one that
//! cannot be unpacked, and becomes a dead letter.

use std::ffi::{c_int, c_void};
use std::io::{self, Read};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU64, Ordering};

use flate2::bufread::MultiGzDecoder;
use rdkafka::ClientConfig;
use rdkafka::bindings::rd_kafka_mem_calloc;

const LIMIT_SETTING: &str = "receive.message.max.bytes";
const LIBRARYS_DEFAULT_BYTES: u64 = 100_000_000;
const KEPT_BYTES_MAX: u64 = 4 << 20;

/// The library does not say whose batch it is. Outside a feed it is Tidewater's own.
static UNPACKED_BYTES_MAX: AtomicU64 = AtomicU64::new(c_int::MAX as u64);

/// From now on, batches may unpack to as much as this configuration allows.
pub(crate) fn limit_as(config: &ClientConfig) {
    let bytes = config.get(LIMIT_SETTING).and_then(|value| value.parse().ok());
    UNPACKED_BYTES_MAX.store(bytes.unwrap_or(LIBRARYS_DEFAULT_BYTES), Ordering::Relaxed);
}

pub(crate) fn unpacked_bytes_max() -> u64 {
    UNPACKED_BYTES_MAX.load(Ordering::Relaxed)
}

/// Returns memory that the library frees, and sets its length. It returns null for a batch that is damaged or too large.
///
/// # Safety
///
/// `packed` must point to `packed_length` bytes, and `length` to a number.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_gz_decompress(packed: *const c_void, packed_length: c_int, length: *mut u64) -> *mut c_void {
    let Ok(packed_length @ 1..) = usize::try_from(packed_length) else { return null_mut() };
    // SAFETY: the caller vouches for it.
    let packed = unsafe { std::slice::from_raw_parts(packed.cast::<u8>(), packed_length) };
    let (limit, mut plain) = (unpacked_bytes_max(), Vec::new());
    let mut decoder = MultiGzDecoder::new(packed).take(limit.saturating_add(1));
    // The beginning is kept, which as a rule is all. The rest is only measured, until it is known to fit.
    let measured = decoder
        .by_ref()
        .take(KEPT_BYTES_MAX)
        .read_to_end(&mut plain)
        .and_then(|_| io::copy(&mut decoder, &mut io::sink()));
    let Some(bytes) = measured.ok().map(|rest| plain.len() + rest as usize).filter(|&it| it as u64 <= limit) else {
        return null_mut();
    };
    // SAFETY: the library's allocator needs no client, and gives that many zeroed bytes unless it gives null.
    unsafe {
        let memory = rd_kafka_mem_calloc(null_mut(), bytes + 1, 1);
        if !memory.is_null() {
            let target = std::slice::from_raw_parts_mut(memory.cast::<u8>(), bytes);
            if bytes == plain.len() {
                target.copy_from_slice(&plain);
            } else {
                MultiGzDecoder::new(packed).read_exact(target).expect("it has just been read to its end");
            }
            *length = bytes as u64;
        }
        memory
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_library_is_the_one_whose_private_function_was_replaced() {
        let advice = "compare this and zstd.rs with the new library's rdgz.c and rdkafka_zstd.c";
        assert!(rdkafka::util::get_rdkafka_version().1.starts_with("2.16."), "{advice}");
    }
}
