//! A ring as a document that stands alone, for a case file.

use serde::{Deserialize, Serialize};
use tidewater_model::ClusterId;
use utoipa::ToSchema;

use crate::{Edge, MarkDetails, Profile, Reasons, RingParts};

/// A community's members, the calls among them and the reasons for their scores, all of one superstep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evidence<M = Member, R = RingParts> {
    /// The cluster, without which a superstep's number says nothing.
    #[schema(value_type = String)]
    pub cluster: ClusterId,
    /// The program that gave the scores.
    pub program: String,
    /// The digest of its model, if it has one.
    pub model: Option<String>,
    /// The seconds for which a call counts, if the cluster has a window.
    pub window_s: Option<u32>,
    /// When this was made, in Unix seconds by the gateway's clock.
    pub exported_at: u32,
    /// The name of the token that asked for it, if the gateway uses tokens.
    pub exported_by: Option<String>,
    /// The community's label.
    pub label: u64,
    /// Null if it scores 0, and so is not on the ring list.
    pub ring: Option<R>,
    /// Highest score first, and then by number.
    pub members: Vec<M>,
    /// Whether there are more members than are listed.
    pub truncated: bool,
    /// Every edge between two of the listed members, in order.
    pub edges: Vec<Edge>,
    /// How exact the times are. The latest call was at the time that is given, or less than so many seconds later.
    pub time_resolution_s: u32,
    /// The same in words, and which calls are counted.
    pub time_note: String,
}

/// A member of a ring, and why it has its score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member<P = Profile, E = Reasons> {
    /// Who.
    #[serde(flatten)]
    pub profile: P,
    /// What `/v1/subscribers/{id}/explanation` gives, or null where that would take too much of the graph.
    pub explanation: Option<E>,
    /// Its flag or clearance, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<MarkDetails>,
}
