//! The upgrade from release 0.1.0, whose workers kept the receipt of a gateway's last write while the store was out.
//!
//! A worker names that write to the witnesses, as its gateway would, and deletes the receipt once most have found it.

use tidewater_host::{Address, Host, PerLog};
use tidewater_protocol::anchor::{Anchors, Depth, LogRange, Motion};
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::rpc::ask_all;

use crate::limits::release_0_1::{CALL_LIMIT, PAUSE};

const FOLDER: &str = "milestones/entrusted";

pub(crate) async fn hand_in_receipts(host: Host, witnesses: Vec<Address>) {
    for key in host.cache.list(FOLDER).await.unwrap_or_default() {
        let last_write @ Some(_) = write_named_by(&key) else { continue };
        let motion = Motion { last_write, ..Motion::on_updates(LogRange::empty(0), Depth::Read) };
        let request = to_coordinator::Attest { motion };
        while 2 * ask_all(&host, &witnesses, &request, CALL_LIMIT).await.iter().flatten().flatten().count()
            <= witnesses.len()
        {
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
    let ranges = PerLog { updates: LogRange::of(write), control: LogRange::empty(0) };
    Some(Anchors { cluster: Some(cluster.parse().ok()?), losses_accepted: 0, ranges })
}
