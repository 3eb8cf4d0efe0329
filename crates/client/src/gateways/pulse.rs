//! Telling a frozen gateway from a slow request.
//!
//! A request may rightly take long, waiting for a superstep or for the log, so its own time limit has to be generous.
//! But a gateway that runs answers `/healthz` at once. So a request that is overdue has its gateway's pulse taken.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reqwest::Method;

use super::Gateway;

/// A request is overdue after this long, and a pulse once taken stands for this long.
const INTERVAL: Duration = Duration::from_millis(300);
const PULSE_LIMIT: Duration = Duration::from_secs(1);

/// What is known of whether one gateway runs.
#[derive(Default)]
pub struct Pulse {
    /// When it was last taken, and whether there was one. Locked meanwhile, so that overdue requests share the answer.
    taken: tokio::sync::Mutex<Option<(Instant, bool)>>,
    /// Set while others are preferred: when to ask again.
    avoided_until: Mutex<Option<Instant>>,
}

impl Gateway {
    /// Prefers other gateways until this one has a pulse again.
    pub fn avoid(&self) {
        *self.pulse.avoided_until.lock() = Some(Instant::now() + PULSE_LIMIT);
    }

    /// Now and then this also asks an avoided gateway, in the background, so that no request is staked on it.
    pub fn is_avoided(self: &Arc<Self>) -> bool {
        let mut avoided_until = self.pulse.avoided_until.lock();
        let Some(until) = avoided_until.as_mut() else { return false };
        if *until <= Instant::now() {
            *until = Instant::now() + PULSE_LIMIT;
            let gateway = Arc::clone(self);
            tokio::spawn(async move { gateway.has_pulse().await });
        }
        true
    }

    /// Returns once this gateway has no pulse and one of `all` has. If none has, it may be the client that is slow.
    pub async fn outlived(&self, all: &[Arc<Self>]) {
        let others = || all.iter().filter(|other| !std::ptr::eq(other.as_ref(), self));
        loop {
            tokio::time::sleep(INTERVAL).await;
            if others().next().is_some() && !self.has_pulse().await {
                for other in others() {
                    if other.has_pulse().await {
                        return;
                    }
                }
            }
        }
    }

    async fn has_pulse(&self) -> bool {
        let mut taken = self.pulse.taken.lock().await;
        if let Some((_, has_pulse)) = taken.filter(|(at, _)| at.elapsed() < INTERVAL) {
            return has_pulse;
        }
        let has_pulse = self.request(Method::GET, "/healthz").timeout(PULSE_LIMIT).send().await.is_ok();
        *taken = Some((Instant::now(), has_pulse));
        if has_pulse {
            *self.pulse.avoided_until.lock() = None;
        } else {
            self.avoid();
        }
        has_pulse
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use tidewater_model::{Batch, Change, Source};

    use crate::{Client, Error};

    #[tokio::test]
    async fn a_frozen_gateway_is_left_for_one_that_runs() {
        // The system accepts connections for a frozen process, and that is all.
        let [frozen, running] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = [&frozen, &running].map(|listener| format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for mut stream in running.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                stream.write_all(b"HTTP/1.1 418 Teapot\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
            }
        });
        let client = Client::new(urls).unwrap().with_patience(std::time::Duration::ZERO);
        let batch = Batch::numbered(Source::new("test").unwrap(), 0, [Change::Flag(1)]);
        let outcome = client.write(&batch).await;
        assert!(matches!(&outcome, Err(Error::Unreachable { reason, .. }) if reason.contains("frozen")), "{outcome:?}");
        for _ in 0..4 {
            assert!(matches!(client.status(crate::Wanted::LATEST).await, Err(Error::Refused(it)) if it.status == 418));
        }
    }
}
