//! Measures the transport as a superstep uses it: `exchange NODES ROUNDS MESSAGE_BYTES [tls]`.
//!
//! Each node is a computing thread and an I/O thread. In a round it sends one message to every other node, and waits
//! under a time limit until it has heard from them all.
//! Then one node makes small calls to another, few and many at once.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::executor::block_on;
use tidewater_host::{Address, Network, Runtime, Service};
use tidewater_transport::{Authority, Identity, Server, TcpNetwork, Tls, TokioRuntime};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const CALLS: u32 = 100_000;

struct Inbox(mpsc::UnboundedSender<Bytes>);

#[async_trait::async_trait]
impl Service for Inbox {
    fn receive(&self, message: Bytes) {
        drop(self.0.unbounded_send(message));
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        request
    }
}

struct Node {
    address: Address,
    network: TcpNetwork,
    runtime: Arc<dyn Runtime>,
    inbox: mpsc::UnboundedReceiver<Bytes>,
}

impl Node {
    fn start(identity: &Identity) -> Result<Self> {
        let io = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _entered = io.enter();
        let server = Server::bind("127.0.0.1:0".parse()?, identity.clone())?;
        let (sender, inbox) = mpsc::unbounded();
        let node = Self {
            address: server.address().to_string().into(),
            network: TcpNetwork::new(identity.clone()),
            runtime: Arc::new(TokioRuntime::new()?),
            inbox,
        };
        std::thread::spawn(move || io.block_on(server.serve(Arc::new(Inbox(sender)))));
        Ok(node)
    }

    async fn exchange(&mut self, everyone: &[Address], message: &Bytes) {
        for peer in everyone.iter().filter(|&peer| *peer != self.address) {
            self.network.send(peer, message.clone());
        }
        let all_heard = self.inbox.by_ref().take(everyone.len() - 1).count();
        self.runtime.within(Duration::from_secs(60), all_heard).await.expect("no message is lost on loopback");
    }
}

fn run_rounds(nodes: &mut [Node], rounds: u32, message: &Bytes) {
    let everyone: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
    std::thread::scope(|scope| {
        for node in nodes {
            scope.spawn(|| (0..rounds).for_each(|_| block_on(node.exchange(&everyone, message))));
        }
    });
}

/// The wall time and the CPU time of `work`.
fn measure(work: impl FnOnce()) -> (Duration, Duration) {
    let cpu = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime));
    let before = (Instant::now(), cpu().unwrap_or_default());
    work();
    (before.0.elapsed(), cpu().unwrap_or_default() - before.1)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [count, rounds, bytes, options @ ..] = &arguments[..] else {
        return Err("usage: exchange NODES ROUNDS MESSAGE_BYTES [tls]".into());
    };
    let (count, rounds, message): (u32, u32, Bytes) = (count.parse()?, rounds.parse()?, vec![1; bytes.parse()?].into());
    let authority = Authority::new(Duration::from_secs(3600))?;
    let own = authority.node()?;
    let tls = Tls::new(authority.certificate().as_bytes(), own.certificate.as_bytes(), own.key.as_bytes())?;
    let identity = Identity { cluster: "benchmark".into(), tls: (options == ["tls"]).then_some(tls) };
    let mut nodes = (0..count).map(|_| Node::start(&identity)).collect::<Result<Vec<_>>>()?;

    run_rounds(&mut nodes, 3, &message);
    let (wall, cpu) = measure(|| run_rounds(&mut nodes, rounds, &message));
    println!("exchange: {:.1?} a round, {:.1?} of CPU a message", wall / rounds, cpu / rounds / count / (count - 1));

    let (caller, callee) = (Arc::new(nodes.remove(0)), nodes[0].address.clone());
    for at_once in [1, 64] {
        let (finished, all_finished) = mpsc::unbounded::<()>();
        let (wall, cpu) = measure(|| {
            for finished in vec![finished; at_once as usize] {
                let (node, callee) = (caller.clone(), callee.clone());
                caller.runtime.spawn(Box::pin(async move {
                    for _ in 0..CALLS / at_once {
                        node.network.call(&callee, Bytes::from_static(&[1; 32])).await.expect("the callee is alive");
                    }
                    drop(finished);
                }));
            }
            block_on(all_finished.count());
        });
        let rate = f64::from(CALLS) / wall.as_secs_f64();
        println!("calls, {at_once} at once: {rate:.0} a second, {:.1?} of CPU each", cpu / CALLS);
    }
    Ok(())
}
