//! Keeping a worker alive after a program has overflowed its stack, for long enough to say which program that was.
//!
//! Rust would abort at once, and every later epoch would meet the same data and do the same.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};
use std::{io, mem, ptr};

use libc::{c_int, c_void, siginfo_t};
use tidewater_compute::rounds::watch::running_program;

/// The size of each computing thread's stack.
pub const STACK_BYTES: usize = 8 << 20;
/// A fault this near to the stack's end is an overflow.
const GUARD_BYTES: usize = 1 << 20;
/// The thread may have stopped with a lock that the others need, so the kernel ends the process after this long.
const LIFE_SECONDS: u32 = 30;

static HAS_HAPPENED: AtomicBool = AtomicBool::new(false);
static INSTALLING: Mutex<()> = Mutex::new(());
static USUAL_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

thread_local! {
    static STACK_END: Cell<Option<usize>> = const { Cell::new(None) };
}

pub fn has_happened() -> bool {
    HAS_HAPPENED.load(Ordering::Relaxed)
}

/// Call it first on each thread that runs programs, whose stack has [`STACK_BYTES`].
pub fn catch_on_this_thread() -> io::Result<()> {
    // SAFETY: all zeros are a valid `sigaction`.
    let [mut action, mut usual]: [libc::sigaction; 2] = unsafe { mem::zeroed() };
    STACK_END.set((&raw const action).addr().checked_sub(STACK_BYTES));
    action.sa_sigaction = on_fault as *const () as usize;
    // Rust gives each of its threads a second stack for signals.
    action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
    // Only the first caller finds the usual action.
    let _turn = INSTALLING.lock();
    // SAFETY: both pointers are valid, and the handler does only what a signal handler may.
    if unsafe { libc::sigaction(libc::SIGSEGV, &action, &mut usual) } != 0 {
        return Err(io::Error::last_os_error());
    }
    USUAL_ACTION.get_or_init(|| usual);
    Ok(())
}

extern "C" fn on_fault(signal: c_int, about: *mut siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and every function here is async-signal-safe.
    unsafe {
        let is_overflow = STACK_END.get().is_some_and(|end| end.abs_diff((*about).si_addr().addr()) < GUARD_BYTES);
        if is_overflow && running_program().is_some() {
            HAS_HAPPENED.store(true, Ordering::Relaxed);
            libc::alarm(LIFE_SECONDS);
            loop {
                libc::pause();
            }
        }
        // The fault recurs once this returns, and then takes its usual course.
        libc::sigaction(signal, USUAL_ACTION.get().map_or(ptr::null(), ptr::from_ref), ptr::null_mut());
    }
}
