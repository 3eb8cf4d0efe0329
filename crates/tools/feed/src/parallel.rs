//! Reading many records on several threads.

use std::panic::resume_unwind;
use std::thread;

/// A thread takes about as long to start as a hundred records do to read.
const ITEMS_PER_THREAD_MIN: usize = 1000;
const THREADS_MAX: usize = 4;

/// Maps the items, in their order, while this thread does something `beside` that. It blocks.
pub(crate) fn map_beside<Item: Sync, Mapped: Send, Other>(
    items: &[Item],
    map: impl Fn(&Item) -> Mapped + Sync,
    beside: impl FnOnce() -> Other,
) -> (Vec<Mapped>, Other) {
    let map_all = &|items: &[Item]| Vec::from_iter(items.iter().map(&map));
    let threads = THREADS_MAX.min(items.len() / ITEMS_PER_THREAD_MIN);
    if threads == 0 {
        return (map_all(items), beside());
    }
    thread::scope(|scope| {
        let parts =
            Vec::from_iter(items.chunks(items.len().div_ceil(threads)).map(|it| scope.spawn(move || map_all(it))));
        let other = beside();
        (parts.into_iter().flat_map(|part| part.join().unwrap_or_else(|panic| resume_unwind(panic))).collect(), other)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_order_however_many_threads_share_them() {
        for count in [0, 1, 999, 1000, 2001, 10_007] {
            let (mapped, other) = map_beside(&Vec::from_iter(0..count), |item| 2 * item, || count);
            assert!(mapped.into_iter().eq((0..count).map(|item| 2 * item)) && other == count);
        }
    }
}
