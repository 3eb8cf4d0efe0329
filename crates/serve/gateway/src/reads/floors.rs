//! How recent a read must be. One that brings no `min_superstep` is given the floor that all gateways have in common.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use serde::Deserialize;
use tidewater_api::Wanted;

use crate::cluster::Cluster;
use crate::cluster::named_writes::{ensure_logged, ensure_none_lost, named_write};
use crate::http::Query;
use crate::limits::{FLOOR_WAIT_MIN, WAIT_MAX};
use crate::refusal::Refusal;

/// What a read wants, with a floor: its own, or else one that is no older than any gateway's earlier answers.
pub struct Floored(pub Wanted);

/// What a read has asked for, on a route where something other than `min_superstep` can vouch for it.
pub struct Asked {
    cluster: Arc<Cluster>,
    wanted: Wanted,
    has_floor: bool,
}

impl Asked {
    /// `has_floor` says whether the request has a `min_superstep`.
    pub fn new(cluster: Arc<Cluster>, wanted: Wanted, has_floor: bool) -> Result<Self, Refusal> {
        if wanted.wait() > WAIT_MAX {
            return Err(Refusal::malformed(format!("wait_ms may be at most {}", WAIT_MAX.as_millis())));
        }
        Ok(Self { cluster, wanted, has_floor })
    }

    /// What it wants by itself.
    pub fn wanted(&self) -> Wanted {
        self.wanted
    }

    /// The read gets the common floor unless it has its own, or `names_superstep` in another way.
    pub async fn floored_unless(self, names_superstep: bool) -> Result<Wanted, Refusal> {
        let Self { cluster, wanted, has_floor } = self;
        if has_floor || names_superstep {
            return Ok(wanted);
        }
        let floored = cluster.read(wanted, |reader, wanted| reader.with_common_floor(wanted)).await?;
        Ok(Wanted { min_superstep: floored.min_superstep, wait_ms: floored.wait.as_millis() as u64, ..wanted })
    }

    /// The same for a read that needs no word from a worker of that superstep. It is left some time to reach the floor.
    pub async fn with_floor_alone(self) -> Result<Wanted, Refusal> {
        let Self { cluster, wanted, has_floor } = self;
        if has_floor {
            return Ok(wanted);
        }
        let began = Instant::now();
        let min_superstep = cluster.read(wanted, |reader, wanted| reader.common_floor(wanted.wait)).await?;
        let wait = wanted.wait().saturating_sub(began.elapsed()).max(FLOOR_WAIT_MIN);
        Ok(Wanted { min_superstep, wait_ms: wait.as_millis() as u64, ..wanted })
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Asked
where
    Arc<Cluster>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        #[derive(Deserialize)]
        struct Floor {
            min_superstep: Option<u64>,
        }
        let Query(wanted) = Query::<Wanted>::from_request_parts(parts, state).await?;
        let Query(Floor { min_superstep }) = Query::from_request_parts(parts, state).await?;
        let mut asked = Self::new(FromRef::from_ref(state), wanted, min_superstep.is_some())?;
        if let Some(write) = named_write(&parts.headers)? {
            asked.wanted = Box::pin(ensure_logged(&asked.cluster, write, wanted)).await?;
        } else {
            ensure_none_lost(&asked.cluster, wanted)?;
        }
        Ok(asked)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Floored
where
    Arc<Cluster>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        Asked::from_request_parts(parts, state).await?.floored_unless(false).await.map(Self)
    }
}
