//! What a run says about itself: the nodes' log lines, and counts of what was reached.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};

use super::scheduler::Scheduler;

const NOBODY: usize = usize::MAX;

/// How often each thing of interest happened.
pub type Coverage = BTreeMap<&'static str, u64>;

pub(crate) struct Witness {
    scheduler: Scheduler,
    is_traced: bool,
    running_node: AtomicUsize,
    /// The warnings and errors that were logged.
    pub warnings: Mutex<Vec<String>>,
    pub coverage: Mutex<Coverage>,
}

impl Witness {
    pub(super) fn new(scheduler: Scheduler, is_traced: bool) -> Self {
        let (warnings, coverage) = Default::default();
        Self { scheduler, is_traced, running_node: NOBODY.into(), warnings, coverage }
    }

    pub(crate) fn count(&self, what: &'static str, amount: impl Into<u64>) {
        *self.coverage.lock().entry(what).or_default() += amount.into();
    }

    pub(super) fn attributing_to<T>(&self, node: usize, work: impl FnOnce() -> T) -> T {
        self.running_node.store(node, Ordering::Relaxed);
        let output = work();
        self.running_node.store(NOBODY, Ordering::Relaxed);
        output
    }
}

impl Subscriber for Witness {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= if self.is_traced { Level::INFO } else { Level::WARN }
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let label = if field.name() == "message" { String::new() } else { format!(" {field}=") };
            write!(line, "{label}{value:?}").expect("a string takes anything");
        });
        if self.is_traced {
            let node = Some(self.running_node.load(Ordering::Relaxed)).filter(|&node| node != NOBODY);
            let speaker = node.map_or(String::new(), |node| format!("node {node}"));
            println!("{:>11.6} {speaker:<8} {line}", self.scheduler.now().as_secs_f64());
        }
        if *event.metadata().level() <= Level::WARN {
            self.warnings.lock().push(line);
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
