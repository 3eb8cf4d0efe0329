//! Which of some known frauds work together, by the graph alone, so that neither of two scores has a say in it.

use std::collections::BTreeMap;

use tidewater_frontend::{Pin, ReadError};
use tidewater_inquiry::{EXPLAINED_CONTACTS_MAX, shared_handsets, unpacked};
use tidewater_model::VertexId;
use tidewater_protocol::results::VertexResult;

/// One call may be to a victim who happens to be a fraud too, and would make two rings one.
const TIE_CALLS_MIN: u64 = 2;
const MEMBERS_AT_ONCE: usize = 256;
/// The few who have more contacts are asked for them one at a time.
const USUAL_CONTACTS_MAX: usize = 1_024;

/// Disjoint sets of subscribers. Each member has a parent, and a ring's root is its own.
pub struct Rings(BTreeMap<VertexId, VertexId>);

impl Rings {
    /// Each of these is a ring by itself.
    pub fn of(ids: impl IntoIterator<Item = VertexId>) -> Self {
        Self(ids.into_iter().map(|id| (id, id)).collect())
    }

    pub fn members(&self) -> impl Iterator<Item = VertexId> {
        self.0.keys().copied()
    }

    /// The member who stands for a subscriber's ring, if it is in any.
    pub fn root(&mut self, mut id: VertexId) -> Option<VertexId> {
        loop {
            let grandparent = self.0[self.0.get(&id)?];
            if grandparent == id {
                return Some(id);
            }
            self.0.insert(id, grandparent);
            id = grandparent;
        }
    }

    /// Does nothing unless both are members.
    pub fn join(&mut self, one: VertexId, other: VertexId) {
        if let Some((one, other)) = self.root(one).zip(self.root(other)) {
            self.0.insert(one, other);
        }
    }

    /// Joins these members with those that they call repeatedly, or share a contact or a handset with.
    pub async fn follow_ties(&mut self, pin: &Pin, members: &[&VertexResult]) -> Result<(), ReadError> {
        for members in members.chunks(MEMBERS_AT_ONCE) {
            for (&member, mut page) in members.iter().zip(pin.contacts(members, 0, USUAL_CONTACTS_MAX).await?) {
                if page.degree > USUAL_CONTACTS_MAX {
                    page = pin.contacts(&[member], 0, EXPLAINED_CONTACTS_MAX).await?.remove(0);
                }
                let ties = page.contacts.iter().filter(|it| it.calls.total() >= TIE_CALLS_MIN || it.common > 0);
                ties.for_each(|contact| self.join(member.id, contact.id));
            }
            let packed = pin.whole_activities(members).await?;
            let activities = Vec::from_iter(members.iter().zip(&packed).map(|(it, bytes)| unpacked(pin, it.id, bytes)));
            for (member, users) in members.iter().zip(shared_handsets(pin, &activities).await?) {
                users.into_iter().flatten().for_each(|user| self.join(member.id, user));
            }
        }
        Ok(())
    }
}
