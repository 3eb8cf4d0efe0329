//! The transport from outside, over real sockets.
#![cfg(test)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use proptest::collection::vec;
use proptest::prelude::*;
use tidewater_host::{Address, Network, Runtime, Service};
use tidewater_transport::{Authority, Credentials, Identity, Server, TcpNetwork, Tls, TokioRuntime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

const HOUR: Duration = Duration::from_secs(3600);

/// Passes messages on, and echoes every call but `never`. Of that it tells when it begins and is dropped.
struct Echo(mpsc::UnboundedSender<Bytes>);

#[async_trait::async_trait]
impl Service for Echo {
    fn receive(&self, message: Bytes) {
        self.0.send(message).unwrap();
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        if request == "never" {
            self.receive(request);
            let _farewell = Farewell(self.0.clone());
            return std::future::pending().await;
        }
        request
    }
}

struct Farewell(mpsc::UnboundedSender<Bytes>);

impl Drop for Farewell {
    fn drop(&mut self) {
        self.0.send("dropped".into()).ok();
    }
}

struct Peer {
    address: Address,
    inbox: mpsc::UnboundedReceiver<Bytes>,
    server: JoinSet<std::convert::Infallible>,
}

impl Peer {
    fn start(identity: Identity) -> Self {
        Self::start_at("127.0.0.1:0", identity)
    }

    fn start_at(address: &str, identity: Identity) -> Self {
        let bound = Server::bind(address.parse().unwrap(), identity).unwrap();
        let (sender, inbox) = mpsc::unbounded_channel();
        let mut peer = Self { address: bound.address().to_string().into(), inbox, server: JoinSet::new() };
        peer.server.spawn(bound.serve(Arc::new(Echo(sender))));
        peer
    }

    async fn refusal(&self, identity: Identity) -> String {
        TcpNetwork::new(identity).call(&self.address, Bytes::new()).await.unwrap_err().reason
    }
}

fn plain() -> Identity {
    Identity { cluster: "test".into(), tls: None }
}

fn secure(trusted: &Authority, own: Credentials) -> Identity {
    let tls = Tls::new(trusted.certificate().as_bytes(), own.certificate.as_bytes(), own.key.as_bytes());
    Identity { tls: Some(tls.unwrap()), ..plain() }
}

fn both_kinds() -> [Identity; 2] {
    let authority = Authority::new(HOUR).unwrap();
    [plain(), secure(&authority, authority.node().unwrap())]
}

/// From empty to several megabytes, and different for each number.
fn payload(number: u32) -> Bytes {
    let words = if number % 500 == 499 { 1_000_000 } else { number % 97 };
    (0..words).flat_map(|word| (word ^ number).to_le_bytes()).collect()
}

#[tokio::test]
async fn messages_from_a_computing_thread_arrive_in_order() {
    for identity in both_kinds() {
        let mut peer = Peer::start(identity.clone());
        let network = Arc::new(TcpNetwork::new(identity));
        let (sender, address) = (network.clone(), peer.address.clone());
        std::thread::spawn(move || (0..5000).for_each(|number| sender.send(&address, payload(number))));
        for number in 0..5000 {
            assert!(peer.inbox.recv().await.unwrap() == payload(number), "message {number}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_call_gets_its_own_answer_while_another_hangs() {
    for identity in both_kinds() {
        let peer = Peer::start(identity.clone());
        let network = TcpNetwork::new(identity);
        let calls = join_all((0..2000).map(|number| network.call(&peer.address, payload(number))));
        tokio::select! {
            biased;
            _ = network.call(&peer.address, "never".into()) => panic!("that call has no answer"),
            answers = calls => assert!(answers.into_iter().map(Result::unwrap).eq((0..2000).map(payload))),
        }
    }
}

#[tokio::test]
async fn calls_overtake_a_huge_message() {
    let mut peer = Peer::start(plain());
    let network = TcpNetwork::new(plain());
    let huge = Bytes::from(vec![7; 300 << 20]);
    network.send(&peer.address, huge.clone());
    // One thread runs both ends, so this counts turns and not time.
    for _ in 0..20 {
        network.call(&peer.address, "heartbeat".into()).await.unwrap();
    }
    assert!(peer.inbox.is_empty());
    assert!(peer.inbox.recv().await.unwrap() == huge);
}

#[tokio::test]
async fn a_dead_peer_fails_its_calls_and_is_reached_again_when_it_returns() {
    // An address of its own, where no other test can take the port meanwhile.
    let mut peer = Peer::start_at(if cfg!(target_os = "linux") { "127.0.7.1:0" } else { "127.0.0.1:0" }, plain());
    let address = peer.address.clone();
    let network = TcpNetwork::new(plain());
    network.send(&address, "before".into());
    assert_eq!(peer.inbox.recv().await.unwrap(), "before");

    let (interrupted, ()) = tokio::join!(network.call(&address, "never".into()), async {
        peer.inbox.recv().await;
        peer.server.shutdown().await;
    });
    assert!(interrupted.is_err());
    assert!(network.call(&address, Bytes::new()).await.unwrap_err().reason.contains("refused"));

    let mut peer = Peer::start_at(&address, plain());
    assert_eq!(network.call(&address, "again".into()).await.unwrap(), "again");
    network.send(&address, "after".into());
    assert_eq!(peer.inbox.recv().await.unwrap(), "after");
}

#[tokio::test]
async fn another_cluster_is_refused_by_name() {
    let reason = Peer::start(plain()).refusal(Identity { cluster: "other".into(), tls: None }).await;
    assert!(reason.contains("`other`") && reason.contains("`test`"), "{reason}");
}

#[tokio::test]
async fn only_a_node_certificate_from_the_same_authority_is_accepted() {
    let (ours, theirs) = (Authority::new(HOUR).unwrap(), Authority::new(HOUR).unwrap());
    let member = || secure(&ours, ours.node().unwrap());
    let outsider = secure(&ours, theirs.node().unwrap());
    let gateway = secure(&ours, ours.gateway(vec!["localhost".into()]).unwrap());

    assert!(Peer::start(member()).refusal(plain()).await.contains("only one end uses TLS"));
    for impostor in [plain(), outsider, gateway] {
        Peer::start(member()).refusal(impostor.clone()).await;
        let reason = Peer::start(impostor).refusal(member()).await;
        assert!(reason.contains("TLS"), "{reason}");
    }
}

#[test]
fn garbage_harms_only_its_own_connection() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let peer = runtime.block_on(async { Peer::start(plain()) });
    let network = runtime.block_on(async { TcpNetwork::new(plain()) });
    proptest!(|(claimed in prop_oneof![0..64_u32, any::<u32>()], garbage in vec(any::<u8>(), 0..100))| {
        runtime.block_on(async {
            let mut socket = TcpStream::connect(&*peer.address).await.unwrap();
            socket.write_all(&[&claimed.to_le_bytes()[..], &garbage].concat()).await.unwrap();
            // Either of these may find the connection already reset.
            drop(socket.shutdown().await);
            drop(socket.read_to_end(&mut Vec::new()).await);
            assert_eq!(network.call(&peer.address, "alive".into()).await.unwrap(), "alive");
        });
        prop_assert!(peer.inbox.is_empty());
    });
}

#[tokio::test]
async fn a_call_that_nobody_waits_for_is_dropped_by_the_peer() {
    let identity = Identity { cluster: "test".into(), tls: None };
    let (mut peer, network) = (Peer::start(identity.clone()), TcpNetwork::new(identity));
    tokio::select! {
        _ = network.call(&peer.address, "never".into()) => panic!("it is never answered"),
        begun = peer.inbox.recv() => assert_eq!(begun.unwrap(), "never"),
    }
    let ended = tokio::time::timeout(Duration::from_secs(60), peer.inbox.recv()).await;
    assert_eq!(ended.unwrap().unwrap(), "dropped");
    assert_eq!(network.call(&peer.address, "next".into()).await.unwrap(), "next");
}

#[tokio::test]
async fn any_thread_may_sleep() {
    let runtime = TokioRuntime::new().unwrap();
    let (sender, slept) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        futures::executor::block_on(runtime.sleep(Duration::from_millis(20)));
        sender.send(runtime.now()).unwrap();
    });
    assert!(slept.await.unwrap() >= Duration::from_millis(20));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn background_work_yields_to_the_other_threads() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let before = niceness();
    let runtime: Arc<dyn Runtime> = Arc::new(TokioRuntime::new().unwrap());
    assert_eq!(runtime.offload(niceness).await, (before + 10).min(19));
    assert_eq!(niceness(), before);
    assert!(runtime.resident_bytes() > 0);
}
