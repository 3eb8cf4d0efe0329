//! The activities of a whole network on one machine, as far as the score sees them.

use rayon::prelude::*;
use tidewater_model::{Activity, VertexId};
use tidewater_programs::{HANDSET_USERS_MAX, Prefixes, UserCounts};

use super::{Calling, FieldFeatures};
use crate::network::TASK_MIN;
use crate::standing::Standing;

/// The default is that of a network whose calls have no fields.
#[derive(Clone, Default)]
pub(crate) struct NetworkFields {
    /// By subscriber.
    own: Vec<FieldFeatures>,
    /// The users of each handset that is shared, and is not junk.
    users: Vec<Box<[u32]>>,
    /// Each of those users with its handset's place in `users`, in order.
    uses: Vec<(u32, u32)>,
}

impl NetworkFields {
    pub fn new<'a>(ids: &[VertexId], costly: &Prefixes, activity_of: impl Fn(VertexId) -> Activity<'a> + Sync) -> Self {
        let subscribers = || ids.par_iter().with_min_len(TASK_MIN).map(|&id| activity_of(id));
        let own =
            subscribers().map(|it| Calling::of(it, costly).as_ref().map_or(FieldFeatures::NONE, FieldFeatures::of));
        let links =
            |(subscriber, it): (usize, Activity<'a>)| it.handsets().map(move |link| (link.value, subscriber as u32));
        let mut links: Vec<_> = subscribers().enumerate().flat_map_iter(links).collect();
        links.par_sort_unstable();
        let shared =
            links.chunk_by(|one, next| one.0 == next.0).filter(|it| (2..=HANDSET_USERS_MAX).contains(&it.len()));
        let users = Vec::from_iter(shared.map(|links| Box::from_iter(links.iter().map(|&(_, user)| user))));
        let uses = users.iter().zip(0..).flat_map(|(users, handset)| users.iter().map(move |&user| (user, handset)));
        let mut uses = Vec::from_iter(uses);
        uses.par_sort_unstable();
        Self { own: own.collect(), users, uses }
    }

    pub fn has_activity(&self, subscriber: usize) -> bool {
        self.own.get(subscriber).is_some_and(|own| *own != FieldFeatures::NONE)
    }

    /// The users of each handset that a subscriber shares, itself among them.
    pub fn shared_handsets(&self, subscriber: usize) -> impl Iterator<Item = &[u32]> {
        let first = self.uses.partition_point(|&(user, _)| (user as usize) < subscriber);
        let uses = self.uses[first..].iter().take_while(move |&&(user, _)| user as usize == subscriber);
        uses.map(|&(_, handset)| &self.users[handset as usize][..])
    }

    /// What a round sees. Only the last sees which other users are suspects.
    pub fn features(&self, subscriber: usize, standings: &[Standing], is_last_round: bool) -> FieldFeatures {
        let Some(own) = self.own.get(subscriber) else { return FieldFeatures::NONE };
        let counts = |it: Standing| UserCounts::one(it.is_flagged(), is_last_round && it.is_suspect());
        own.sharing(self.shared_handsets(subscriber).map(|users| {
            let all: UserCounts = users.iter().map(|&user| counts(standings[user as usize])).sum();
            all.seen_by(counts(standings[subscriber]))
        }))
    }
}
