//! What analysts ask about a score, answered from one pinned superstep.
//!
//! Any program's results can be read, exported and watched. A program that scores subscribers can also have a
//! [`Scorer`], which names the columns that matter and explains a score. That is all that an [`Inquiry`] needs to list
//! its suspects, a subscriber's contacts and a ring's members, so the gateway knows no program.

mod activities;
mod error;
mod inquiry;
mod profile;
mod reasons;
mod review;
mod scorer;

pub use activities::{activities, shared_handsets, unpacked};
pub use error::InquiryError;
pub use inquiry::{Inquiry, lookup, marks, neighbourhoods, time_resolution};
pub use profile::{Alert, Profile};
pub use reasons::{EXPLAINED_CONTACTS_MAX, balance, counted};
pub use scorer::{IsExample, Json, ScoreSchema, Scorer, Scorers};
