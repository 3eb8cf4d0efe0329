//! What a feed of alerts watches: a threshold in one column of one program.

use std::sync::Arc;

use tidewater_api::Subscription;
use tidewater_cluster::control::Control;
use tidewater_frontend::{ReadError, ensure_on};
use tidewater_inquiry::{Alert, InquiryError, Scorers};
use tidewater_programs::{Meaning, Schema};
use tidewater_protocol::results::{Crossing, Layout, Threshold};

use crate::refusal::Refusal;

/// A subscription with its defaults filled in.
#[derive(Clone)]
pub struct Watch {
    schema: Arc<Schema>,
    column: usize,
    value: u64,
    /// The program that the client named, if any, and what chooses one otherwise.
    named: Option<String>,
    scorers: Scorers,
    control: Control,
}

impl Watch {
    /// By default it watches the first score, or else the first program's first column that holds no ids.
    pub fn new(
        subscription: &Subscription,
        layout: &Layout,
        scorers: &Scorers,
        control: &Control,
    ) -> Result<Self, Refusal> {
        let program = scorers.choose(layout, subscription.program.as_deref())?;
        ensure_on(control, layout, program)?;
        let schema = &layout.schemas[program];
        let score = scorers.schema(&schema.name);
        let column = match subscription.column.as_deref().or(score.map(|score| score.score)) {
            Some(name) => schema
                .column(name)
                .filter(|&column| column < schema.shown_columns().len())
                .ok_or_else(|| InquiryError::NoColumn { program: schema.name.clone(), column: name.into() })?,
            None => schema.columns.iter().position(|column| column.meaning != Meaning::Id).unwrap_or(0),
        };
        let Some(watched) = schema.columns.get(column).filter(|column| column.meaning != Meaning::Id) else {
            return Err(Refusal::malformed("ids cross no threshold; name a program and a column that holds numbers"));
        };
        let value_max = match (score, watched.meaning) {
            (Some(score), _) if score.score == watched.name => score.score_max,
            (_, Meaning::Boolean) => 1,
            _ => u64::MAX >> (64 - 8 * watched.bytes),
        };
        if !(1..=value_max).contains(&subscription.threshold) {
            return Err(Refusal::malformed(format!("threshold is from 1 to {value_max}")));
        }
        Ok(Self {
            schema: Arc::new(schema.clone()),
            column,
            value: subscription.threshold,
            named: subscription.program.clone(),
            scorers: scorers.clone(),
            control: control.clone(),
        })
    }

    /// The threshold in an epoch with this layout, provided that the subscription still means the same program and columns.
    /// Otherwise the feed must end here, where the client gets a gap, or it would change programs unseen when resumed.
    pub fn threshold(&self, layout: &Layout) -> Result<Threshold, ReadError> {
        let Schema { name, columns, .. } = &*self.schema;
        let program = self.scorers.choose(layout, self.named.as_deref())?;
        ensure_on(&self.control, layout, program)?;
        let chosen = &layout.schemas[program];
        if chosen.name != *name || chosen.columns != *columns {
            return Err(ReadError::UnknownProgram(name.clone()));
        }
        Ok(Threshold { program, column: self.column, value: self.value })
    }

    /// Whether the value has dropped to 0 only because the program no longer scores the subscriber. Marks are
    /// published all the same.
    pub fn is_unscored(&self, crossing: &Crossing) -> bool {
        self.schema.columns[self.column].meaning != Meaning::Boolean && !self.schema.is_scored(&crossing.after)
    }

    pub fn alert(&self, crossing: &Crossing) -> Alert {
        Alert::new(&self.schema, self.column, crossing)
    }
}
