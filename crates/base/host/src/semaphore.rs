//! Doing only so many things at once, in the order in which they were asked for.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

/// A fair semaphore that needs no runtime. Whoever stops waiting loses their place.
pub struct Semaphore(Arc<Mutex<Queue>>);

struct Queue {
    free: usize,
    waiting: VecDeque<oneshot::Sender<SemaphorePermit>>,
}

/// It passes to the next in line when it is dropped.
pub struct SemaphorePermit(Option<Arc<Mutex<Queue>>>);

impl Semaphore {
    /// A semaphore with this many permits.
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue { free: at_once, waiting: VecDeque::new() })))
    }

    /// Waits for a permit, which is given back when it is dropped.
    pub async fn acquire(&self) -> SemaphorePermit {
        let (place, permit) = oneshot::channel();
        {
            let mut queue = self.0.lock();
            if queue.free > 0 {
                queue.free -= 1;
                return SemaphorePermit(Some(Arc::clone(&self.0)));
            }
            queue.waiting.retain(|place| !place.is_canceled());
            queue.waiting.push_back(place);
        }
        permit.await.expect("the queue outlives those who wait in it")
    }
}

impl Drop for SemaphorePermit {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        loop {
            let mut queue = shared.lock();
            let Some(next) = queue.waiting.pop_front() else { return queue.free += 1 };
            drop(queue);
            match next.send(SemaphorePermit(Some(Arc::clone(&shared)))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn permits_go_in_order_to_those_who_still_wait() {
        let semaphore = Semaphore::new(1);
        let first = semaphore.acquire().now_or_never().unwrap();
        let mut line = [(); 4].map(|()| semaphore.acquire().boxed());
        assert!(line.iter_mut().all(|waiting| waiting.now_or_never().is_none()));
        let [gone_before, gone_after, mut third, mut fourth] = line;
        drop(gone_before);
        drop(first);
        drop(gone_after);
        assert!((&mut fourth).now_or_never().is_none());
        drop((&mut third).now_or_never().unwrap());
        drop(fourth.now_or_never().unwrap());
        let last = semaphore.acquire().now_or_never();
        assert!(last.is_some() && semaphore.acquire().now_or_never().is_none());
    }
}
