//! The program `fraud`: communities, and scores that spread from flagged subscribers. `docs/reference/scoring.md` defines it.
//!
//! Neither the engine nor the gateway knows it. A binary registers it, as it would a user's program:
//!
//! ```
//! use tidewater_compute::Catalog;
//! use tidewater_fraud::Fraud;
//! use tidewater_inquiry::Scorers;
//!
//! let (catalog, scorers) = (Catalog::default().with(Fraud::NAME, |_| Ok(Fraud)), Scorers::default().with(Fraud));
//! let (schemas, names) = (catalog.schemas(&["fraud".into()]).unwrap(), scorers.schema("fraud").unwrap());
//! assert_eq!(schemas[0].column(names.score), Some(2));
//! ```

mod explanation;
#[warn(clippy::disallowed_methods, clippy::disallowed_types)]
mod program;
mod reasons;
mod rows;
mod scorer;
mod scoring;

pub use program::Fraud;
