//! What a run says about itself: the nodes' log lines, and counts of what was reached.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::{Debug, Write};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};

use super::scheduler::Scheduler;

thread_local! {
    static RUNNING_NODE: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Whether this thread is running a simulated node's code, and not the simulator's own.
pub fn is_in_node() -> bool {
    RUNNING_NODE.get().is_some()
}

/// Does some work on behalf of a node, or of the simulator.
pub(crate) fn attributing_to<T>(node: Option<usize>, work: impl FnOnce() -> T) -> T {
    let before = RUNNING_NODE.replace(node);
    let output = work();
    RUNNING_NODE.set(before);
    output
}

/// Makes a task a node's.
pub(super) fn attributed(node: usize, mut task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
    poll_fn(move |context| attributing_to(Some(node), || task.poll_unpin(context))).boxed()
}

/// A copy for the simulator to keep, so that the node's own can be freed.
pub(super) fn copy_for_record(bytes: &[u8]) -> Bytes {
    attributing_to(None, || Bytes::from_owner(bytes.to_vec()))
}

/// How often each thing of interest happened.
pub type Coverage = BTreeMap<&'static str, u64>;

/// The names of the events in nodes' logs that tell of something which nothing else shows.
const COUNTED_EVENTS: [&str; 13] = [
    "repairs",
    "workers that came back with their shares",
    "workers that came back too late",
    "repairs awaited",
    "shares that replacements loaded",
    "shares that were shared out",
    "refills that were full runs",
    "refills of the lost vertices alone",
    "graphs kept",
    "imports placed",
    "plans made",
    "skips of cutoffs",
    "overlapped supersteps",
];

pub(crate) struct Observer {
    scheduler: Scheduler,
    is_traced: bool,
    /// The warnings and errors that were logged.
    warnings: Mutex<Vec<String>>,
    coverage: Mutex<Coverage>,
}

impl Observer {
    pub(super) fn new(scheduler: Scheduler, is_traced: bool) -> Self {
        let (warnings, coverage) = Default::default();
        Self { scheduler, is_traced, warnings, coverage }
    }

    pub(crate) fn count(&self, what: &'static str, amount: impl Into<u64>) {
        *self.coverage.lock().entry(what).or_default() += amount.into();
    }

    /// How often this has been counted.
    pub(crate) fn times(&self, what: &str) -> u64 {
        self.coverage.lock().get(what).copied().unwrap_or(0)
    }

    pub(crate) fn coverage(&self) -> Coverage {
        self.coverage.lock().clone()
    }

    pub(crate) fn warnings(&self) -> Vec<String> {
        self.warnings.lock().clone()
    }

    pub(crate) fn has_warned(&self, words: &str) -> bool {
        self.warnings.lock().iter().any(|warning| warning.contains(words))
    }

    /// Removes the warnings with these words, which a scenario expects, and returns how many there were.
    pub(crate) fn take_warnings(&self, words: &str) -> usize {
        self.warnings.lock().extract_if(.., |warning| warning.contains(words)).count()
    }
}

impl Subscriber for Observer {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        let is_wanted = *metadata.level() <= if self.is_traced { Level::INFO } else { Level::WARN };
        metadata.is_event() && (is_wanted || COUNTED_EVENTS.contains(&metadata.name()))
    }

    fn event(&self, event: &Event<'_>) {
        if let Some(name) = COUNTED_EVENTS.into_iter().find(|&name| name == event.metadata().name()) {
            attributing_to(None, || self.count(name, 1_u64));
        }
        let mut line = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let label = if field.name() == "message" { String::new() } else { format!(" {field}=") };
            write!(line, "{label}{value:?}").expect("a string takes anything");
        });
        if self.is_traced {
            let speaker = RUNNING_NODE.get().map_or(String::new(), |node| format!("node {node}"));
            attributing_to(None, || println!("{:>11.6} {speaker:<8} {line}", self.scheduler.now().as_secs_f64()));
        }
        if *event.metadata().level() <= Level::WARN {
            attributing_to(None, || self.warnings.lock().push(line.clone()));
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
