//! What a feed of alerts watches: a threshold in one column of one program, or a rule on its columns.

use std::sync::Arc;

use tidewater_api::Subscription;
use tidewater_cluster::control::Control;
use tidewater_frontend::{ReadError, ensure_on};
use tidewater_inquiry::{Alert, InquiryError, Scorers};
use tidewater_programs::{Meaning, Schema};
use tidewater_protocol::results::{Crossing, Layout, Rule, Threshold, Trigger};
use tidewater_query::{Catalog, plan_rule};

use crate::refusal::Refusal;

/// A subscription with its defaults filled in.
#[derive(Clone)]
pub struct Watch {
    schema: Arc<Schema>,
    subject: Subject,
    control: Control,
}

#[derive(Clone)]
enum Subject {
    /// With the program that the client named, if any, and what chooses one otherwise.
    Threshold { column: usize, value: u64, named: Option<String>, scorers: Scorers },
    /// With the programs up to its own, on which the meaning of its names depends.
    Rule { rule: Arc<Rule>, programs: Vec<Schema> },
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
            _ => schema.ceiling(column).unwrap_or(u64::MAX >> (64 - 8 * watched.bytes)),
        };
        if !(1..=value_max).contains(&subscription.threshold) {
            return Err(Refusal::malformed(format!("threshold is from 1 to {value_max}")));
        }
        let named = subscription.program.clone();
        let subject = Subject::Threshold { column, value: subscription.threshold, named, scorers: scorers.clone() };
        Ok(Self { schema: Arc::new(schema.clone()), subject, control: control.clone() })
    }

    /// The rule's columns choose the program, and `named` may only confirm that.
    pub async fn of_rule(
        condition: &str,
        named: Option<&str>,
        layout: &Layout,
        control: &Control,
    ) -> Result<Self, Refusal> {
        let rule = plan_rule(condition, &Catalog::for_rules(control, layout)).await?;
        let mut schema = layout.schemas[rule.program].clone();
        if let Some(named) = named.filter(|&named| named != schema.name) {
            return Err(Refusal::malformed(format!(
                "this rule reads {}; write its columns as {named}_COLUMN",
                schema.name
            )));
        }
        // A rule's alerts show the integers that the rule reads, as a query does.
        let fractions = schema.columns.iter_mut().filter(|column| matches!(column.meaning, Meaning::Fraction { .. }));
        fractions.for_each(|column| column.meaning = Meaning::Number);
        for column in schema.columns.iter_mut().filter(|column| column.name == "matches") {
            column.name = format!("{}_matches", schema.name);
        }
        let subject = Subject::Rule { programs: layout.schemas[..=rule.program].to_vec(), rule: Arc::new(rule) };
        Ok(Self { schema: Arc::new(schema), subject, control: control.clone() })
    }

    pub fn program(&self) -> &str {
        &self.schema.name
    }

    /// The trigger in an epoch with this layout, provided that the subscription still means the same program and columns.
    /// Otherwise the feed must end here, where the client gets a gap, or it would change programs unseen when resumed.
    pub fn trigger(&self, layout: &Layout) -> Result<Trigger, ReadError> {
        let is_at = |program: usize, schema: &Schema| {
            layout
                .schemas
                .get(program)
                .is_some_and(|found| found.name == schema.name && found.columns == schema.columns)
        };
        let (program, is_same, trigger) = match &self.subject {
            Subject::Threshold { column, value, named, scorers } => {
                let program = scorers.choose(layout, named.as_deref())?;
                (program, is_at(program, &self.schema), Threshold { program, column: *column, value: *value }.into())
            }
            Subject::Rule { rule, programs } => {
                let is_same = programs.iter().enumerate().all(|(program, schema)| is_at(program, schema));
                (rule.program, is_same, Trigger::Rule(Arc::clone(rule)))
            }
        };
        ensure_on(&self.control, layout, program)?;
        if is_same { Ok(trigger) } else { Err(ReadError::UnknownProgram(self.schema.name.clone())) }
    }

    /// Whether the value has dropped to 0 only because the program no longer scores the subscriber. Marks are
    /// published all the same.
    pub fn is_unscored(&self, crossing: &Crossing) -> bool {
        let is_number =
            |column: usize| !matches!(self.schema.columns[column].meaning, Meaning::Boolean | Meaning::Unscored);
        !self.schema.is_scored(&crossing.after)
            && match &self.subject {
                Subject::Threshold { column, .. } => is_number(*column),
                Subject::Rule { rule, .. } => crossing.before == 1 && rule.columns().into_iter().any(is_number),
            }
    }

    pub fn alert(&self, crossing: &Crossing) -> Alert {
        let column = if let Subject::Threshold { column, .. } = self.subject { Some(column) } else { None };
        Alert::new(&self.schema, column, crossing)
    }
}
