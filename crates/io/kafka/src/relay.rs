//! Speaks to secured nodes through `Relay.java`, which is given the node's own settings.
//!
//! So whatever key store, login or provider works for Kafka works here, and admits exactly those whom Kafka admits.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::BufReader;
use std::process::{Child, ChildStdout, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use parking_lot::Mutex;

use crate::metadata::Endpoint;
use crate::wire::{read_frame, write_frame};
use crate::{Error, Jars, Node, at};

/// What the other end said, or why it could not be reached.
type Outcome = Result<Vec<u8>, String>;
/// Who waits for the outcome of each order, by its number. `None` once the process has ended.
type Waiting = Mutex<Option<BTreeMap<Vec<u8>, Sender<Outcome>>>>;

/// Several threads may use it at once, and a call to a frozen node holds up no other.
pub(crate) struct Relay {
    node: Node,
    jars: Jars,
    /// Started when it is first needed. It ends when its standard input closes.
    process: Mutex<Option<Process>>,
}

struct Process {
    child: Child,
    orders: u64,
    waiting: Arc<Waiting>,
}

impl Relay {
    pub fn new(node: Node, jars: Jars) -> Self {
        Self { node, jars, process: Mutex::default() }
    }

    /// Calls this listener of a `broker`, or else a controller.
    pub fn call(
        &self,
        address: &str,
        broker: Option<&Endpoint>,
        request: &[u8],
        limit: Duration,
    ) -> Result<Outcome, Error> {
        let listener = broker.map(|it| format!(" {} {}", it.listener, it.protocol)).unwrap_or_default();
        self.order(&format!("call {address} {}{listener}", limit.as_millis()), request)
    }

    pub fn listen(&self, address: &str, answer: &[u8]) -> Result<Outcome, Error> {
        self.order(&format!("listen {address}"), answer)
    }

    /// Those that it has answered since the last call.
    pub fn requests(&self) -> Result<Vec<Vec<u8>>, Error> {
        let frames = self.order("requests", &[])?.map_err(Error::NotReady)?;
        let mut frames = &frames[..];
        Ok(std::iter::from_fn(|| read_frame(&mut frames, u32::MAX).ok()).collect())
    }

    pub fn stop_listening(&self) {
        if self.process.lock().is_some() {
            drop(self.order("close", &[]));
        }
    }

    fn order(&self, words: &str, bytes: &[u8]) -> Result<Outcome, Error> {
        let (reply, outcome) = mpsc::channel();
        let mut slot = self.process.lock();
        let process = slot.take().map_or_else(|| self.start().map(Process::new), Ok)?;
        let waiting = process.waiting.clone();
        slot.insert(process).send(words, bytes, reply);
        drop(slot);
        outcome.recv().map_err(|_| {
            let ended = self.process.lock().take_if(|process| Arc::ptr_eq(&process.waiting, &waiting));
            // Its own words may quote a password.
            let output = format!("see {}", self.node.folder.join("relay.log").display());
            match ended.and_then(|mut process| process.child.wait().ok()?.code()) {
                Some(1) => Error::Tool { action: "setting up TLS and the login for the controllers", output },
                _ => Error::NotReady(format!("the relay to the controllers has ended; {output}")),
            }
        })
    }

    fn start(&self) -> Result<Child, Error> {
        let folder = &self.node.folder;
        // Kafka may be reading its own copy just now.
        let settings = self.node.write_settings_as("relay.properties")?;
        let source = folder.join("Relay.java");
        fs::write(&source, include_str!("Relay.java")).map_err(at(&source))?;
        let mut java = self.jars.java();
        java.args(["-Xmx128m", "-XX:+UseSerialGC", "-XX:+DisplayVMOutputToStderr"]);
        java.args(["-Xlog:disable".as_ref(), source.as_os_str(), settings.as_os_str()]);
        java.stderr(File::create(folder.join("relay.log")).map_err(at(folder))?);
        java.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().map_err(at("java".as_ref()))
    }
}

impl Process {
    fn new(mut child: Child) -> Self {
        let waiting = Arc::new(Mutex::new(Some(BTreeMap::new())));
        let output = child.stdout.take().expect("its output is piped");
        let shared = waiting.clone();
        std::thread::spawn(move || hand_out(output, &shared));
        Self { child, orders: 0, waiting }
    }

    /// If the process has ended, `reply` is dropped.
    fn send(&mut self, words: &str, bytes: &[u8], reply: Sender<Outcome>) {
        self.orders += 1;
        let number = self.orders.to_be_bytes();
        if let Some(waiting) = self.waiting.lock().as_mut() {
            waiting.insert(number.into(), reply);
        }
        if let Some(input) = &mut self.child.stdin {
            drop([&number, words.as_bytes(), bytes].iter().try_for_each(|frame| write_frame(input, frame)));
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        drop(self.child.kill().and_then(|()| self.child.wait()));
    }
}

/// Passes each outcome to the thread that waits for it, until the process ends.
fn hand_out(output: ChildStdout, waiting: &Waiting) {
    let mut output = BufReader::new(output);
    while let [Ok(number), Ok(complaint), Ok(answer)] = [(); 3].map(|()| read_frame(&mut output, u32::MAX)) {
        let outcome = if complaint.is_empty() { Ok(answer) } else { Err(String::from_utf8_lossy(&complaint).into()) };
        if let Some(reply) = waiting.lock().as_mut().and_then(|waiting| waiting.remove(&number)) {
            drop(reply.send(outcome));
        }
    }
    *waiting.lock() = None;
}
