//! The learned score, `suspicion`. `docs/reference/scoring.md` defines it.
//!
//! In each of a few rounds, a subscriber counts features of its contacts and passes them through that round's trees.
//! The trees are a [`Model`], which is fitted to a network's [`Evidence`]. Scoring uses whole numbers only,
//! so a score is a pure function of the graph, the marks and the model. [`Suspicion`] computes it on a cluster.
//!
//! ```
//! use tidewater_model::Edge;
//! use tidewater_suspicion::{Model, Network};
//!
//! // Twelve numbers call each other all day, and each calls two hundred strangers once. Nobody is flagged.
//! let call = |src, dst, weight| Edge { src, dst, weight, time: 0 };
//! let inside = (0..12).flat_map(|src| (0..src).map(move |dst| call(src, dst, 9)));
//! let outside = (100..2_500).map(|stranger| call(stranger % 12, stranger, 1));
//! let network = Network::new(inside.chain(outside).collect(), &[], &[]);
//!
//! let scores = network.scores(&Model::built_in());
//! assert!(scores[..12].iter().all(|&score| score > 500));
//! assert!(scores[12..].iter().all(|&score| score < 500));
//! ```

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod examples;
mod facts;
mod features;
mod fields;
mod forest;
mod lightgbm;
mod model;
mod network;
mod program;
mod reasons;
mod rows;
mod scorer;
mod stand_in;
mod standing;
mod subject;
mod training;

pub use lightgbm::{ImportError, ImportedRound, LIGHTGBM_BYTES_MAX};
pub use model::{MODEL_BYTES_MAX, Model, ModelError};
pub use network::Network;
pub use program::Suspicion;
pub use scorer::SuspicionScorer;
pub use standing::ALERT_SCORE;
pub use training::{
    Activities, ActivitiesBuilder, AlertChanges, Evidence, FOLDS, FeatureRow, FlagRecall, Input, Labelled, Lesson,
    Method, NewAlert, Passes, Quality, Recall, Signs, Start, train_anew, train_for_fields,
};
