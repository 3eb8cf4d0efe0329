//! What the loss of each zone would cost, given where the nodes are that work just now.

use std::collections::BTreeSet;

use tidewater_cluster::control::Control;
use tidewater_host::LogCopies;

use super::PROBE_LIMIT;

/// `None` stands for all the nodes that were given no zone, which may be in one.
type Zone = Option<String>;

/// What the cluster would not survive of one zone's loss.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneLoss {
    /// `None` for the nodes that have no zone.
    pub zone: Option<String>,
    /// Worst first. It is empty if nothing that can be judged would stop writes or results.
    pub harms: Vec<ZoneHarm>,
    /// What the cluster needs too, and may lose with this zone for all that it can tell.
    pub unjudged: Vec<&'static str>,
}

/// One consequence of losing a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ZoneHarm {
    #[error("acknowledged writes could be lost, as enough copies of the logs are there to take one alone")]
    LosesWrites,
    #[error("writes would stop, as too few copies of the logs are in sync elsewhere")]
    StopsLogs,
    #[error("results would stand still until a recovery, as no replica is in step wholly elsewhere")]
    StopsResults,
}

/// The zones of everything that the cluster needs.
#[derive(Default)]
pub(super) struct ZoneLayout {
    /// Of each log that can tell.
    logs: Vec<LogCopies>,
    /// Of the workers of each replica that is in step and serves readers.
    replicas: Vec<BTreeSet<Zone>>,
}

impl ZoneLayout {
    pub(super) async fn probe(control: &Control) -> Self {
        let host = control.host();
        let mut logs = Vec::new();
        for log in [&host.updates, &host.control] {
            let unknown = || LogCopies { zones: vec![None], required: 1 };
            logs.push(host.runtime.within(PROBE_LIMIT, log.copies()).await.flatten().unwrap_or_else(unknown));
        }
        let replicas = control.read(|state| {
            let serving = state
                .epochs()
                .filter(|epoch| !state.replica(epoch.replica).is_shadow() && state.is_in_step(epoch.replica));
            serving.map(|epoch| epoch.members.iter().map(|member| member.zone.clone()).collect()).collect()
        });
        Self { logs, replicas }
    }

    pub(super) fn losses(&self) -> Vec<ZoneLoss> {
        let of_logs = self.logs.iter().flat_map(|log| &log.zones);
        let zones = BTreeSet::from_iter(of_logs.chain(self.replicas.iter().flatten()).cloned());
        let loss = |zone| ZoneLoss { harms: self.harms(&zone), zone, unjudged: vec!["gateways", "the store"] };
        zones.into_iter().map(loss).collect()
    }

    fn harms(&self, lost: &Zone) -> Vec<ZoneHarm> {
        let left = |zones: &[Zone]| zones.iter().filter(|zone| *zone != lost).count();
        let harms = [
            (ZoneHarm::LosesWrites, self.logs.iter().any(|log| log.zones.len() - left(&log.zones) >= log.required)),
            (ZoneHarm::StopsLogs, self.logs.iter().any(|log| left(&log.zones) < log.required)),
            (ZoneHarm::StopsResults, self.replicas.iter().all(|zones| zones.contains(lost))),
        ];
        harms.into_iter().filter_map(|(harm, follows)| follows.then_some(harm)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::ZoneHarm::*;
    use super::*;

    /// Each letter is a node's zone.
    fn harms(copies: &str, replicas: &[&str]) -> Vec<Vec<ZoneHarm>> {
        layout(copies, replicas).losses().into_iter().map(|loss| loss.harms).collect()
    }

    fn layout(copies: &str, replicas: &[&str]) -> ZoneLayout {
        let zones = |letters: &str| Vec::from_iter(letters.chars().map(|letter| Some(letter.to_string())));
        ZoneLayout {
            logs: vec![LogCopies { zones: zones(copies), required: 3 }],
            replicas: replicas.iter().map(|letters| BTreeSet::from_iter(zones(letters))).collect(),
        }
    }

    #[test]
    fn each_zone_is_charged_with_what_would_be_left_too_short() {
        assert_eq!(harms("aabbc", &["a", "b"]), [[]; 3]);
        assert_eq!(harms("aabc", &["a", "b"]), [vec![StopsLogs], vec![], vec![]]);
        assert_eq!(harms("aaabc", &["a", "b"])[0], [LosesWrites, StopsLogs]);
        assert_eq!(harms("aabbc", &["ab", "b"]), [vec![], vec![StopsResults], vec![]]);
    }
}
