//! The tables, and the names and types of their columns.

use std::collections::BTreeSet;

use tidewater_cluster::control::Control;
use tidewater_frontend::{Pin, ReadError, ensure_on};
use tidewater_model::{Time, VertexId};
use tidewater_programs::{ABSENT, Counters, Degrees, Meaning, RecentActivity, Schema, WindowActivity};
use tidewater_protocol::results::{Layout, ResultColumn, Stamp, edge_columns};
use tidewater_records::Numbering;
use tidewater_scan::Expr;

use crate::error::{Result, invalid};

/// What a value stands for, and so how it is shown. A value of any type may be null.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    /// 1 or 0. It may be used as a number.
    Boolean,
    /// A number that fits a `u64`.
    Unsigned,
    /// The same, which is a subscriber's id.
    Id,
    /// Any number.
    Integer,
    /// A position among these names, which are in alphabetical order.
    Kind(&'static [&'static str]),
}

/// What a query's meaning depends on, besides its text.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(crate) programs: Vec<Program>,
    /// A rule has none.
    pub(crate) stream_time: Option<Time>,
    pub(crate) has_window: bool,
    pub(crate) numbering: Numbering,
    /// Digits that are known to be no id in the graph, and so are read as a national number.
    pub(crate) absent_ids: BTreeSet<VertexId>,
}

#[derive(Clone, Debug)]
pub(crate) struct Program {
    pub(crate) schema: Schema,
    /// An error if it is switched off.
    pub(crate) state: std::result::Result<(), ReadError>,
    pub(crate) has_converged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    Subscribers,
    /// The subscribers that a walk has reached.
    Reached,
    Edges,
    Calls,
    Links,
}

/// One column of a table.
#[derive(Clone, Debug)]
pub(crate) struct Field {
    pub(crate) name: String,
    pub(crate) number: usize,
    pub(crate) shown_as: Type,
    /// The condition under which its stored value stands for nothing.
    null_when: Option<Expr>,
}

impl Catalog {
    /// The catalog for queries of a pinned superstep.
    pub(crate) fn of(pin: &Pin, numbering: Numbering) -> Self {
        Self { numbering, ..Self::new(pin.control(), pin.layout(), pin.stamp(), Some(pin.summary().stream_time.time)) }
    }

    /// The catalog for rules, which belong to no one superstep.
    pub fn for_rules(control: &Control, layout: &Layout) -> Self {
        Self::new(control, layout, Stamp::default(), None)
    }

    fn new(control: &Control, layout: &Layout, stamp: Stamp, stream_time: Option<Time>) -> Self {
        let program = |(number, schema): (usize, &Schema)| Program {
            schema: schema.clone(),
            state: ensure_on(control, layout, number),
            has_converged: stamp.has_converged(number),
        };
        Self {
            programs: layout.schemas.iter().enumerate().map(program).collect(),
            stream_time,
            has_window: layout.epoch.settings.window.is_some(),
            ..Self::default()
        }
    }

    /// What `*` stands for. A program's column has its bare name if that is what the bare name means.
    pub(crate) fn fields(&self, table: Table) -> Vec<Field> {
        let mut fields = table.fixed_fields();
        for (number, program) in self.programs_of(table).filter(|(_, program)| program.state.is_ok()) {
            for column in 0..program.schema.shown_columns().len() {
                let field = program.field(number, column);
                let is_bare = matches!(self.find(table, &field.name), Ok(Some(found)) if found.number == field.number);
                fields.push(if is_bare { field } else { program.qualified(field) });
            }
        }
        fields
    }

    /// The column with this name, in either case.
    pub(crate) fn find(&self, table: Table, name: &str) -> Result<Option<Field>> {
        let is_named = |field: &Field| field.name.eq_ignore_ascii_case(name);
        let running = self.programs_of(table).filter(|(_, program)| program.state.is_ok());
        let qualified = running.flat_map(|(number, program)| program.fields(number).map(|it| program.qualified(it)));
        if let Some(field) = table.fixed_fields().into_iter().chain(qualified).find(is_named) {
            return Ok(Some(field));
        }
        for (number, program) in self.programs_of(table) {
            // A program that is off has no known columns, and a later one's must not be passed off as its own.
            program.state.clone()?;
            if let Some(field) = program.fields(number).find(is_named) {
                return Ok(Some(field));
            }
        }
        Ok(None)
    }

    pub(crate) fn unknown_column<T>(&self, table: Table, name: &str) -> Result<T> {
        let known = Vec::from_iter(self.fields(table).into_iter().map(|field| field.name));
        let optional =
            [publisher::<Degrees>(name), publisher::<WindowActivity>(name), publisher::<RecentActivity>(name)];
        let advice = match optional.into_iter().flatten().next().filter(|_| table.has_results()) {
            Some(program) => format!(", since the program `{program}` is not running (add it to --programs)"),
            None => String::new(),
        };
        invalid(format!("there is no column \"{name}\"{advice}; this table has {}", known.join(", ")))
    }

    fn programs_of(&self, table: Table) -> impl Iterator<Item = (usize, &Program)> {
        self.programs.iter().enumerate().filter(move |_| table.has_results())
    }
}

/// The name of these counters' program, if it has this column.
fn publisher<C: Counters>(column: &str) -> Option<&'static str> {
    let bare = column.strip_prefix(C::NAME).and_then(|rest| rest.strip_prefix('_')).unwrap_or(column);
    C::COLUMNS.contains(&bare).then_some(C::NAME)
}

impl Field {
    pub(crate) fn value(&self) -> Expr {
        let stored = Expr::Column(self.number);
        match self.null_when.clone() {
            Some(condition) => Expr::Unless(Box::new([stored, condition])),
            None => stored,
        }
    }

    /// The time of an edge's earliest call, which only a cluster with a window keeps.
    pub(crate) fn first_time() -> Self {
        let number = edge_columns::FIRST_TIME;
        Self { name: "first_time".into(), number, shown_as: Type::Unsigned, null_when: Some(is_absent(number)) }
    }
}

fn is_absent(column: usize) -> Expr {
    Expr::Is(Box::new(Expr::Column(column)), ABSENT.into())
}

impl Program {
    fn fields(&self, program: usize) -> impl Iterator<Item = Field> {
        (0..self.schema.columns.len()).map(move |column| self.field(program, column))
    }

    fn field(&self, program: usize, column: usize) -> Field {
        let shown_as = match self.schema.columns[column].meaning {
            Meaning::Boolean | Meaning::Unscored => Type::Boolean,
            Meaning::Id => Type::Id,
            Meaning::Optional | Meaning::Number | Meaning::Share { .. } | Meaning::Fraction { .. } => Type::Unsigned,
        };
        let number = ResultColumn::Published { program, column }.number();
        let unscored = self.schema.columns.iter().position(|column| column.meaning == Meaning::Unscored);
        let unscored = unscored.filter(|_| shown_as == Type::Unsigned);
        let unscored = unscored.map(|column| Expr::Column(ResultColumn::Published { program, column }.number()));
        let absent = (self.schema.columns[column].meaning == Meaning::Optional).then(|| is_absent(number));
        let null_when = absent.into_iter().chain(unscored).reduce(|first, second| Expr::Any(vec![first, second]));
        Field { name: self.schema.columns[column].name.clone(), number, shown_as, null_when }
    }

    fn qualified(&self, field: Field) -> Field {
        Field { name: format!("{}_{}", self.schema.name, field.name), ..field }
    }
}

impl Table {
    pub(crate) fn has_results(self) -> bool {
        matches!(self, Self::Subscribers | Self::Reached)
    }

    /// The columns that do not depend on the programs.
    fn fixed_fields(self) -> Vec<Field> {
        use Type::{Boolean, Id, Kind, Unsigned};
        let field = |(number, &(name, shown_as)): (usize, &(&str, Type))| Field {
            name: name.into(),
            number,
            shown_as,
            null_when: None,
        };
        let in_order = |columns: &[(&str, Type)]| columns.iter().enumerate().map(field).collect();
        let id = field((ResultColumn::Id.number(), &("id", Id)));
        match self {
            Self::Subscribers => vec![id],
            Self::Reached => vec![field((ResultColumn::Hops.number(), &("hops", Unsigned))), id],
            Self::Calls => in_order(&[
                ("src", Id),
                ("dst", Id),
                ("time", Unsigned),
                ("duration", Unsigned),
                ("kind", Kind(&["sms", "voice"])),
                ("answered", Boolean),
            ]),
            Self::Links => in_order(&[
                ("subscriber", Id),
                ("kind", Kind(&["cell", "imei"])),
                ("value", Unsigned),
                ("time", Unsigned),
            ]),
            Self::Edges => {
                let known = in_order(&[("src", Id), ("dst", Id), ("weight", Unsigned), ("time", Unsigned)]);
                [known, vec![Field::first_time()]].concat()
            }
        }
    }
}
