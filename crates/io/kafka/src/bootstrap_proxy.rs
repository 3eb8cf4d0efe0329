//! Lets a broker find a new active controller without waiting for the old one again.
//!
//! A broker whose active controller is silent asks one of its bootstrap servers, drawn at random. If it draws the silent
//! one, it waits out that request, and another to the old leader, before it draws again. Until then it hears of no fence,
//! and writes wait for it. So its only bootstrap server is this proxy, which passes on the first answer of any controller.
//!
//! TLS and logins are for one controller's connection, so a broker that has either keeps Kafka's own way.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{sleep, spawn};
use std::time::Duration;

use crate::connections::Connections;
use crate::wire::{read_frame, write_frame};

/// How long a controller has to answer before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// A broker that is told of no new leader asks again at once, and would keep the controllers busy while they elect one.
const REQUEST_PAUSE: Duration = Duration::from_millis(5);
/// Longer than a broker waits, even one whose limit was raised for slow disks.
const ANSWER_LIMIT: Duration = Duration::from_secs(3);
const REQUEST_BYTES_MAX: u32 = 1 << 16;

/// Listens on loopback until it is dropped.
pub(crate) struct BootstrapProxy {
    pub address: SocketAddr,
    is_closed: Arc<AtomicBool>,
}

struct Controllers {
    addresses: Vec<String>,
    connections: Connections,
    /// They take turns to be asked first, since the quickest may be cut off from the others and have no news.
    turn: AtomicUsize,
}

impl BootstrapProxy {
    pub fn start(addresses: Vec<String>) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let proxy = Self { address: listener.local_addr()?, is_closed: Arc::default() };
        let is_closed = proxy.is_closed.clone();
        let controllers = Arc::new(Controllers { addresses, connections: Connections::new(None), turn: 0.into() });
        spawn(move || {
            for caller in listener.incoming().take_while(|_| !is_closed.load(Ordering::SeqCst)) {
                let controllers = controllers.clone();
                match caller {
                    Ok(broker) => drop(spawn(move || controllers.serve(broker))),
                    Err(_) => sleep(HEDGE_DELAY),
                }
            }
        });
        Ok(proxy)
    }
}

impl Drop for BootstrapProxy {
    fn drop(&mut self) {
        self.is_closed.store(true, Ordering::SeqCst);
        // The listening thread looks at the flag only when somebody connects.
        drop(TcpStream::connect_timeout(&self.address, ANSWER_LIMIT));
    }
}

impl Controllers {
    fn serve(self: &Arc<Self>, mut broker: TcpStream) -> io::Result<()> {
        broker.set_nodelay(true)?;
        loop {
            let request = read_frame(&mut broker, REQUEST_BYTES_MAX)?;
            write_frame(&mut broker, &self.first_answer(&request).ok_or(io::ErrorKind::TimedOut)?)?;
            sleep(REQUEST_PAUSE);
        }
    }

    /// A broker only reads from its bootstrap servers, so a request may go to several.
    fn first_answer(self: &Arc<Self>, request: &[u8]) -> Option<Vec<u8>> {
        let first = self.turn.fetch_add(1, Ordering::Relaxed);
        let (report, answers) = mpsc::channel();
        for index in first..first + self.addresses.len() {
            let controllers = self.clone();
            let report = report.clone();
            let request = request.to_vec();
            spawn(move || {
                let address = &controllers.addresses[index % controllers.addresses.len()];
                report.send(controllers.connections.exchange(address, &request, ANSWER_LIMIT))
            });
            if let Ok(Ok(answer)) = answers.recv_timeout(HEDGE_DELAY) {
                return Some(answer);
            }
        }
        drop(report);
        answers.into_iter().find_map(Result::ok)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn listener() -> (String, TcpListener) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        (listener.local_addr().unwrap().to_string(), listener)
    }

    /// A controller that answers each request with the same bytes and its name.
    fn controller(name: u8) -> String {
        let (address, listener) = listener();
        spawn(move || {
            for mut caller in listener.incoming().flatten() {
                spawn(move || {
                    while let Ok(request) = read_frame(&mut caller, REQUEST_BYTES_MAX) {
                        drop(write_frame(&mut caller, &[&request[..], &[name]].concat()));
                    }
                });
            }
        });
        address
    }

    #[test]
    fn every_request_is_answered_though_a_controller_is_frozen_and_each_of_the_others_is_heard() {
        let (frozen, _never_accepting) = listener();
        let proxy = BootstrapProxy::start(vec![frozen, controller(2), controller(3)]).unwrap();
        let mut broker = TcpStream::connect(proxy.address).unwrap();
        let ask = |question: u8| {
            write_frame(&mut broker, &[question]).unwrap();
            let answer = read_frame(&mut broker, REQUEST_BYTES_MAX).unwrap();
            assert_eq!(answer[0], question);
            answer[1]
        };
        assert_eq!(BTreeSet::from_iter((0..30).map(ask)), [2, 3].into());
    }
}
