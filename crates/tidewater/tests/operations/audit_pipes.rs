//! An audit log that is a pipe gets each mark's outcome, even through a crash.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::process::Command;

use tidewater_client::Wanted;
use tidewater_harness::Process;
use tidewater_model::{Batch, Change, Source};

use crate::roles::{Site, await_output};

#[tokio::test]
async fn the_successor_of_a_gateway_that_was_killed_writes_the_outcomes_that_it_owes_to_a_pipe() {
    // A container's standard output is a pipe that has no name.
    for is_nameless in [false, true] {
        let site = Site::new("");
        let pipe = site.folder.path().join("pipe");
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let ends = File::options().read(true).write(true).open(&pipe).unwrap();
        let descriptor = format!("/proc/{}/fd/{}", std::process::id(), ends.as_raw_fd());
        let reader = Process::spawn(Command::new("cat").arg(&descriptor));
        if is_nameless {
            std::fs::remove_file(&pipe).unwrap();
        }
        let gateway = || site.start(&["gateway", "--audit", if is_nameless { &descriptor } else { "pipe" }]);
        let (mut first, _coordinator) = (gateway(), site.start(&["coordinator"]));
        let mut worker = site.start(&["worker"]);
        site.client().status(Wanted::LATEST).await.unwrap();

        worker.crash();
        let flag = Batch::numbered(Source::new("desk").unwrap(), 0, [Change::Flag(100)]);
        let position = site.client().write(&flag).await.unwrap();
        first.crash();
        let _successors = [gateway(), site.start(&["worker"])];
        await_output(&reader, &format!(r#""position":{position},"marks":"#));
        assert!(reader.output().contains(r#""action":"flag","subscriber":100"#), "{}", reader.output());
    }
}
