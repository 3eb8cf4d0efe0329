//! The life of one supervised node.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tidewater_command::fatal::{self, Fatal, fatal};
use tokio::process::Child;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Node, Phase, Running, RunningNodes, process, rotation};

/// The pause before a restart doubles from the first of these to the second, while a node keeps dying young.
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const EARLY_DEATH: Duration = Duration::from_secs(2);
/// How much of the end of a node's output is searched for its last words.
const TAIL_BYTES: u64 = 4096;

pub struct Monitor {
    node: Node,
    number: usize,
    running_nodes: watch::Sender<RunningNodes>,
    phase: watch::Receiver<Phase>,
    lock: Option<Arc<File>>,
}

impl Monitor {
    pub fn new(
        node: Node,
        number: usize,
        running_nodes: watch::Sender<RunningNodes>,
        phase: watch::Receiver<Phase>,
        lock: Option<Arc<File>>,
    ) -> Self {
        Self { node, number, running_nodes, phase, lock }
    }

    /// Returns when told to stop, or with the reason why the node cannot be kept running.
    pub async fn run(mut self) -> Result<()> {
        let mut child = None;
        let mut phase = self.phase.clone();
        let rotating = rotation::keep_rotating(self.node.output.clone());
        tokio::select! {
            biased;
            _ = phase.wait_for(|&phase| phase == Phase::Stopping) => {}
            error = self.keep_running(&mut child) => return Err(error),
            never = rotating => match never {},
        }
        if let Some(child) = child {
            process::stop(child).await;
        }
        Ok(())
    }

    async fn keep_running(&mut self, child: &mut Option<Child>) -> anyhow::Error {
        let mut pause = SHORTEST_PAUSE;
        loop {
            let born = Instant::now();
            let death = self.live(child).await;
            let starting = *self.phase.borrow() == Phase::Starting;
            match death {
                Err(error) if starting || error.is::<Fatal>() => return error,
                Err(error) => tracing::warn!("{error:#}; restarting it"),
                Ok(status) => tracing::warn!("{} ended ({status}); restarting it", self.node.name),
            }
            pause = if born.elapsed() < EARLY_DEATH { LONGEST_PAUSE.min(pause * 2) } else { SHORTEST_PAUSE };
            sleep(pause).await;
        }
    }

    /// Runs the node once. Being killed from outside is no error of the node's.
    async fn live(&mut self, child: &mut Option<Child>) -> Result<ExitStatus> {
        let started = self.start().with_context(|| format!("cannot start {}", self.node.name))?;
        let status = child.insert(started).wait().await?;
        if status.success() || process::was_killed(status) {
            return Ok(status);
        }
        let Node { name, output, .. } = &self.node;
        let error = match output {
            // A signal from outside leaves no words of its own.
            Some(output) if status.code().is_none() => {
                anyhow!("{name} failed: {} ({status}; see {})", last_words(output, status), output.display())
            }
            Some(output) => anyhow!("{name} failed: {} (see {})", last_words(output, status), output.display()),
            None => anyhow!("{name} failed ({status})"),
        };
        Err(if status.code() == Some(fatal::EXIT_CODE.into()) { fatal(error) } else { error })
    }

    fn start(&self) -> Result<Child> {
        let Node { name, role, replica, zone, dir, output, launch } = &self.node;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let mut command = launch();
        command.stdin(self.lock.as_ref().map_or(Ok(Stdio::null()), |lock| lock.try_clone().map(Stdio::from))?);
        if let Some(output) = output {
            output.parent().map(fs::create_dir_all).transpose()?;
            let file = File::options().create(true).append(true).open(output)?;
            command.stdout(file.try_clone()?).stderr(file);
        }
        let child = process::spawn(command)?;
        let pid = child.id().context("it has no process id")?;
        let running =
            Running { name: name.clone(), role, replica: *replica, zone: zone.clone(), pid, dir: dir.clone() };
        self.running_nodes.send_modify(|running_nodes| drop(running_nodes.insert(self.number, running)));
        Ok(child)
    }
}

/// Other threads may log a few lines between a node's error and its exit.
const STRAGGLERS_MAX: usize = 3;

/// The error with which a node's output ends, or else its last line that says something.
fn last_words(output: &Path, status: ExitStatus) -> String {
    let read_tail = || {
        let mut file = File::open(output)?;
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
        let mut tail = Vec::new();
        file.read_to_end(&mut tail).map(|_| tail)
    };
    let tail = read_tail().unwrap_or_default();
    let tail = String::from_utf8_lossy(&tail);
    reason_in(&tail).map_or_else(|| status.to_string(), Into::into)
}

fn reason_in(tail: &str) -> Option<&str> {
    // Stack traces are indented, and a panic ends with a note on how to get one.
    let says_something = |line: &&str| !line.is_empty() && !line.starts_with([' ', '\t']) && !line.starts_with("note:");
    let mut lines = tail.lines().rev().filter(says_something);
    let error = lines.clone().take(1 + STRAGGLERS_MAX).find_map(|line| line.strip_prefix("error: "));
    error.or_else(|| lines.next())
}

#[cfg(test)]
mod tests {
    use super::reason_in;

    #[test]
    fn a_line_that_another_thread_logs_while_a_node_ends_does_not_hide_its_error() {
        let output = "INFO leading\nerror: the log is blank\nERROR task 123 was cancelled\n";
        assert_eq!(reason_in(output), Some("the log is blank"));
    }

    #[test]
    fn the_error_of_an_earlier_start_is_not_blamed() {
        let output = "error: old\nINFO a\nINFO b\nINFO c\npanicked\n  frame\nnote: backtrace\n";
        assert_eq!(reason_in(output), Some("panicked"));
    }
}
