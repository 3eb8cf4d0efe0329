//! Speaks to secured controllers through `Relay.java`, which is given the node's own settings.
//!
//! So whatever key store, login or provider works for Kafka works here, and admits exactly those whom Kafka admits.

use std::fs::{self, File};
use std::io;
use std::process::{Child, Stdio};
use std::time::Duration;

use crate::wire::{read_frame, write_frame};
use crate::{Error, Jars, Node, at};

/// What the other end said, or why it could not be reached.
type Outcome = Result<Vec<u8>, String>;

pub(crate) struct Relay {
    node: Node,
    jars: Jars,
    /// Started when it is first needed. It ends when its standard input closes.
    process: Option<Child>,
}

impl Relay {
    pub fn new(node: Node, jars: Jars) -> Self {
        Self { node, jars, process: None }
    }

    pub fn call(&mut self, address: &str, request: &[u8], limit: Duration) -> Result<Outcome, Error> {
        self.order(&format!("call {address} {}", limit.as_millis()), request)
    }

    pub fn listen(&mut self, address: &str, answer: &[u8]) -> Result<Outcome, Error> {
        self.order(&format!("listen {address}"), answer)
    }

    /// Those that it has answered since the last call.
    pub fn requests(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        let frames = self.order("requests", &[])?.map_err(Error::NotReady)?;
        let mut frames = &frames[..];
        Ok(std::iter::from_fn(|| read_frame(&mut frames, u32::MAX).ok()).collect())
    }

    pub fn stop_listening(&mut self) {
        if self.process.is_some() {
            drop(self.order("close", &[]));
        }
    }

    fn order(&mut self, words: &str, bytes: &[u8]) -> Result<Outcome, Error> {
        let mut process = self.process.take().map_or_else(|| self.start(), Ok)?;
        let mut exchange = || {
            let pipes = process.stdin.as_mut().zip(process.stdout.as_mut());
            let (input, output) = pipes.ok_or(io::ErrorKind::BrokenPipe)?;
            write_frame(input, words.as_bytes())?;
            write_frame(input, bytes)?;
            io::Result::Ok((read_frame(output, u32::MAX)?, read_frame(output, u32::MAX)?))
        };
        let Ok((complaint, answer)) = exchange() else {
            // Its own words may quote a password.
            let output = format!("see {}", self.node.folder.join("relay.log").display());
            return Err(match process.wait().ok().and_then(|status| status.code()) {
                Some(1) => Error::Tool { action: "setting up TLS and the login for the controllers", output },
                _ => Error::NotReady(format!("the relay to the controllers has ended; {output}")),
            });
        };
        self.process = Some(process);
        Ok(if complaint.is_empty() { Ok(answer) } else { Err(String::from_utf8_lossy(&complaint).into()) })
    }

    fn start(&self) -> Result<Child, Error> {
        let (settings, folder) = (self.node.write_settings()?, &self.node.folder);
        let source = folder.join("Relay.java");
        fs::write(&source, include_str!("Relay.java")).map_err(at(&source))?;
        let mut java = self.jars.java();
        java.args(["-Xmx128m", "-XX:+UseSerialGC", "-XX:+DisplayVMOutputToStderr"]);
        java.args(["-Xlog:disable".as_ref(), source.as_os_str(), settings.as_os_str()]);
        java.stderr(File::create(folder.join("relay.log")).map_err(at(folder))?);
        java.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().map_err(at("java".as_ref()))
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        drop(self.process.take().map(|mut process| process.kill().and_then(|()| process.wait())));
    }
}
