//! What a feed of alerts watches: a threshold in one column of one program, or a rule.

use std::sync::Arc;

use tidewater_api::Subscription;
use tidewater_cluster::control::Control;
use tidewater_frontend::{DefaultProgram, ReadError, ensure_on};
use tidewater_inquiry::{Alert, InquiryError, Profile, Scorers};
use tidewater_model::VertexId;
use tidewater_programs::{Meaning, Row, Schema};
use tidewater_protocol::results::{Crossing, Layout, Rule, RuleChange, Threshold, Trigger};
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
    /// With the program that the client named, if any, and what chooses one otherwise. If it is read as a rule, it has
    /// the schema by which its alerts are shown.
    Threshold { column: usize, value: u64, named: Option<String>, scorers: Scorers, as_rule: Option<Arc<Schema>> },
    /// With the programs up to the last that it reads, on which the meaning of its names depends.
    Rule { rule: Arc<Rule>, programs: Vec<Schema> },
}

impl Watch {
    /// By default it watches the first score, or else the first program's first column that holds no ids.
    pub fn new(
        subscription: &Subscription,
        as_rule: bool,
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
        let (value, as_rule) = (subscription.threshold, as_rule.then(|| Arc::new(in_integers(schema))));
        let subject = Subject::Threshold { column, value, named, scorers: scorers.clone(), as_rule };
        Ok(Self { schema: Arc::new(schema.clone()), subject, control: control.clone() })
    }

    /// The rule's columns choose the program, and `named` may only confirm that.
    pub async fn of_rule(
        (condition, until): (&str, Option<&str>),
        named: Option<&str>,
        layout: &Layout,
        control: &Control,
        programs: &DefaultProgram,
    ) -> Result<Self, Refusal> {
        let rule = plan_rule(condition, until, &Catalog::for_rules(control, layout, programs)).await?;
        let read = &layout.schemas[rule.program].name;
        if let Some(named) = named.filter(|&named| named != read) {
            return Err(Refusal::malformed(format!("this rule reads {read}; write its columns as {named}_COLUMN")));
        }
        Ok(Self::of_planned(rule, layout, control))
    }

    /// The same for a rule that has been planned for this layout.
    pub fn of_planned(rule: Rule, layout: &Layout, control: &Control) -> Self {
        let mut schema = in_integers(&layout.schemas[rule.program]);
        for column in schema.columns.iter_mut().filter(|column| column.name == "matches") {
            column.name = format!("{}_matches", schema.name);
        }
        // A history has no changes of ids, so it cannot tell what they were when another program's row changed.
        schema.columns.retain(|column| rule.others.is_empty() || column.meaning != Meaning::Id);
        let programs = layout.schemas[..=rule.programs().fold(0, usize::max)].to_vec();
        let subject = Subject::Rule { programs, rule: Arc::new(rule) };
        Self { schema: Arc::new(schema), subject, control: control.clone() }
    }

    pub fn program(&self) -> &str {
        &self.schema.name
    }

    /// The column of a threshold.
    pub fn column(&self) -> Option<&str> {
        let Subject::Threshold { column, .. } = self.subject else { return None };
        Some(&self.schema.columns[column].name)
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
            Subject::Threshold { column, value, named, scorers, as_rule } => {
                let program = scorers.choose(layout, named.as_deref())?;
                let threshold = Threshold { program, column: *column, value: *value };
                let trigger = if as_rule.is_some() { Trigger::ThresholdAsRule(threshold) } else { threshold.into() };
                (program, is_at(program, &self.schema), trigger)
            }
            Subject::Rule { rule, programs } => {
                let is_same = programs.iter().enumerate().all(|(program, schema)| is_at(program, schema));
                rule.others.iter().try_for_each(|&other| ensure_on(&self.control, layout, other))?;
                (rule.program, is_same, Trigger::Rule(Arc::clone(rule)))
            }
        };
        ensure_on(&self.control, layout, program)?;
        if is_same { Ok(trigger) } else { Err(ReadError::UnknownProgram(self.schema.name.clone())) }
    }

    /// Whether the value has dropped to 0 only because the program no longer scores the subscriber. Marks are
    /// published all the same.
    pub fn is_unscored(&self, crossing: &Crossing) -> bool {
        let (schema, columns) = match &self.subject {
            Subject::Threshold { column, .. } => (&*self.schema, vec![*column]),
            Subject::Rule { rule, programs } if RuleChange::unpack(crossing.before).shown > 0 => {
                (&programs[rule.program], rule.columns())
            }
            Subject::Rule { .. } => return false,
        };
        let mut read = columns.into_iter().filter_map(|column| schema.columns.get(column));
        !schema.is_scored(&crossing.after) && read.any(|it| !matches!(it.meaning, Meaning::Boolean | Meaning::Unscored))
    }

    /// A crossing as the stream tells it, unless all that is new is that `until` holds.
    pub fn change(&self, crossing: &Crossing) -> Option<Crossing> {
        let Subject::Rule { .. } = self.subject else { return Some(*crossing) };
        let change = RuleChange::unpack(crossing.before);
        change.is_new.then_some(Crossing { before: change.shown, ..*crossing })
    }

    /// If `until` has begun to hold, the crossing by which that is told.
    pub fn ending(&self, crossing: &Crossing) -> Option<Crossing> {
        let Subject::Rule { .. } = self.subject else { return None };
        let is_met = RuleChange::unpack(crossing.before).ends?;
        Some(Crossing { before: Rule::shown(is_met.into()), ..*crossing })
    }

    pub fn alert(&self, crossing: &Crossing) -> Alert {
        let (schema, column) = match &self.subject {
            Subject::Threshold { column, as_rule, .. } => (as_rule.as_ref().unwrap_or(&self.schema), Some(*column)),
            Subject::Rule { .. } => (&self.schema, None),
        };
        Alert::new(schema, column, &Crossing { after: self.shown(crossing.after), ..*crossing })
    }

    /// A subscriber with this row of the program, as an alert would show it.
    pub fn profile(&self, id: VertexId, row: Row, has_converged: bool) -> Profile {
        Profile::new(&self.schema, id, self.shown(row), has_converged)
    }

    fn shown(&self, row: Row) -> Row {
        match &self.subject {
            Subject::Rule { rule, programs } if !rule.others.is_empty() => {
                let cells = programs[rule.program].columns.iter().zip(row);
                let mut kept = cells.filter(|(column, _)| column.meaning != Meaning::Id).map(|(_, value)| value);
                std::array::from_fn(|_| kept.next().unwrap_or(0))
            }
            _ => row,
        }
    }
}

/// A rule's alerts show the integers that the rule reads, as a query does.
fn in_integers(schema: &Schema) -> Schema {
    let mut schema = schema.clone();
    let fractions = schema.columns.iter_mut().filter(|column| matches!(column.meaning, Meaning::Fraction { .. }));
    fractions.for_each(|column| column.meaning = Meaning::Number);
    schema
}
