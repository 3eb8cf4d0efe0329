//! What can happen in the model. Each decision is made by the real [`rules`].

use stateright::{Model, Property};

use super::state::{Breach, CAMPAIGNS_MAX, Campaign, Claim, Entry, EntryId, Harm, Machine, Seat, StaleEnd, State};
use crate::rules::{self, Anchoring, Note, Progress, Standing, Weight, Word};

/// A seat, and one of its two machines.
type Place = (usize, usize);

/// When a word in doubt has waited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// Always, since any other voter may be down or cut off.
    InVain,
    /// Once no machine has a longer log or a later term, since all are up and are heard.
    WhileAllAreHeard,
    /// Never. A voter in doubt then counts only if every seat agrees.
    ForEver,
}

/// A rule that is left out, to show that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Omission {
    DoubtInElections,
    DoubtInCommits,
    DoubtInReads,
    NoRepeatedVote,
    LastMarker,
    NoteCovers,
    BlankDisks,
    Waiting,
    VouchedDisksWait,
    FoundingQuorum,
    /// All seats but one are taken for all.
    EverySeat,
    /// When every seat agrees, it does not matter how many are blank.
    SoundMajority,
    DrawnTerms,
    Anchor,
    /// A voter takes the word of one that looked at the store long ago.
    AnchorsPosition,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub seats: usize,
    /// Whether all disks begin empty. Otherwise all are sure, and one leads.
    pub is_new: bool,
    pub elections: usize,
    /// Besides the leaders' first entries and the markers, each of which may be lost as a record can.
    pub records: u8,
    pub markers: u32,
    pub harms: u8,
    /// How many seats may be bad at once, and how many of those without knowing it.
    pub bad_at_once: usize,
    pub old_at_once: usize,
    pub has_rivals: bool,
    pub has_reader: bool,
    /// Whether an operator vouches for disks, bad as they are.
    pub vouches: bool,
    /// Whether the store is told of a record before the disks go bad. Only that one must then be kept.
    pub has_anchor: bool,
    pub waiting: Waiting,
    pub omission: Option<Omission>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Found(Place),
    Stand {
        candidate: Place,
        term: u8,
    },
    Vote {
        voter: Place,
        candidate: Place,
    },
    Win(Place),
    Record(Place),
    Mark {
        leader: Place,
        voter: Place,
    },
    Copy {
        leader: Place,
        follower: Place,
        up_to: EntryId,
    },
    Commit(Place),
    Anchor,
    /// It starts with the disk that it had when its log ended there, or with an empty one.
    GoBack {
        place: Place,
        to: Option<EntryId>,
        keeps_note: bool,
    },
    AddRival {
        seat: usize,
        with: Option<EntryId>,
    },
    SwitchOff(Place),
    Vouch(Place),
    AskLeader(Place),
    AskVoter(Place),
}

fn started_with(state: &State, log: Option<EntryId>) -> Machine {
    let claim = if log.is_some() { Claim::InDoubt } else { Claim::Blank };
    let log = log.unwrap_or(0);
    Machine { term: state.entries[log as usize].term, vote: None, log, claim, campaign: None, markers: 0 }
}

impl Bounds {
    fn omits(&self, omission: Omission) -> bool {
        self.omission == Some(omission)
    }

    fn has_waited(&self, state: &State, counter: Machine) -> bool {
        let outdoes = |it: Machine| state.point(it.log) > state.point(counter.log) || it.term > counter.term;
        match self.waiting {
            Waiting::InVain => true,
            Waiting::WhileAllAreHeard => self.omits(Omission::Waiting) || !state.machines().any(|(_, it)| outdoes(it)),
            Waiting::ForEver => false,
        }
    }

    fn weigh(&self, state: &State, claim: Claim, last_marker: EntryId, has_waited: bool) -> Weight {
        let (standing, last_marker) = match (state.standing(claim), self.omission) {
            (Standing::Sure { marker }, Some(Omission::LastMarker)) => (Standing::Sure { marker }, marker),
            (Standing::Empty, Some(Omission::BlankDisks)) => (Standing::InDoubt, state.point(last_marker)),
            (Standing::Empty, Some(Omission::SoundMajority)) => return Weight::Early,
            (Standing::Vouched, Some(Omission::VouchedDisksWait)) => return Weight::Sure,
            (standing, _) => (standing, state.point(last_marker)),
        };
        rules::weigh(standing, last_marker, has_waited)
    }

    fn may_back(&self, state: &State, voter: Machine, leader: Machine) -> Option<()> {
        let (own, log) = match (state.anchoring(voter), state.anchoring(leader)) {
            _ if !self.has_anchor || self.omits(Omission::Anchor) => return Some(()),
            (Anchoring::Lacks { .. }, log) if self.omits(Omission::AnchorsPosition) => (Anchoring::Unanswered, log),
            both => both,
        };
        rules::may_back(state.standing(voter.claim), own, log).then_some(())
    }

    /// How far a quorum has agreed to a candidate or a leader.
    fn agreed(&self, state: &State, place: Place, counter: Machine) -> u64 {
        let id = counter.campaign.unwrap() as usize;
        let (has_won, has_waited) = (state.campaigns[id].has_won, self.has_waited(state, counter));
        let own = (if has_won { state.entries[counter.log as usize].index } else { 1 }, counter.claim);
        let is_trusting = self.omits(if has_won { Omission::DoubtInCommits } else { Omission::DoubtInElections });
        let mut words = Vec::from_iter((0..self.seats).map(|seat| {
            let said = if seat == place.0 { Some(own) } else { state.seats[seat].said[id] };
            let (index, claim) = said.unwrap_or((0, Claim::Blank));
            let weight = self.weigh(state, claim, state.last_marker(counter.log, seat), has_waited);
            Word { index: index.into(), weight: if is_trusting { Weight::Sure } else { weight } }
        }));
        if self.omits(Omission::EverySeat) {
            *words.iter_mut().min_by_key(|word| word.index).unwrap() = Word { index: u64::MAX, weight: Weight::Blank };
        }
        rules::agreed(&words)
    }

    fn may_harm(&self, state: &State, seat: usize, harm: Harm) -> bool {
        let others = (0..self.seats).filter(|other| *other != seat).filter_map(|other| state.seats[other].harm);
        let harms = Vec::from_iter(others.chain([harm]));
        let old = harms.iter().filter(|it| **it == Harm::Old).count();
        state.harms < self.harms && harms.len() <= self.bad_at_once && old <= self.old_at_once
    }

    fn harm(&self, state: &mut State, seat: usize, harm: Harm) -> Option<()> {
        // A seat with a rival stays as bad as it was.
        let harm = if state.seats[seat].machines[1].is_some() { Harm::Old } else { harm };
        self.may_harm(state, seat, harm).then(|| (state.harms, state.seats[seat].harm) = (state.harms + 1, Some(harm)))
    }

    /// `None` if it cannot happen.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Found(place) => self.found(state, place)?,
            Step::Stand { candidate, term } => {
                let (id, machine) = (state.campaigns.len() as u8, *state.machine(candidate));
                (!rules::sits_out(state.standing(machine.claim), state.point(machine.log))).then_some(())?;
                self.may_back(state, machine, machine)?;
                *state.machine(candidate) = Machine { term, vote: Some(id), campaign: Some(id), ..machine };
                state.campaigns.push(Campaign { term, has_won: false, committed: None });
                state.seats[candidate.0].campaigns |= 1 << id;
            }
            Step::Vote { voter, candidate } => self.vote(state, voter, candidate)?,
            Step::Win(place) => {
                let machine = *state.machine(place);
                (self.agreed(state, place, machine) == 1).then_some(())?;
                state.broken = state.entries.iter().any(|it| it.term == machine.term).then_some(Breach::TermLedTwice);
                let id = machine.campaign? as usize;
                state.campaigns[id].has_won = true;
                state.seats.iter_mut().for_each(|seat| seat.said[id] = None);
                state.extend(place);
            }
            Step::Record(leader) => {
                state.records += 1;
                state.extend(leader);
            }
            Step::Mark { leader, voter } => {
                let (log, machine) = (state.machine(leader).log, *state.machine(voter));
                let last = state.last_marker(log, voter.0);
                (machine.markers >> last & 1 == 0 && machine.claim != Claim::Sure(last)).then_some(())?;
                let marker = 1 << state.extend(leader);
                state.seats[voter.0].markers |= marker;
                state.machine(voter).markers |= marker;
            }
            Step::Copy { leader, follower, up_to } => {
                let (leader, index) = (*state.machine(leader), state.entries[up_to as usize].index);
                let machine = *state.machine(follower);
                self.may_back(state, machine, leader)?;
                let log = if state.has(machine.log, up_to) { machine.log } else { up_to };
                let vote = machine.vote.filter(|_| machine.term == leader.term);
                *state.machine(follower) = Machine { term: leader.term, vote, log, campaign: None, ..machine };
                // Raft commits no earlier term's entry by counting.
                let counts = state.entries[up_to as usize].term == leader.term;
                state.seats[follower.0].said[leader.campaign? as usize] = counts.then_some((index, machine.claim));
            }
            Step::Commit(place) => {
                let leader = *state.machine(place);
                let at = rules::Point { term: leader.term.into(), index: self.agreed(state, place, leader) };
                let entry = state.path(leader.log).find(|id| state.point(*id) == at)?;
                let committed = &mut state.campaigns[leader.campaign? as usize].committed;
                *committed = (*committed).max(Some(entry));
                if state.has(entry, state.committed) {
                    state.committed = entry;
                } else if !state.has(state.committed, entry) {
                    match (self.has_anchor, state.has(entry, state.anchored)) {
                        (false, _) => state.broken = Some(Breach::Contradiction),
                        (true, false) => state.broken = Some(Breach::AnchorLost),
                        (true, true) => state.committed = entry,
                    }
                }
            }
            Step::Anchor => state.anchored = state.committed,
            Step::GoBack { place, to, keeps_note } => {
                self.harm(state, place.0, if to.is_some() { Harm::Old } else { Harm::Empty })?;
                let (before, mut after) = (*state.machine(place), started_with(state, to));
                let progress = |it: Machine| {
                    let sequence = 2 * u64::from(it.term) + u64::from(it.vote.is_some());
                    Progress { lineage: to.is_some().into(), sequence, last: state.point(it.log).index }
                };
                let note = Note { progress: Progress { lineage: 1, ..progress(before) }, marker: None };
                if keeps_note {
                    (self.omits(Omission::NoteCovers) || note.covers(progress(after))).then_some(())?;
                    after.claim = before.claim;
                }
                *state.machine(place) = after;
            }
            Step::AddRival { seat, with } => {
                self.harm(state, seat, Harm::Old)?;
                state.seats[seat].machines[1] = Some(started_with(state, with));
            }
            Step::SwitchOff((seat, slot)) => state.seats[seat].machines[slot] = None,
            Step::Vouch(place) => state.machine(place).claim = Claim::Vouched,
            Step::AskLeader(place) => {
                let Machine { term, log, campaign, .. } = *state.machine(place);
                state.campaigns[campaign? as usize].committed.filter(|end| *end != state.committed)?;
                state.stale_end = Some(StaleEnd { term, log });
                self.tell_reader(state, place)?;
            }
            Step::AskVoter(place) => self.tell_reader(state, place)?,
        }
        Some(())
    }

    fn found(&self, state: &mut State, place: Place) -> Option<()> {
        let own = *state.machine(place);
        let has_waited = self.has_waited(state, own);
        let word = |seat: usize| {
            let machine = if seat == place.0 { own } else { state.seats[seat].machines[0].unwrap() };
            rules::weigh_for_founding(state.standing(machine.claim), state.point(machine.log), has_waited)
        };
        let is_new = rules::agreed(&Vec::from_iter((0..self.seats).map(word))) == 1;
        (is_new || self.omits(Omission::FoundingQuorum)).then(|| state.machine(place).claim = Claim::InDoubt)
    }

    fn vote(&self, state: &mut State, voter: Place, candidate: Place) -> Option<()> {
        let (machine, asking) = (*state.machine(voter), *state.machine(candidate));
        self.may_back(state, machine, asking)?;
        let is_repeated = rules::is_repeated_vote(machine.term.into(), machine.vote.is_some(), asking.term.into());
        // This much is Raft's.
        let is_same_seat = |id: u8| state.seats[candidate.0].campaigns >> id & 1 == 1;
        let is_free = machine.term < asking.term || machine.vote.is_none_or(is_same_seat);
        let is_granted = is_free
            && state.point(asking.log) >= state.point(machine.log)
            && (!is_repeated || self.omits(Omission::NoRepeatedVote))
            && !rules::sits_out(state.standing(machine.claim), state.point(asking.log));
        // A vote is weighed by the voter's latest standing, which any later message tells.
        (is_granted || machine.vote == asking.campaign).then_some(())?;
        *state.machine(voter) = Machine { term: asking.term, vote: asking.campaign, campaign: None, ..machine };
        state.seats[voter.0].said[asking.campaign? as usize] = Some((1, machine.claim));
        Some(())
    }

    fn tell_reader(&self, state: &mut State, place: Place) -> Option<()> {
        let (machine, end) = (*state.machine(place), state.stale_end?);
        state.seats[place.0].told = Some((machine.term, machine.claim));
        let told = (0..self.seats).filter_map(|seat| {
            let ((term, claim), marker) = (state.seats[seat].told?, state.last_marker(end.log, seat));
            let claim = if self.omits(Omission::DoubtInReads) { Claim::Sure(marker) } else { claim };
            Some((u64::from(term), state.standing(claim), state.point(marker)))
        });
        state.broken = rules::confirms(self.seats, end.term.into(), told).then_some(Breach::StaleRead);
        (machine.term <= end.term).then_some(())
    }

    fn steps_of_campaign(&self, state: &State, place: Place, machine: Machine, steps: &mut Vec<Step>) {
        let Some(campaign) = machine.campaign.map(|id| state.campaigns[id as usize]) else { return };
        let others = state.machines().filter(|(other, it)| other.0 != place.0 && it.term <= machine.term);
        if !campaign.has_won {
            steps.extend(others.map(|(voter, _)| Step::Vote { voter, candidate: place }));
            return steps.push(Step::Win(place));
        }
        let may_mark = state.seats.iter().map(|seat| seat.markers.count_ones()).sum::<u32>() < self.markers;
        for (follower, it) in others {
            let news = state.path(machine.log).filter(|id| *id == machine.log || !state.has(it.log, *id));
            steps.extend(news.map(|up_to| Step::Copy { leader: place, follower, up_to }));
            steps
                .extend((may_mark && it.term == machine.term).then_some(Step::Mark { leader: place, voter: follower }));
        }
        steps.push(Step::Commit(place));
        steps.extend(may_mark.then_some(Step::Mark { leader: place, voter: place }));
        steps.extend((state.records < self.records).then_some(Step::Record(place)));
        steps.extend((self.has_reader && state.stale_end.is_none()).then_some(Step::AskLeader(place)));
    }

    fn steps_of_disk(&self, state: &State, place: Place, machine: Machine, steps: &mut Vec<Step>) {
        let Seat { machines: [_, rival], told, .. } = state.seats[place.0];
        for to in state.path(machine.log).map(Some).chain([None]).filter(|_| state.harms < self.harms) {
            steps.extend([false, true].map(|keeps_note| Step::GoBack { place, to, keeps_note }));
            steps.extend((self.has_rivals && rival.is_none()).then_some(Step::AddRival { seat: place.0, with: to }));
        }
        steps.extend(rival.map(|_| Step::SwitchOff(place)));
        steps.extend((machine.claim == Claim::Blank && machine.log == 0).then_some(Step::Found(place)));
        steps.extend((self.vouches && machine.claim < Claim::Vouched).then_some(Step::Vouch(place)));
        steps.extend((state.stale_end.is_some() && told.is_none()).then_some(Step::AskVoter(place)));
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        assert!(self.elections < CAMPAIGNS_MAX);
        let (term, claim) = if self.is_new { (0, Claim::Blank) } else { (1, Claim::Sure(0)) };
        let machine = Machine { term, vote: (!self.is_new).then_some(0), log: 0, claim, campaign: None, markers: 0 };
        let (machines, said) = ([Some(machine), None], [None; CAMPAIGNS_MAX]);
        let mut state = State {
            seats: vec![Seat { machines, harm: None, markers: 0, campaigns: 0, said, told: None }; self.seats],
            entries: vec![Entry { parent: None, term, index: term }],
            campaigns: vec![Campaign { term, has_won: true, committed: Some(0) }],
            committed: 0,
            anchored: 0,
            stale_end: None,
            harms: 0,
            records: 0,
            broken: None,
        };
        if !self.is_new {
            (state.machine((0, 0)).campaign, state.seats[0].campaigns) = (Some(0), 1);
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let next_term = state.campaigns.iter().map(|campaign| campaign.term + 1).max().unwrap();
        // Where few disks go bad, the other rules must do even if two candidates draw the same term.
        let draws = self.has_anchor && !self.omits(Omission::DrawnTerms);
        let last_term = if draws { self.elections as u8 + 1 } else { next_term };
        let is_free = |term: &u8| !draws || state.campaigns.iter().all(|campaign| campaign.term != *term);
        steps.extend((self.has_anchor && state.harms == 0).then_some(Step::Anchor));
        for (place, machine) in state.machines().filter(|_| state.broken.is_none()) {
            // It may have heard of any term so far.
            let terms =
                (machine.term + 1..=last_term).filter(|_| state.campaigns.len() <= self.elections).filter(is_free);
            steps.extend(terms.map(|term| Step::Stand { candidate: place, term }));
            self.steps_of_campaign(state, place, machine, steps);
            self.steps_of_disk(state, place, machine, steps);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        self.take(&mut state, step)?;
        state.normalise();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, state: &State| state.broken.is_none())]
    }
}

pub const SAFETY: &str = "nothing committed is lost or passed over";
