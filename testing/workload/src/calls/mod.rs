//! Whole call records: when people call, for how long and from which phone, and the frauds that show in those fields.
//!
//! A [`World`](crate::World) or a [`Society`](crate::Society) says who knows whom. A `Market` turns those contacts into
//! records, and adds *crews*: frauds, and honest callers that resemble them. All of it is a pure function of the seed
//! and the hour, so a stream needs no memory for it.

mod crew;
mod frauds;
mod look_alikes;
mod market;
mod numbers;
mod phone;
mod role;
mod services;
mod style;

use tidewater_model::{CallRecord, Edge, Fields, Time, VertexId};

pub(crate) use self::crew::{Crew, MEMBERS_MAX, Population};
pub(crate) use self::market::Market;
pub(crate) use self::numbers::{first_domestic, foreign_member_index};
pub use self::role::{Camouflage, Role, Trade};

pub(crate) const HOUR_SECONDS: Time = 3_600;
pub(crate) const DAY_HOURS: u32 = 24;
pub(crate) const DAY_SECONDS: Time = DAY_HOURS * HOUR_SECONDS;

/// One voice call or text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub struct Call {
    pub src: VertexId,
    pub dst: VertexId,
    pub time: Time,
    pub fields: Fields,
    /// Whether the caller made it in its [`Role`], and not in its private life or as cover.
    pub is_in_role: bool,
}

impl Call {
    /// The insert that carries it.
    pub fn edge(self) -> Edge {
        Edge { src: self.src, dst: self.dst, weight: 1, time: self.time }
    }

    /// What enters its caller's activity.
    pub fn record(self) -> CallRecord {
        CallRecord::new(self.edge(), self.fields)
    }
}
