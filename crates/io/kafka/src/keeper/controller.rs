//! A controller that has been restarted votes only where it cannot outvote a longer log.
//!
//! A decision is on two controllers of three. If one of those goes back to an old disk, it and the third are a majority
//! that has never heard of the decision. So while the others have a leader, a controller waits until they both have
//! everything. While they have none, it stands in for Kafka on its port and tells them how far its log reaches. The
//! two that reach furthest start first, and the third when they have a leader. If one stays away, two go on only once
//! the brokers have confirmed that they lack nothing: see [`testimony`].
//!
//! An empty disk gets a new identity, which has no vote until it has caught up. Only if no controller has ever known
//! of an election is the cluster founded.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::scrubber::Scrubber;
use super::testimony::{self, Testimony};
use super::{Damage, Duty, Post, Restart};
use crate::admin::{Answer, METADATA_TOPIC, Quorum, stand_in_answer};
use crate::history::History;
use crate::wire::StandIn;
use crate::{Error, Node, Watcher, disk, metadata, repair, zones};

/// How long a controller may stay away before it counts as lost, and the others go on without its word.
const ABSENCE_LIMIT: Duration = Duration::from_secs(30);
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// Once this many more have found no leader and a slow disk than have not, a controller in a zone writes less often.
/// They outlast an ordinary election.
const SLOW_SURVEYS_MAX: u32 = 6;
/// Time for the others to ask once more, before the port falls silent while Kafka starts.
const LINGER: Duration = Duration::from_millis(300);

/// What a controller that waits has on its disk. A greater one has every decision that a lesser one has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Holding {
    Unformatted,
    Damaged,
    Log { epoch: i32, end: i64 },
}

impl Holding {
    fn reach(self) -> (i32, i64) {
        if let Self::Log { epoch, end } = self { (epoch, end) } else { (0, 0) }
    }

    fn is_pristine(self) -> bool {
        matches!(self, Self::Unformatted | Self::Log { end: 0, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Peer {
    Waiting(Holding),
    /// And whether it has never known of an election.
    Running(bool),
}

#[derive(Default)]
pub(super) struct Controller {
    stand_in: Option<(Holding, StandIn)>,
    /// What each of the others said last. They fall silent while Kafka starts.
    peers: BTreeMap<i32, Peer>,
    /// Those that answered the last time that they were asked.
    present: Vec<i32>,
    /// The latest of each node that has given one.
    testimonies: BTreeMap<i32, Testimony>,
    /// When the last of the others was first heard from.
    heard: Option<Instant>,
    /// A leader's epoch, and where its log ended at some moment since this node last ran.
    mark: Option<(i32, i64)>,
    has_vote: bool,
    surveyed: Option<Instant>,
    slow_surveys: u32,
    scrubber: Option<Scrubber>,
    watcher: Option<Watcher>,
}

impl Duty for Controller {
    fn admit(&mut self, post: &mut Post) -> Result<(), Error> {
        let own = match &self.stand_in {
            Some((own, _)) => *own,
            None => {
                let own = if post.damage == Damage::None { holding(&post.node) } else { Holding::Damaged };
                let answer = stand_in_answer(serde_json::to_string(&own).expect("a holding is plain data"));
                self.stand_in.insert((own, post.controllers.wire.stand_in(&post.node, answer)?)).0
            }
        };
        self.hear_callers(&post.node)?;
        let quorum = self.ask_around(post, own);
        let waited = self.heard.get_or_insert_with(Instant::now).elapsed();
        match quorum {
            Some(quorum) => {
                if !self.is_dispensable(&quorum, &post.node) && (waited < ABSENCE_LIMIT || own == Holding::Damaged) {
                    return Err(Error::NotReady("the other controllers have not all caught up".into()));
                }
                match own {
                    Holding::Unformatted => post.node.format(&post.jars, false)?,
                    // After a failure the disk may be empty, so it is looked at again.
                    Holding::Damaged => post.start_afresh().inspect_err(|_| self.stand_in = None)?,
                    Holding::Log { .. } => {}
                }
            }
            // With no leader to fetch from, the disk gets another try. What ended Kafka may have ended the others too.
            None if post.damage == Damage::Disk && waited > ABSENCE_LIMIT => {
                (post.damage, self.stand_in) = (Damage::None, None);
                return Err(Error::NotReady("its disk is being looked at again".into()));
            }
            None if post.mandate.leads_anyway && own != Holding::Unformatted => {}
            None => {
                let may_found = post.mandate.replaces.is_none();
                let waited = if self.lacks_nothing(&post.node, own) { waited } else { Duration::ZERO };
                turn(post.node.id, own, &self.peers, post.node.controllers.len(), may_found, waited)?;
                if own == Holding::Unformatted {
                    post.node.format(&post.jars, true)?;
                }
                std::thread::sleep(LINGER);
            }
        }
        (self.stand_in, self.mark, post.mandate.leads_anyway) = (None, None, false);
        Ok(())
    }

    fn attend(&mut self, post: &mut Post) -> Result<Option<Restart>, Error> {
        if self.watcher.is_none() {
            let cluster_id = Some(post.node.cluster_id());
            self.watcher = Some(Watcher::start_over(&post.controllers.wire, post.node.clone(), cluster_id));
        }
        // A crash or a full disk may have left part of a record, which Kafka has cut off by the time that it answers.
        if self.scrubber.is_none() && is_answering(post) {
            self.scrubber = Some(Scrubber::start(post.node.data()));
        }
        if let Some(damaged) = self.scrubber.as_ref().and_then(|it| it.watch(vec![(log_name(), true)]).pop_first()) {
            let quorum = post.controllers.quorum()?;
            if self.is_dispensable(&quorum, &post.node) {
                return Ok(Some(Restart::Damaged(damaged)));
            }
        }
        if self.surveyed.is_none_or(|last| last.elapsed() > SURVEY_INTERVAL) {
            let has_leader = post.controllers.quorum().is_ok();
            if !has_leader {
                testify(post);
            }
            self.surveyed = Some(Instant::now());
            let is_overtaxed = !has_leader && self.scrubber.is_some() && is_too_slow_for_its_zone(&post.node);
            self.slow_surveys = if is_overtaxed { self.slow_surveys + 1 } else { self.slow_surveys.saturating_sub(1) };
            if self.slow_surveys == SLOW_SURVEYS_MAX {
                post.node.settings.insert(0, zones::SLOW_DISK_SETTINGS.into());
                return Ok(Some(Restart::Because("its disk is too slow for the quick failover of zones".into())));
            }
        }
        if !self.has_vote {
            let lost = post.mandate.replaces.unwrap_or(post.node.id);
            self.has_vote = repair::promote_controller(&post.controllers.quorum()?, &post.node, lost)?;
            if self.has_vote {
                tracing::info!("{} has its vote", post.name());
                post.note_taken_over();
            }
        }
        Ok(None)
    }
}

impl Controller {
    /// Hears what the others say, and gives the leader's view if one of them leads.
    fn ask_around(&mut self, post: &Post, own: Holding) -> Option<Quorum> {
        let mut found = None;
        self.present.clear();
        for voter in post.node.controllers.iter().filter(|voter| voter.id != post.node.id) {
            let peer = match post.controllers.ask(voter) {
                Ok(Answer::Leads(quorum)) => {
                    found = Some(quorum);
                    Some(Peer::Running(false))
                }
                Ok(Answer::Follows) if own.is_pristine() => {
                    let has_seen = metadata::has_seen_an_election(&post.controllers.wire, &voter.address);
                    has_seen.ok().map(|has_seen| Peer::Running(!has_seen))
                }
                Ok(Answer::Follows) => Some(Peer::Running(false)),
                Ok(Answer::Waits(words)) => serde_json::from_str(&words).ok().map(Peer::Waiting),
                Err(_) => None,
            };
            let Some(peer) = peer else { continue };
            self.present.push(voter.id);
            if self.peers.insert(voter.id, peer).is_none() {
                self.heard = Some(Instant::now());
            }
        }
        found
    }

    fn hear_callers(&mut self, node: &Node) -> Result<(), Error> {
        let Some((own, stand_in)) = self.stand_in.take() else { return Ok(()) };
        let testimonies = stand_in.callers()?.into_iter().filter_map(|words| Testimony::parse(&words, node));
        self.testimonies.extend(testimonies.map(|testimony| (testimony.id, testimony)));
        self.stand_in = Some((own, stand_in));
        Ok(())
    }

    /// Whether one of the controllers that are present has all that the brokers know to be committed.
    fn lacks_nothing(&self, node: &Node, own: Holding) -> bool {
        let reach = |id: &i32| match self.peers.get(id)? {
            Peer::Waiting(holding) => Some(holding.reach()),
            Peer::Running(_) => Some(self.testimonies.get(id)?.reach),
        };
        let furthest = self.present.iter().filter_map(reach).fold(own.reach(), std::cmp::max);
        let brokers = self.testimonies.values().filter(|it| node.controllers.iter().all(|voter| voter.id != it.id));
        testimony::committed(brokers).is_some_and(|committed| furthest >= committed)
    }

    /// Whether every decision so far is on a majority that this node is no part of.
    fn is_dispensable(&mut self, quorum: &Quorum, node: &Node) -> bool {
        let end = quorum.voters.iter().map(|voter| voter.end).max().unwrap_or(0);
        let (_, mark) =
            *self.mark.insert(self.mark.filter(|mark| mark.0 == quorum.epoch).unwrap_or((quorum.epoch, end)));
        // Beyond the mark, so that a leader who has been deposed cannot show it. An idle one writes every five seconds.
        let current = quorum.voters.iter().filter(|voter| voter.id != node.id && voter.end > mark);
        2 * current.count() > quorum.voters.len()
    }
}

fn is_answering(post: &Post) -> bool {
    post.node.controllers.iter().any(|voter| voter.id == post.node.id && post.controllers.ask(voter).is_ok())
}

fn is_too_slow_for_its_zone(node: &Node) -> bool {
    node.zone().is_some()
        && !node.settings.iter().any(|line| line == zones::SLOW_DISK_SETTINGS)
        && disk::sync_time(&node.folder) > zones::SYNC_TIME_MAX
}

/// Has a running controller tell those that wait how far its log reaches.
fn testify(post: &mut Post) {
    post.controllers.wire.name = Testimony::new(&post.node, holding(&post.node).reach(), 0).words();
    // The question carries it.
    drop(post.controllers.quorum());
    post.controllers.wire.name.clear();
}

/// Succeeds if it is this controller's turn to start, while there is no leader. It has `waited` for the absent only if
/// the brokers confirm that nothing is lost with them.
fn turn(
    id: i32,
    own: Holding,
    peers: &BTreeMap<i32, Peer>,
    voters: usize,
    may_found: bool,
    waited: Duration,
) -> Result<(), Error> {
    let are_all_heard = peers.len() + 1 == voters;
    let is_pristine = |peer: &Peer| match *peer {
        Peer::Waiting(holding) => holding.is_pristine(),
        Peer::Running(is_pristine) => is_pristine,
    };
    let goes_first = |&(&other, peer): &(&i32, &Peer)| match *peer {
        Peer::Waiting(holding) => (holding, id) > (own, other),
        Peer::Running(_) => true,
    };
    let is_in_first_majority = peers.iter().filter(goes_first).count() <= voters / 2;
    let why = match own {
        _ if may_found && are_all_heard && own.is_pristine() && peers.values().all(is_pristine) => return Ok(()),
        Holding::Unformatted => "its disk is empty, so it needs the others to have a leader, or all to be new",
        Holding::Log { .. } if is_in_first_majority && (are_all_heard || waited > ABSENCE_LIMIT) => return Ok(()),
        // Those who went first have come to nothing.
        _ if waited > 2 * ABSENCE_LIMIT => return Ok(()),
        _ if are_all_heard => "the controllers that go first have no leader yet",
        _ => {
            "a controller is absent, and may have decisions that the others lack; start it, or start the brokers, \
              which can tell; see docs/kafka.md"
        }
    };
    Err(Error::NotReady(why.into()))
}

fn log_name() -> String {
    format!("{METADATA_TOPIC}-0")
}

fn holding(node: &Node) -> Holding {
    if !node.is_formatted() {
        return Holding::Unformatted;
    }
    let folder = node.data().join(log_name());
    let snapshots = fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name();
        let (end, epoch) = name.to_str()?.strip_suffix(".checkpoint")?.split_once('-')?;
        Some((epoch.parse().ok()?, end.parse().ok()?))
    });
    let log = History::read(&folder, true, || true).map(|history| history.reach());
    let (epoch, end) = snapshots.chain(log).fold((0, 0), std::cmp::max);

    // No checksum covers an epoch, and one that has not come yet would outrank every true one.
    let state = fs::read(folder.join("quorum-state")).ok();
    let state = state.and_then(|text| serde_json::from_slice::<serde_json::Value>(&text).ok());
    let latest = state.and_then(|state| state["leaderEpoch"].as_i64());
    if latest.is_some_and(|latest| i64::from(epoch) > latest) { Holding::Damaged } else { Holding::Log { epoch, end } }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW: Option<Peer> = Some(Peer::Waiting(Holding::Unformatted));
    const RUNNING: Option<Peer> = Some(Peer::Running(false));

    fn log(end: i64) -> Option<Peer> {
        Some(Peer::Waiting(Holding::Log { epoch: 1, end }))
    }

    /// Those that wait and may start. One that is `None` has not been heard from.
    fn starters(all: [Option<Peer>; 3], waited: Duration) -> Vec<i32> {
        let heard: BTreeMap<i32, Peer> = (1..).zip(all).filter_map(|(id, peer)| Some((id, peer?))).collect();
        let starts = |&id: &i32| {
            let mut peers = heard.clone();
            matches!(peers.remove(&id), Some(Peer::Waiting(own)) if turn(id, own, &peers, 3, true, waited).is_ok())
        };
        (1..=3).filter(starts).collect()
    }

    #[test]
    fn the_first_majority_has_the_longest_log() {
        assert_eq!(starters([log(5), log(5), log(9)], Duration::ZERO), [1, 3]);
        assert_eq!(starters([log(5), log(5), RUNNING], Duration::ZERO), [1]);
        assert_eq!(starters([log(5), RUNNING, RUNNING], Duration::ZERO), [0; 0]);
    }

    #[test]
    fn two_wait_for_the_third_but_not_for_ever() {
        assert_eq!(starters([log(5), log(5), None], ABSENCE_LIMIT), [0; 0]);
        assert_eq!(starters([log(5), log(5), None], 2 * ABSENCE_LIMIT), [1, 2]);
    }

    #[test]
    fn an_empty_disk_founds_a_cluster_only_if_all_are_new() {
        let for_ever = Duration::MAX;
        assert_eq!(starters([NEW, NEW, Some(Peer::Running(true))], Duration::ZERO), [1, 2]);
        assert_eq!(starters([NEW, NEW, None], for_ever), [0; 0]);
        assert_eq!(starters([NEW, NEW, RUNNING], for_ever), [0; 0]);
        assert_eq!(starters([NEW, log(5), log(9)], for_ever), [2, 3]);
    }
}
