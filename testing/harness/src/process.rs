//! A process that cannot outlive its test.

use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use crate::wait_for;

/// A child process. Dropping it kills it, and shows its output if the test is failing.
///
/// ```
/// use std::process::Command;
///
/// use tidewater_harness::{Process, wait_for};
///
/// let mut process = Process::spawn(Command::new("sh").args(["-c", "echo ready; exec sleep 600"]));
/// wait_for("it to be ready", || process.output().contains("ready").then_some(()));
/// assert_eq!(process.ended(), None);
/// ```
pub struct Process {
    child: Child,
    output: NamedTempFile,
    is_shown: bool,
}

impl Process {
    /// Starts a command, and collects what it prints.
    pub fn spawn(command: &mut Command) -> Self {
        let output = tempfile::Builder::new().append(true).tempfile().expect("a file for the output");
        let sink = || output.as_file().try_clone().expect("a file descriptor");
        let child = command.stdin(Stdio::null()).stdout(sink()).stderr(sink()).spawn();
        Self { child: child.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}")), output, is_shown: false }
    }

    /// Its process id.
    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// All that it has printed so far.
    pub fn output(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(self.output.path()).unwrap_or_default()).into()
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("the state of a child")
    }

    /// How it ended and the last line that it printed, if it has ended.
    pub fn last_words(&mut self) -> Option<String> {
        Some(format!("ended ({}): {}", self.ended()?, self.output().lines().last().unwrap_or_default()))
    }

    /// Prints its output now, and not when it is dropped, so that a summary can come after it. Returns that output.
    pub fn show_output(&mut self) -> String {
        let output = self.output();
        eprintln!("--- process {}\n{output}", self.child.id());
        self.is_shown = true;
        output
    }

    /// Waits for it to end by itself.
    pub fn wait(&mut self) -> ExitStatus {
        wait_for("a process to end", || self.ended())
    }

    /// Asks it to stop, and waits until it has.
    pub fn stop(&mut self) -> ExitStatus {
        if self.ended().is_none() {
            kill_process(self.pid(), Signal::TERM).expect("a child can be signalled");
        }
        self.wait()
    }

    /// Kills it. The kernel takes a supervisor's nodes along.
    pub fn crash(&mut self) {
        self.child.kill().expect("a child can be killed");
        self.wait();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.crash();
        if std::thread::panicking() && !self.is_shown {
            self.show_output();
        }
    }
}
