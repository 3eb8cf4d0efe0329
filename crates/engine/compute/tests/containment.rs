//! A panic is told to be the engine's own by its file, which may be in another crate than the one that catches it.
#![cfg(test)]

use std::panic::catch_unwind;

use tidewater_exchange::SendBuffers;
use tidewater_protocol::containment::call;

#[test]
fn the_engines_own_panic_is_not_contained_though_a_program_had_called_it() {
    let address_nobody = || SendBuffers::default().to(usize::MAX).len();
    assert!(catch_unwind(|| drop(call("mine", address_nobody))).is_err());
}
