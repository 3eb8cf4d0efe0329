//! Starting and stopping processes, and being stopped.

use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;
use tokio::signal::unix::{SignalKind, signal};

/// How long a process may take to leave by itself.
const GRACE: Duration = Duration::from_secs(5);

/// This very binary, with whatever vertex programs it was built with.
#[derive(Clone)]
pub struct OwnBinary(PathBuf);

impl OwnBinary {
    /// Asks now, because the answer is useless once the file has been replaced.
    pub fn find() -> Result<Self> {
        Ok(Self(std::env::current_exe().context("cannot find this program's own file")?))
    }

    /// A command that runs it, and logs the way this process does.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.0);
        if crate::logging::is_json() {
            command.env("TIDEWATER_JSON_LOGS", "true");
        }
        command
    }
}

/// Runs this process's command again in its place, so that it needs no supervisor for that. It returns only if that fails.
pub fn start_again(reason: impl std::fmt::Display) -> anyhow::Error {
    tracing::warn!("starting again: {reason}");
    // An upgrade may have replaced its file.
    let own = std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
    let failure = Command::new(own).args(std::env::args_os().skip(1)).exec();
    anyhow::anyhow!("{reason}, and it cannot start itself again: {failure}")
}

/// Starts listening for SIGINT and SIGTERM. The future completes at the first.
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Completes when standard input ends. A pipe does when the last process that holds its other end has gone.
pub async fn stdin_closed() {
    let (sender, closed) = tokio::sync::oneshot::channel();
    // On one of the runtime's threads, the read would keep this process from ending for any other reason.
    std::thread::spawn(move || sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    drop(closed.await);
}

/// Starts a child that cannot outlive the calling thread.
pub fn spawn(command: Command) -> io::Result<Child> {
    let mut command = tokio::process::Command::from(command);
    #[cfg(target_os = "linux")]
    die_with_parent(&mut command);
    command.kill_on_drop(true).spawn()
}

/// Has the kernel kill the child when this thread ends, which works even if we are killed and it is frozen.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn die_with_parent(command: &mut tokio::process::Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};

    let parent = getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: between fork and exec, `arm` makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}

/// Asks a child to end, and kills it if it does not.
pub async fn stop(mut child: Child) {
    let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.try_into().ok()?)) else { return };
    // A frozen process hears the first signal only after the second.
    let asked = [Signal::TERM, Signal::CONT].into_iter().try_for_each(|signal| kill_process(pid, signal));
    if asked.is_err() || tokio::time::timeout(GRACE, child.wait()).await.is_err() {
        drop(child.kill().await);
    }
}

pub fn was_killed(status: ExitStatus) -> bool {
    [Signal::KILL, Signal::TERM, Signal::INT].iter().any(|signal| status.signal() == Some(signal.as_raw()))
}
