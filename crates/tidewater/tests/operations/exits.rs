//! A process ends with the status that its command chose, whatever the threads of its Kafka clients are doing.

use tidewater_harness::Process;

use crate::roles::Site;
use crate::{assert_refused, extend_and_check};

const CRASH_AT_CLEANUP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/exit_handler.c");

#[test]
fn openssl_frees_nothing_when_a_command_that_has_used_kafka_exits() {
    let site = Site::new("");
    let from = format!("--from=kafka://127.0.0.1:{}", site.ports.at(9));
    let mut convert =
        Process::spawn(&mut site.command_with_library(&["convert", "--log=replicated", &from], CRASH_AT_CLEANUP));
    assert_eq!(convert.wait().code(), Some(1));
    assert!(convert.output().contains("cannot reach the old logs"));
}

#[tokio::test]
async fn nor_does_it_when_a_role_exits_or_a_start_is_refused() {
    let site = Site::new("");
    let nodes = ["coordinator", "gateway", "worker"]
        .map(|role| Process::spawn(&mut site.command_with_library(&[role], CRASH_AT_CLEANUP)));
    extend_and_check(&site.client(), 0).await;
    assert_eq!(nodes.map(|mut node| node.stop().code()), [Some(0); 3]);

    let mut refused = site.command_with_library(&["gateway", "--tokens=tokens"], CRASH_AT_CLEANUP);
    assert_refused(&mut refused, "tokens keep nobody out");
    assert!(Process::spawn(&mut refused).wait().code().is_some());
}
