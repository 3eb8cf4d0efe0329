//! A process ends with the status that its command chose, whatever its other threads are doing.

use std::process::Command;

use tidewater_harness::Process;

use crate::roles::Site;
use crate::{assert_refused, extend_and_check};

fn with_exit_handler(site: &Site, arguments: &[&str]) -> Command {
    site.command_with_library(arguments, concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/exit_handler.c"))
}

#[tokio::test]
async fn no_role_runs_the_exit_handlers_of_c_libraries() {
    let site = Site::new("");
    let nodes = ["coordinator", "gateway", "worker"].map(|role| Process::spawn(&mut with_exit_handler(&site, &[role])));
    extend_and_check(&site.client(), 0).await;
    assert_eq!(nodes.map(|mut node| node.stop().code()), [Some(0); 3]);

    let mut refused = with_exit_handler(&site, &["gateway", "--tokens=tokens"]);
    assert_refused(&mut refused, "tokens keep nobody out");
    assert!(Process::spawn(&mut refused).wait().code().is_some());
}
