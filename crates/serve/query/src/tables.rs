//! The tables, and the names and types of their columns.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_cluster::control::Control;
use tidewater_frontend::{DefaultProgram, Pin, ReadError, ensure_on};
use tidewater_model::{Time, VertexId, Window};
use tidewater_programs::{ABSENT, Cap, Column, Counters, Degrees, Meaning, RecentActivity, Schema, WindowActivity};
use tidewater_protocol::results::{Layout, ResultColumn, Stamp, edge_columns};
use tidewater_records::Numbering;
use tidewater_scan::{Expr, Operator, Value};

use crate::error::{Result, invalid};
use crate::marks::Marks;

/// What a value stands for, and so how it is shown. A value of any type may be null.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    /// 1 or 0. It may be used as a number.
    Boolean,
    /// A count, a time or another number that fits an `i64`.
    Count,
    /// A number that needs a `u64`, such as a handset's.
    Unsigned,
    /// The same, which is a subscriber's id.
    Id,
    /// Any whole number.
    Integer,
    /// An average or another fraction, which [`as_float`](crate::as_float) reads.
    Fraction,
    /// A position among these names, which are in alphabetical order.
    Kind(&'static [&'static str]),
    /// Letters, which the plan's [texts](crate::Plan::texts) give.
    Text,
}

pub(crate) const CALL_KINDS: &[&str] = &["sms", "voice"];
pub(crate) const LINK_KINDS: &[&str] = &["cell", "imei"];
pub(crate) const MARK_STATES: &[&str] = &["cleared", "flagged"];

/// The numbers of some columns of `calls`.
pub(crate) mod call_columns {
    pub(crate) const SRC: usize = 0;
    pub(crate) const TIME: usize = 2;
    pub(crate) const DURATION: usize = 3;
}

/// The same for `links`.
pub(crate) mod link_columns {
    pub(crate) const KIND: usize = 1;
    pub(crate) const VALUE: usize = 2;
    pub(crate) const TIME: usize = 3;
}

/// The same for `marks`.
pub(crate) mod mark_columns {
    pub(crate) const ID: usize = 0;
    pub(crate) const STATE: usize = 1;
    pub(crate) const SET_BY: usize = 2;
    pub(crate) const SET_AT: usize = 3;
    pub(crate) const REASON: usize = 4;
}

/// How a gateway reads what people write.
#[derive(Clone, Default)]
pub struct Naming {
    /// For subscribers' numbers.
    pub numbering: Numbering,
    /// For a bare name, which is the first program's that has it, even if that is switched off.
    pub programs: DefaultProgram,
}

/// What a query's meaning depends on, besides its text.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(crate) programs: Vec<Program>,
    /// A rule has none.
    pub(crate) stream_time: Option<Time>,
    pub(crate) window: Option<Window>,
    pub(crate) numbering: Numbering,
    /// Digits that are known to be no id in the graph, and so are read as a national number.
    pub(crate) absent_ids: BTreeSet<VertexId>,
    /// They are read only for a statement that needs them.
    pub(crate) marks: Arc<Marks>,
    /// The stored columns that are always 0 under the cluster's settings, each with the reason.
    pub(crate) idle_columns: Vec<(usize, &'static str)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Program {
    pub(crate) schema: Schema,
    /// An error if it is switched off.
    pub(crate) state: std::result::Result<(), ReadError>,
    /// The columns that it has while it is on, if they are known.
    pub(crate) columns_when_on: Option<Vec<Column>>,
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
    Marks,
}

/// One column of a table.
#[derive(Clone, Debug)]
pub(crate) struct Field {
    pub(crate) name: String,
    /// The stored column that it comes from.
    pub(crate) number: usize,
    pub(crate) shown_as: Type,
    /// One that is rounded or capped is an [`Expr::Within`].
    pub(crate) value: Expr,
}

impl Catalog {
    /// The catalog for queries of a pinned superstep.
    pub(crate) fn of(pin: &Pin, naming: &Naming) -> Self {
        let catalog = Self::new(pin.control(), pin.layout(), &naming.programs, pin.stamp());
        Self { numbering: naming.numbering, stream_time: Some(pin.summary().stream_time.time), ..catalog }
    }

    /// The catalog for rules, which belong to no one superstep.
    pub fn for_rules(control: &Control, layout: &Layout, programs: &DefaultProgram) -> Self {
        Self::new(control, layout, programs, Stamp::default())
    }

    fn new(control: &Control, layout: &Layout, programs: &DefaultProgram, stamp: Stamp) -> Self {
        let program = |(number, schema): (usize, &Schema)| Program {
            schema: schema.clone(),
            state: ensure_on(control, layout, number),
            columns_when_on: programs.with_schema(layout, number, |schema| schema.columns.clone()),
            has_converged: stamp.has_converged(number),
        };
        Self {
            programs: layout.schemas.iter().enumerate().map(program).collect(),
            window: layout.epoch.settings.window.map(Window::new),
            idle_columns: idle_columns(layout),
            ..Self::default()
        }
    }

    /// The seconds by which the times of edges and links are rounded down.
    pub(crate) fn time_resolution(&self) -> Time {
        self.window.map_or(60, Window::step)
    }

    /// A time that has been rounded down to this value.
    pub(crate) fn rounded(&self, time: Expr) -> Expr {
        Expr::Within(Box::new([time.clone(), self.latest(time)]))
    }

    /// The latest that it may be. No call is later than stream time.
    pub(crate) fn latest(&self, time: Expr) -> Expr {
        let latest = Expr::binary(Operator::Add, time, Expr::Constant((self.time_resolution() - 1).into()));
        Expr::binary(Operator::Least, latest, Expr::Constant(self.stream_time.unwrap_or(Time::MAX).into()))
    }

    /// Why an answer that depends on such times is refused.
    pub(crate) fn rounding(&self, table: Table) -> String {
        let others =
            if table == Table::Edges { ", and first_time_min and first_time_max those of first_time" } else { "" };
        format!(
            "the answer depends on exact times, and those of edges and links are rounded down, by less than {} s. \
             time_min and time_max are the bounds of time{others}: time_min >= T finds what is surely that late, and \
             time_max >= T what may be. The table calls has exact times, for the last hour",
            self.time_resolution()
        )
    }

    /// No value of a stored column is greater, unless it stands for null.
    pub(crate) fn greatest(&self, table: Table, column: usize) -> u64 {
        let bytes = match (table, ResultColumn::numbered(column)) {
            (Table::Subscribers | Table::Reached, ResultColumn::Published { program, column }) => {
                self.programs[program].schema.columns[column].bytes
            }
            (Table::Edges | Table::Calls, _) if column > edge_columns::DST => size_of::<u32>(),
            _ => size_of::<u64>(),
        };
        u64::MAX >> (64 - 8 * bytes)
    }

    /// What `*` stands for. A program's column has its bare name if that is what the bare name means.
    pub(crate) fn fields(&self, table: Table) -> Vec<Field> {
        let mut fields = self.fixed_fields(table);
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
        let qualified = running.flat_map(|(number, program)| {
            program.fields(number).chain(program.capped(number)).map(|it| program.qualified(it))
        });
        let fixed = self.fixed_fields(table).into_iter().flat_map(Field::with_bounds);
        if let Some(field) = fixed.chain(qualified).find(is_named) {
            return Ok(Some(field));
        }
        for (number, program) in self.programs_of(table) {
            match &program.state {
                // A later program's column must not be passed off as that of one which is off.
                Err(is_off) if program.may_have(name) => return Err(is_off.clone().into()),
                Ok(()) if let Some(field) = program.fields(number).find(is_named) => return Ok(Some(field)),
                _ => {}
            }
        }
        Ok(None)
    }

    pub(crate) fn unknown_column<T>(&self, table: Table, name: &str) -> Result<T> {
        let known = self.fields(table).into_iter();
        let known = known.flat_map(|field| if table.has_results() { vec![field] } else { field.with_bounds() });
        let known = Vec::from_iter(known.map(|field| field.name));
        let optional =
            [publisher::<Degrees>(name), publisher::<WindowActivity>(name), publisher::<RecentActivity>(name)];
        let advice = match optional.into_iter().flatten().next().filter(|_| table.has_results()) {
            Some(program) => format!(", since the program `{program}` is not running (add it to --programs)"),
            None => String::new(),
        };
        invalid(format!("there is no column \"{name}\"{advice}; this table has {}", known.join(", ")))
    }

    /// The columns that do not depend on the programs.
    fn fixed_fields(&self, table: Table) -> Vec<Field> {
        use Type::{Boolean, Count, Id, Kind, Text, Unsigned};
        let field = |(number, &(name, shown_as)): (usize, &(&str, Type))| Field {
            name: name.into(),
            number,
            shown_as,
            value: Expr::Column(number),
        };
        let in_order = |columns: &[(&str, Type)]| Vec::from_iter(columns.iter().enumerate().map(field));
        let time = |name, number, value| Field { value: self.rounded(value), ..field((number, &(name, Count))) };
        let id = field((ResultColumn::Id.number(), &("id", Id)));
        match table {
            Table::Subscribers => vec![id],
            Table::Reached => vec![field((ResultColumn::Hops.number(), &("hops", Count))), id],
            Table::Calls => in_order(&[
                ("src", Id),
                ("dst", Id),
                ("time", Count),
                ("duration", Count),
                ("kind", Kind(CALL_KINDS)),
                ("answered", Boolean),
            ]),
            Table::Marks => in_order(&[
                ("id", Id),
                ("state", Kind(MARK_STATES)),
                ("set_by", Text),
                ("set_at", Count),
                ("reason", Text),
            ]),
            Table::Links => {
                let mut fields = in_order(&[("subscriber", Id), ("kind", Kind(LINK_KINDS)), ("value", Unsigned)]);
                fields.push(time("time", link_columns::TIME, Expr::Column(link_columns::TIME)));
                fields
            }
            Table::Edges => {
                let mut fields = in_order(&[("src", Id), ("dst", Id), ("weight", Count)]);
                fields.push(time("time", edge_columns::TIME, Expr::Column(edge_columns::TIME)));
                fields.push(time("first_time", edge_columns::FIRST_TIME, first_time()));
                fields
            }
        }
    }

    fn programs_of(&self, table: Table) -> impl Iterator<Item = (usize, &Program)> {
        self.programs.iter().enumerate().filter(move |_| table.has_results())
    }
}

fn idle_columns(layout: &Layout) -> Vec<(usize, &'static str)> {
    let (settings, mut idle) = (&layout.epoch.settings, Vec::new());
    for (program, (schema, spec)) in layout.schemas.iter().zip(&settings.programs).enumerate() {
        let number = |column| ResultColumn::Published { program, column }.number();
        // Only the programs that count calls with fields have caps.
        if schema.caps().is_empty() {
            continue;
        }
        if settings.window.is_none() {
            let why = "only a cluster with a window counts calls with fields";
            idle.extend((0..schema.columns.len()).map(|column| (number(column), why)));
        } else if spec.parameters.iter().all(|(name, value)| name != "prefixes" || value.is_empty()) {
            let why = "hour_prefix_seconds is 0 until its program has prefixes, as in recent:prefixes=371209+88216";
            idle.extend(schema.column("hour_prefix_seconds").map(|column| (number(column), why)));
        }
    }
    idle
}

/// The name of these counters' program, if it has this column.
fn publisher<C: Counters>(column: &str) -> Option<&'static str> {
    let bare = column.strip_prefix(C::NAME).and_then(|rest| rest.strip_prefix('_')).unwrap_or(column);
    C::COLUMNS.contains(&bare).then_some(C::NAME)
}

impl Field {
    /// Itself, and if it is rounded, the columns that state its bounds. They are no part of `*`.
    fn with_bounds(self) -> Vec<Self> {
        let bounds = if let Expr::Within(bounds) = &self.value { &bounds[..] } else { &[] };
        let bounds = bounds.iter().zip(["min", "max"]).map(|(bound, end)| Self {
            name: format!("{}_{end}", self.name),
            value: bound.clone(),
            ..self
        });
        let bounds = Vec::from_iter(bounds);
        [self].into_iter().chain(bounds).collect()
    }
}

/// The time of an edge's earliest call, rounded down, which only a cluster with a window keeps.
pub(crate) fn first_time() -> Expr {
    Expr::Unless(Box::new([Expr::Column(edge_columns::FIRST_TIME), is_absent(edge_columns::FIRST_TIME)]))
}

fn is_absent(column: usize) -> Expr {
    Expr::Is(Box::new(Expr::Column(column)), ABSENT.into())
}

impl Program {
    /// Whether a name, bare or with this program's before it, may be that of one of its columns.
    fn may_have(&self, name: &str) -> bool {
        let is_named = |column: &Column| column.name.eq_ignore_ascii_case(name);
        name.to_ascii_lowercase().starts_with(&format!("{}_", self.schema.name))
            || self.columns_when_on.as_ref().is_none_or(|columns| columns.iter().any(is_named))
    }

    fn fields(&self, program: usize) -> impl Iterator<Item = Field> {
        (0..self.schema.columns.len()).map(move |column| self.field(program, column))
    }

    fn field(&self, program: usize, column: usize) -> Field {
        let Column { name, meaning, .. } = &self.schema.columns[column];
        let shown_as = match meaning {
            Meaning::Boolean | Meaning::Unscored => Type::Boolean,
            Meaning::Id => Type::Id,
            _ if self.schema.columns[column].fits_i64() => Type::Count,
            _ => Type::Integer,
        };
        let number = |column| ResultColumn::Published { program, column }.number();
        let stored = |column| Expr::Column(number(column));
        let unscored = self.schema.columns.iter().position(|column| column.meaning == Meaning::Unscored);
        let unscored = unscored.filter(|_| matches!(shown_as, Type::Count | Type::Integer)).map(stored);
        let absent = (*meaning == Meaning::Optional).then(|| is_absent(number(column)));
        let either = |first, second| Expr::Any(vec![first, second]);
        let null_when = absent.into_iter().chain(unscored).reduce(either);
        let caps = self.schema.caps().iter().filter(|cap| cap.cuts.contains(&column));
        let value = match (null_when, caps.map(|cap| is_reached(cap, program)).reduce(either)) {
            (Some(condition), _) => Expr::Unless(Box::new([stored(column), condition])),
            (_, Some(is_capped)) => {
                let at_most = Expr::Case(vec![is_capped, Expr::Constant(Value::MAX), stored(column)]);
                Expr::Within(Box::new([stored(column), at_most]))
            }
            _ => stored(column),
        };
        Field { name: name.clone(), number: number(column), shown_as, value }
    }

    /// Whether a row has reached any of its caps, if it has some. It is no part of `*`.
    fn capped(&self, program: usize) -> Option<Field> {
        let reached = Vec::from_iter(self.schema.caps().iter().map(|cap| is_reached(cap, program)));
        let number = ResultColumn::Published { program, column: 0 }.number();
        (!reached.is_empty()).then(|| Field {
            name: "capped".into(),
            number,
            shown_as: Type::Boolean,
            value: Expr::Any(reached),
        })
    }

    fn qualified(&self, field: Field) -> Field {
        Field { name: format!("{}_{}", self.schema.name, field.name), ..field }
    }
}

impl Table {
    pub(crate) fn has_results(self) -> bool {
        matches!(self, Self::Subscribers | Self::Reached)
    }

    /// Whether an expression over it is just a rounded time. The bounds of results are those of caps.
    pub(crate) fn is_rounded(self, expr: &Expr) -> bool {
        !self.has_results() && matches!(expr, Expr::Within(_))
    }
}

fn is_reached(cap: &Cap, program: usize) -> Expr {
    let terms = cap.counts.iter().map(|&column| Expr::Column(ResultColumn::Published { program, column }.number()));
    let sum = terms.reduce(|sum, term| Expr::binary(Operator::Add, sum, term)).expect("a cap counts something");
    Expr::binary(Operator::GreaterOrEqual, sum, Expr::Constant(cap.limit.into()))
}
