//! SeaweedFS, the real S3 server that tests run against.

use std::path::Path;
use std::process::Command;

pub use tidewater_seaweed::weed;

/// The server takes any credentials, but a client that has none goes looking for some.
pub const S3_CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "tidewater"), ("AWS_SECRET_ACCESS_KEY", "only-for-tests")];

/// What runs one server in `folder`.
/// It takes eight ports from `port`: master, volume server, filer and S3, each followed by one for gRPC.
/// They must come from [`Ports::reserve_for_seaweed`](crate::Ports::reserve_for_seaweed).
pub fn weed_server(folder: &Path, port: u16) -> Command {
    let mut command = Command::new(weed());
    command.current_dir(folder).args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-filer", "-s3"]);
    command.args(["-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=40"]);
    command.args(["-s3.port.iceberg=0", "-s3.port.lance=0"]);
    for (service, port) in ["master", "volume", "filer", "s3"].into_iter().zip((port..).step_by(2)) {
        command.args([format!("-{service}.port={port}"), format!("-{service}.port.grpc={}", port + 1)]);
    }
    command
}
