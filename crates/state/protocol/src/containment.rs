//! Telling a program's panic from the engine's, so that the first costs one program and the second a whole node.
//!
//! A panic is a program's if it unwinds through a call that was made with `blame`, unless it began in the engine's
//! own code: a program calls back into that, to read its neighbours for example. Nothing is done until there is a
//! panic, so the calls in the innermost loops cost no more than they would without this.

use std::any::Any;
use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe, Location};
use std::path::Path;
use std::pin::pin;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use crate::control::{Cause, SwitchOff};
use crate::limits::containment::MESSAGE_CHARACTERS_MAX;

/// The crates whose code runs within a program's calls and keeps the engine's invariants.
const OWN_CRATES: [&str; 14] = [
    "base/host",
    "engine/compute",
    "engine/exchange",
    "engine/graph",
    "engine/lanes",
    "engine/publish",
    "engine/shard",
    "engine/worker",
    "serve/coordinator",
    "serve/frontend",
    "state/cluster",
    "state/protocol",
    "state/quorum",
    "state/sources",
];

static ABORTS: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Whether this thread is within [`contain`].
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
    /// Whether it is within [`quietly`].
    static IS_QUIET: Cell<bool> = const { Cell::new(false) };
    /// Where its last panic began.
    static ORIGIN: Cell<Option<Origin>> = const { Cell::new(None) };
    /// The innermost program that the present panic has unwound through.
    static BLAMED: Cell<Option<&'static str>> = const { Cell::new(None) };
}

enum Origin {
    Engine,
    /// This file and line.
    Elsewhere(String),
    /// [`broken_rule`], whose own line would tell a program's author nothing.
    Rule,
}

impl Origin {
    fn of(location: &Location) -> Self {
        let crates = Path::new(file!()).ancestors().nth(4).unwrap_or(Path::new(""));
        if location.file() == file!() {
            Self::Rule
        } else if OWN_CRATES.iter().any(|name| Path::new(location.file()).starts_with(crates.join(name).join("src"))) {
            Self::Engine
        } else {
            Self::Elsewhere(format!("{}:{}", location.file(), location.line()))
        }
    }
}

/// From now on, a panic that cannot be a program's ends the process at once, on whichever thread it is. Otherwise it
/// would end only its own task, and the node would go on with a broken invariant.
pub fn abort_on_other_panics() {
    ABORTS.store(true, Ordering::Relaxed);
    watch_panics();
}

/// Runs some of a program's code, and returns its panic, if any, as a reason to switch it off.
///
/// ```
/// let failure = tidewater_protocol::containment::call("mine", || std::panic::resume_unwind(Box::new("oops")));
/// assert_eq!(failure.unwrap_err().to_string(), r#"the program "mine" panicked: oops"#);
/// ```
pub fn call<T>(program: &'static str, code: impl FnOnce() -> T) -> Result<T, SwitchOff> {
    contain(|| blame(program, code))
}

/// The same for code that waits.
pub async fn call_async<T>(program: &'static str, code: impl Future<Output = T>) -> Result<T, SwitchOff> {
    let mut code = pin!(code);
    contain_async(poll_fn(|context| blame(program, || code.as_mut().poll(context)))).await
}

/// Runs work of the engine's that calls programs. A panic that is not one of theirs goes on unwinding.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, SwitchOff> {
    watch_panics();
    let was_contained = IS_CONTAINED.replace(true);
    ORIGIN.set(None);
    BLAMED.set(None);
    // Whoever gets the error drops all that the work had borrowed mutably.
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.map_err(|payload| match (BLAMED.take(), ORIGIN.take()) {
        _ if let Some(PassedOn(failure)) = payload.downcast_ref() => failure.clone(),
        (None, _) | (_, Some(Origin::Engine)) => {
            if ABORTS.load(Ordering::Relaxed) && !was_contained {
                std::process::abort();
            }
            ORIGIN.set(Some(Origin::Engine));
            panic::resume_unwind(payload)
        }
        (Some(program), origin) => {
            let mut detail = String::from_iter(message(&*payload).chars().take(MESSAGE_CHARACTERS_MAX));
            if let Some(Origin::Elsewhere(place)) = origin {
                detail = format!("{detail} (at {place})");
            }
            SwitchOff { program: program.into(), cause: Cause::Panic, detail }
        }
    })
}

/// A failure on its way from one thread's [`contain`] to another's.
struct PassedOn(SwitchOff);

/// Has the [`contain`] around this call return a failure that was contained on another thread.
pub fn pass_on(failure: SwitchOff) -> ! {
    panic::resume_unwind(Box::new(PassedOn(failure)))
}

/// The same for work that waits.
pub async fn contain_async<T>(work: impl Future<Output = T>) -> Result<T, SwitchOff> {
    let mut work = pin!(work);
    poll_fn(|context| match contain(|| work.as_mut().poll(context)) {
        Ok(poll) => poll.map(Ok),
        Err(failure) => Poll::Ready(Err(failure)),
    })
    .await
}

/// Drops a program. Its work is done by then, so a panic is only printed. Another may be unwinding meanwhile.
pub fn discard<T>(name: &'static str, program: T) {
    let unwinding = (BLAMED.take(), ORIGIN.take());
    drop(call(name, || drop(program)));
    BLAMED.set(unwinding.0);
    ORIGIN.set(unwinding.1);
}

/// Runs `work` without printing the panics of the programs in it, for a test that provokes hundreds.
pub fn quietly<T>(work: impl FnOnce() -> T) -> T {
    let was_quiet = IS_QUIET.replace(true);
    let output = work();
    IS_QUIET.set(was_quiet);
    output
}

/// Calls a program, somewhere within [`contain`].
#[inline(always)]
pub fn blame<T>(program: &'static str, code: impl FnOnce() -> T) -> T {
    struct OnUnwinding(&'static str);

    impl Drop for OnUnwinding {
        #[cold]
        fn drop(&mut self) {
            BLAMED.set(BLAMED.get().or(Some(self.0)));
        }
    }

    let guard = OnUnwinding(program);
    let output = code();
    std::mem::forget(guard);
    output
}

/// Panics on behalf of a program that has asked the engine for what it may not have.
#[cold]
pub fn broken_rule(rule: &'static str) -> ! {
    panic!("{rule}")
}

/// Only a hook is told where a panic began.
fn watch_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let origin = panic.location().map(Origin::of);
            let may_be_contained = IS_CONTAINED.get() && !matches!(origin, Some(Origin::Engine));
            if !(may_be_contained && IS_QUIET.get()) {
                report(panic);
            }
            if !may_be_contained && ABORTS.load(Ordering::Relaxed) {
                std::process::abort();
            }
            ORIGIN.set(origin);
        }));
    });
}

fn message(payload: &(dyn Any + Send)) -> &str {
    let text = payload.downcast_ref::<String>().map(String::as_str);
    text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("it gave no message")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Panics in a library, as a program might.
    fn overflow() -> u8 {
        std::hint::black_box([200_u8, 200]).into_iter().sum()
    }

    fn goes_on_unwinding<T>(work: impl FnOnce() -> T) -> bool {
        panic::catch_unwind(AssertUnwindSafe(|| drop(contain(work)))).is_err()
    }

    #[test]
    fn each_of_the_engines_crates_is_where_it_is_looked_for() {
        for name in OWN_CRATES {
            assert!(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(name).join("src").is_dir(), "{name}");
        }
    }

    #[test]
    fn the_innermost_program_is_blamed() {
        let failure = call("outer", || blame("inner", || broken_rule("a rule"))).unwrap_err();
        assert_eq!(failure, SwitchOff { program: "inner".into(), cause: Cause::Panic, detail: "a rule".into() });
    }

    #[test]
    fn a_panic_outside_any_program_is_not_contained_even_after_one_that_was() {
        assert!(!goes_on_unwinding(|| blame("mine", overflow)));
        assert!(goes_on_unwinding(overflow));
        assert!(goes_on_unwinding(|| (blame("mine", || ()), overflow())));
    }
}
