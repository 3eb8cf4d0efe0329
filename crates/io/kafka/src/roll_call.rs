//! Publishes the zones of the controllers that are at work, so that a client can tell which zones Kafka could do without.
//!
//! Kafka tells clients nothing of its controllers. But it lists the names of its brokers' settings, though not the values
//! of those that it does not know. So the active controller's watcher keeps one setting whose name says it all, such as
//! `tidewater.controllers.[2,["east","north","west"]]`: how many are needed, and the zone of each that keeps up.

use std::time::{Duration, Instant};

use crate::admin::{Answer, Controllers, Quorum, Seat};
use crate::metadata::Image;
use crate::wire::Wire;
use crate::{Error, Node, Voter};

/// `tidewater-storage` reads it.
const ROLL_PREFIX: &str = "tidewater.controllers.";
const ZONE_KEY: &str = "zone";
const INTERVAL: Duration = Duration::from_secs(1);
/// Every broker reloads its settings when the roll changes, so that comes well after any failover.
const ABSENT_AFTER_MS: i64 = 3000;

/// One controller's part in it.
pub(crate) struct RollCall {
    controllers: Controllers,
    own: Voter,
    zone: Option<String>,
    held: Instant,
}

impl RollCall {
    pub fn new(wire: &Wire, controller: &Node) -> Self {
        let listed = controller.controllers.iter().find(|voter| voter.id == controller.id).cloned();
        let own = listed.expect("a controller is among the controllers");
        let zone = controller.zone().map(String::from);
        Self { controllers: Controllers::new(wire.clone(), Vec::new()), own, zone, held: Instant::now() }
    }

    /// Posts this controller's zone, and the roll if it `is_active`, when that is due.
    pub fn step(&mut self, quorum: &Quorum, image: &Image, is_active: bool) -> Result<(), Error> {
        if self.held.elapsed() < INTERVAL {
            return Ok(());
        }
        self.held = Instant::now();
        if image.note(self.own.id, ZONE_KEY) != self.zone.as_deref() {
            return match &self.zone {
                Some(zone) => quorum.post(self.own.id, ZONE_KEY, zone),
                None => quorum.withdraw(self.own.id, ZONE_KEY),
            };
        }
        let posted = Vec::from_iter(image.shared_settings().filter(|name| name.starts_with(ROLL_PREFIX)));
        if !is_active || self.zone.is_none() && posted.is_empty() {
            return Ok(());
        }
        let Answer::Leads(Quorum { voters, .. }) = self.controllers.ask(&self.own)? else { return Ok(()) };
        let roll = roll(&voters, image);
        if posted == Vec::from_iter(roll.as_deref()) {
            return Ok(());
        }
        let stale = posted.into_iter().filter(|&name| Some(name) != roll.as_deref()).map(|name| (name.into(), None));
        quorum.alter_settings(String::new(), stale.chain(roll.clone().map(|name| (name, Some("true".into())))))
    }
}

/// There is none unless every controller at work has a zone, since one without may be in any.
fn roll(voters: &[Seat], image: &Image) -> Option<String> {
    let now_ms = voters.iter().map(|seat| seat.fetched_ms).max()?;
    let present = voters.iter().filter(|seat| now_ms - seat.fetched_ms < ABSENT_AFTER_MS);
    let mut zones = present.map(|seat| image.note(seat.id, ZONE_KEY)).collect::<Option<Vec<_>>>()?;
    zones.sort_unstable();
    Some(format!("{ROLL_PREFIX}{}", serde_json::json!([voters.len() / 2 + 1, zones])))
}
