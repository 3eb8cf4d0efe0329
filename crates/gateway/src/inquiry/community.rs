//! A community's members, and the calls among them.

use std::collections::HashSet;

use tidewater_api::{Community, Edge, RingParts};
use tidewater_engine::Contact;
use tidewater_fraud::scoring::HUB_DEGREE;
use tidewater_fraud::scoring::{cohesion, evidence};
use tidewater_model::VertexId;

use super::{COMMUNITY, Inquiry};
use crate::refusal::Refusal;

impl Inquiry {
    pub async fn community_of(&self, id: VertexId, limit: usize) -> Result<Community, Refusal> {
        self.community(self.profile(&self.find(id).await?).community, limit).await
    }

    pub async fn community(&self, label: VertexId, limit: usize) -> Result<Community, Refusal> {
        let scanning = async { Ok(self.highest_scores((COMMUNITY, label), limit + 1).await?) };
        let (mut members, ring) = futures::try_join!(scanning, self.ring(label))?;
        if members.is_empty() {
            let why =
                "no community has this label now. Labels change, so ask for a member's: /v1/subscribers/{id}/ring";
            return Err(Refusal::absent(self.stamp(), why));
        }
        let truncated = members.len() > limit;
        members.truncate(limit);

        // A hub is alone in its community, so no edge among members is lost to this limit.
        let contacts = self.pin().contacts(&Vec::from_iter(&members), 0, HUB_DEGREE).await?;
        let listed: HashSet<_> = members.iter().map(|member| member.id).collect();
        let mut edges = Vec::new();
        for (member, page) in members.iter().zip(contacts) {
            let among = page.contacts.into_iter().filter(|contact| listed.contains(&contact.id));
            edges.extend(among.filter_map(|Contact { id, calls, last_called }| {
                Some(Edge { src: member.id, dst: id, weight: calls.made, time: last_called? })
            }));
        }
        edges.sort_unstable();
        let members = members.iter().map(|member| self.profile(member)).collect();
        Ok(Community { label, ring, members, truncated, edges })
    }

    pub(super) async fn ring(&self, label: VertexId) -> Result<Option<RingParts>, Refusal> {
        let summary = self.pin().ranked_group(self.program, label).await?;
        Ok(summary.map(|[_label, score, size, flagged, inside, total]| RingParts {
            score,
            evidence: evidence(flagged, size),
            cohesion: cohesion(inside, total),
            size,
            flagged,
            inside,
            total,
        }))
    }
}
