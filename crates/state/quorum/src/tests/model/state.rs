//! The model's states. Whatever concerns a seat is kept in that seat, so sorting the seats finds the states that differ
//! only in their numbers.

use std::iter::successors;

use crate::rules::{Anchoring, Point, Standing};

/// A place in [`State::entries`]. An entry also stands for the log that ends with it.
pub type EntryId = u8;
/// A place in [`State::campaigns`].
pub type CampaignId = u8;

pub const CAMPAIGNS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub parent: Option<EntryId>,
    pub term: u8,
    pub index: u8,
}

/// One start's bid for one term, and its time as the leader if it wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: u8,
    pub has_won: bool,
    /// The last entry of its own term that it has committed.
    pub committed: Option<EntryId>,
}

/// A [`Standing`], in fewer bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Claim {
    Blank,
    InDoubt,
    Vouched,
    Sure(EntryId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    pub term: u8,
    pub vote: Option<CampaignId>,
    pub log: EntryId,
    pub claim: Claim,
    pub campaign: Option<CampaignId>,
    /// The markers that name this start, as a bit for each entry.
    pub markers: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Harm {
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat {
    /// The second is a rival.
    pub machines: [Option<Machine>; 2],
    /// Until it has one machine, which is sure by the last committed marker.
    pub harm: Option<Harm>,
    /// Its markers, and the campaigns that began in it, as bits.
    pub markers: u16,
    pub campaigns: u8,
    /// What each campaign has heard from it. That outlives the start that said it, as a late message does.
    pub said: [Option<(u8, Claim)>; CAMPAIGNS_MAX],
    /// The term and the claim that it has told the reader.
    pub told: Option<(u8, Claim)>,
}

/// What a leader has told a reader, who asked when more than that was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StaleEnd {
    pub term: u8,
    pub log: EntryId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub seats: Vec<Seat>,
    /// A tree of all that any leader has made.
    pub entries: Vec<Entry>,
    pub campaigns: Vec<Campaign>,
    /// The last entry that any leader has committed.
    pub committed: EntryId,
    /// The last that the store has been told of.
    pub anchored: EntryId,
    pub stale_end: Option<StaleEnd>,
    pub harms: u8,
    pub records: u8,
    pub broken: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    /// Two leaders have committed entries of which neither follows the other, so one is lost.
    Contradiction,
    /// A term has had two leaders, whose logs Raft would take for one.
    TermLedTwice,
    /// A leader has committed an entry that does not follow the store's anchor.
    AnchorLost,
    /// A reader has been told an end that lies before what was committed when it asked.
    StaleRead,
}

impl State {
    pub fn point(&self, id: EntryId) -> Point {
        let Entry { term, index, .. } = self.entries[id as usize];
        Point { term: term.into(), index: index.into() }
    }

    /// A log's entries, from its end backwards.
    pub fn path(&self, log: EntryId) -> impl Iterator<Item = EntryId> {
        successors(Some(log), |id| self.entries[*id as usize].parent)
    }

    pub fn has(&self, log: EntryId, entry: EntryId) -> bool {
        self.path(log).any(|id| id == entry)
    }

    /// The root is every seat's first marker.
    pub fn last_marker(&self, log: EntryId, seat: usize) -> EntryId {
        self.path(log).find(|id| self.seats[seat].markers >> id & 1 == 1).unwrap_or(0)
    }

    pub fn standing(&self, claim: Claim) -> Standing {
        match claim {
            Claim::Blank => Standing::Empty,
            Claim::InDoubt => Standing::InDoubt,
            Claim::Vouched => Standing::Vouched,
            Claim::Sure(marker) => Standing::Sure { marker: self.point(marker) },
        }
    }

    /// A start looks at the store. A voter that is sure may have done so long ago, and goes by what it has committed since.
    pub fn anchoring(&self, machine: Machine) -> Anchoring {
        match machine.claim {
            Claim::Sure(_) => {
                let known = self.path(machine.log).find(|id| self.has(self.committed, *id));
                Anchoring::Holds(self.point(known.unwrap()))
            }
            Claim::Blank if machine.log == 0 => Anchoring::Unbound,
            _ if self.has(machine.log, self.anchored) => Anchoring::Holds(self.point(self.anchored)),
            _ => Anchoring::Lacks { position: self.point(self.anchored).index },
        }
    }

    /// Each with its seat and its place in that.
    pub fn machines(&self) -> impl Iterator<Item = ((usize, usize), Machine)> {
        let places = (0..self.seats.len()).flat_map(|seat| [(seat, 0), (seat, 1)]);
        places.filter_map(|(seat, slot)| Some(((seat, slot), self.seats[seat].machines[slot]?)))
    }

    pub fn machine(&mut self, (seat, slot): (usize, usize)) -> &mut Machine {
        self.seats[seat].machines[slot].as_mut().unwrap()
    }

    /// Adds an entry to a leader's log.
    pub fn extend(&mut self, leader: (usize, usize)) -> EntryId {
        let Machine { term, log, .. } = *self.machine(leader);
        self.entries.push(Entry { parent: Some(log), term, index: self.entries[log as usize].index + 1 });
        self.machine(leader).log = self.entries.len() as u8 - 1;
        self.machine(leader).log
    }

    /// Makes voters sure as early as they could be, forgets what no longer matters, and sorts the seats.
    pub fn normalise(&mut self) {
        let mut is_running = [false; CAMPAIGNS_MAX];
        for (place, machine) in Vec::from_iter(self.machines()) {
            machine.campaign.inspect(|id| is_running[*id as usize] = true);
            let is_proof = |id: &EntryId| machine.markers >> id & 1 == 1 && self.has(self.committed, *id);
            let proof = self.path(machine.log).find(is_proof);
            self.machine(place).claim = proof.map_or(machine.claim, Claim::Sure);
        }
        for seat in 0..self.seats.len() {
            let holder = Claim::Sure(self.last_marker(self.committed, seat));
            let Seat { machines, harm, said, .. } = &mut self.seats[seat];
            machines.sort_by(|one, other| other.cmp(one));
            harm.take_if(|_| matches!(machines, [Some(only), None] if only.claim == holder));
            for (id, campaign) in self.campaigns.iter().enumerate() {
                let settled = campaign.committed.map_or(0, |entry| self.entries[entry as usize].index);
                said[id].take_if(|(index, _)| !is_running[id] || *index <= settled);
            }
        }
        self.seats.sort_unstable();
    }
}
