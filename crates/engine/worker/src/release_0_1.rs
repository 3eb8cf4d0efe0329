//! The upgrade from release 0.1.0, whose workers kept the receipt of a gateway's last write while the store was out.
//!
//! A worker names that write to the coordinators, as its gateway would, and deletes the receipt once one has found it.

use tidewater_host::{Address, Host};
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::rpc::ask_all;

use crate::limits::release_0_1::{CALL_LIMIT, PAUSE};

const FOLDER: &str = "milestones/entrusted";

pub(crate) async fn hand_in_receipts(host: Host, coordinators: Vec<Address>) {
    for key in host.cache.list(FOLDER).await.unwrap_or_default() {
        let last_write @ Some(_) = write_named_by(&key) else { continue };
        let request = to_coordinator::Compare { read: None, last_write };
        while !ask_all(&host, &coordinators, &request, CALL_LIMIT).await.contains(&Some(Ok(()))) {
            host.runtime.sleep(PAUSE).await;
        }
        // A failure is left to the next start.
        drop(host.cache.delete(&key).await);
    }
}

fn write_named_by(key: &str) -> Option<Anchors> {
    let (name, checksum) = key.strip_prefix(FOLDER)?.strip_prefix('/')?.split_once('_')?;
    let [cluster, _, _, _, position] = Vec::from_iter(name.split('-'))[..] else { return None };
    let write = RecordId { position: position.parse().ok()?, checksum: u64::from_str_radix(checksum, 16).ok()? };
    Some(Anchors::of_write(Some(cluster.parse().ok()?), 0, write))
}
