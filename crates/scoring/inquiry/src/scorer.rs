//! What is particular to one score.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use tidewater_frontend::ReadError;
use tidewater_model::VertexId;
use tidewater_programs::{ModelFile, ProgramSpec, Row};
use tidewater_protocol::results::Layout;

use crate::{Inquiry, InquiryError};

/// A part of an answer whose shape is the scorer's own. It must serialise as an object.
pub type Json = Box<dyn erased_serde::Serialize + Send + Sync>;

/// Whether a model may have been told in training that a number is fraud.
pub type IsExample = Box<dyn Fn(VertexId) -> bool + Send + Sync>;

/// What a program's columns mean to analysts.
#[derive(Clone, Copy, Debug)]
pub struct ScoreSchema {
    /// The program's name.
    pub program: &'static str,
    /// The column with the key of a subscriber's group.
    pub community: &'static str,
    /// The column by which suspects and members are ordered, and which alerts watch unless they name another.
    pub score: &'static str,
    /// The highest score.
    pub score_max: u64,
    /// A column that is 0 unless an analyst has marked the subscriber. The marked are not listed as suspects.
    pub mark: &'static str,
    /// How many of the columns a read gives without `raw`.
    pub plain_columns: usize,
    /// The same for the columns of the ring list.
    pub plain_ring_columns: usize,
    /// A subscriber with more contacts than this is alone in its community.
    pub member_degree_max: usize,
}

/// Makes a program's results a score that analysts can inquire into.
///
/// ```
/// use tidewater_inquiry::{Inquiry, InquiryError, Json, ScoreSchema, Scorer, Scorers};
/// use tidewater_programs::Row;
///
/// #[derive(serde::Serialize)]
/// struct Reasons {
///     reasons: Vec<String>,
/// }
///
/// struct Popularity;
///
/// #[async_trait::async_trait]
/// impl Scorer for Popularity {
///     fn schema(&self) -> ScoreSchema {
///         ScoreSchema {
///             program: "popularity",
///             community: "circle",
///             score: "points",
///             score_max: 100,
///             mark: "verdict",
///             plain_columns: 2,
///             plain_ring_columns: 2,
///             member_degree_max: 500,
///         }
///     }
///
///     fn describe_ring(&self, &[_label, size, ..]: &Row) -> Json {
///         Box::new(Reasons { reasons: vec![format!("It has {size} members.")] })
///     }
///
///     async fn explain(&self, inquiry: &Inquiry, id: u64, _limit: usize) -> Result<Json, InquiryError> {
///         let degree = inquiry.contacts(id, 0, 0).await?.degree;
///         Ok(Box::new(Reasons { reasons: vec![format!("It has {degree} contacts.")] }))
///     }
/// }
///
/// let scorers = Scorers::default().with(Popularity);
/// assert_eq!(scorers.schema("popularity").map(|schema| schema.score), Some("points"));
/// assert!(scorers.schema("pagerank").is_none());
/// ```
#[async_trait]
pub trait Scorer: Send + Sync + 'static {
    /// Which program it is for, and what that program's columns mean.
    fn schema(&self) -> ScoreSchema;

    /// A ring's score and what it is made of, given the summary of its group.
    fn describe_ring(&self, summary: &Row) -> Json;

    /// Whether a subscriber with this row belongs to the group whose key it has. One that does not stands alone, even
    /// if others have taken its number for their label.
    fn is_member(&self, _row: &Row) -> bool {
        true
    }

    /// The fraud that a model has learned from, by which it must not be judged. `None` if the model does not say.
    fn examples(&self, _model: &ModelFile) -> Option<IsExample> {
        None
    }

    /// Why a subscriber's score is what it is, naming at most `limit` contacts.
    async fn explain(&self, inquiry: &Inquiry, id: VertexId, limit: usize) -> Result<Json, InquiryError>;
}

/// The scorers that a binary knows, by the names of their programs. It starts empty.
#[derive(Clone, Default)]
pub struct Scorers(BTreeMap<&'static str, (ScoreSchema, Arc<dyn Scorer>)>);

impl Scorers {
    /// Adds a scorer. It is asked for its schema only now, so that cannot fail while a gateway is serving.
    pub fn with(mut self, scorer: impl Scorer) -> Self {
        let schema = scorer.schema();
        self.0.insert(schema.program, (schema, Arc::new(scorer)));
        self
    }

    /// What a program's columns mean, if it has a scorer.
    pub fn schema(&self, program: &str) -> Option<ScoreSchema> {
        self.get(program).map(|&(schema, _)| schema)
    }

    /// The number of the program with this name. Without a name it is the first that has a scorer, or else the first.
    pub fn choose(&self, layout: &Layout, name: Option<&str>) -> Result<usize, ReadError> {
        match name {
            Some(name) => layout.program(name).ok_or_else(|| ReadError::UnknownProgram(name.into())),
            None => Ok(layout.schemas.iter().position(|schema| self.get(&schema.name).is_some()).unwrap_or(0)),
        }
    }

    /// The fraud that a program has learned from, which is none if it has no model. `None` if that is not known.
    pub fn examples(&self, program: &ProgramSpec) -> Option<IsExample> {
        let Some(model) = &program.model else { return Some(Box::new(|_| false)) };
        self.get(&program.name)?.1.examples(model)
    }

    pub(crate) fn get(&self, program: &str) -> Option<&(ScoreSchema, Arc<dyn Scorer>)> {
        self.0.get(program)
    }
}
