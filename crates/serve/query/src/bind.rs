//! From the tree of an expression to one that workers can evaluate: names are resolved, and types checked.

use std::collections::BTreeSet;

use sqlparser::ast::{self, BinaryOperator, FunctionArg, FunctionArgExpr, UnaryOperator};
use tidewater_model::Fields;
use tidewater_records::links;
use tidewater_scan::{Aggregate, Batch, Expr, NULL, Operator, Value, is_saturated};

use crate::choices::{case, coalesce};
use crate::error::{Result, invalid};
use crate::fractions;
use crate::letters::{Pattern, like, refuse_dialled_prefix, substr};
use crate::literal::{Comparison, as_written, subscriber, text};
use crate::marks::Need;
use crate::plan::{Planner, Set};
use crate::rule::unwatchable;
use crate::tables::{Field, Table, Type, first_time, link_columns};

/// Until the groups' rows are laid out, an aggregate stands in expressions as a column with a number from here up.
pub(crate) const FIRST_AGGREGATE: usize = 1 << 16;

/// An expression and its type.
#[derive(Clone, Debug)]
pub(crate) struct Typed {
    pub(crate) expr: Expr,
    pub(crate) shown_as: Type,
}

/// Binds the expressions of one `SELECT`, and collects the sets and aggregates in them.
pub(crate) struct Binder<'a> {
    pub(crate) planner: &'a Planner<'a>,
    /// The table, and what the query calls it. Where only constants are allowed, there is none.
    table: Option<(Table, &'a str)>,
    /// The names that `AS` has given.
    pub(crate) aliases: Vec<(String, Typed)>,
    /// Set once the rows are grouped. An alias then hides a column of the same name, unless that is one of these.
    pub(crate) keys: Option<Vec<Expr>>,
    pub(crate) aggregates: Vec<Aggregate>,
    pub(crate) sets: Vec<Set>,
}

impl Typed {
    /// An operation on constants is worked out at once. A fraction keeps its two parts, so that it stays exact, and an
    /// overflow is left for a probe to find.
    pub(crate) fn new(expr: Expr, shown_as: Type) -> Self {
        let is_constant = !matches!(expr, Expr::Column(_) | Expr::In(..) | Expr::Binary(Operator::Ratio, _))
            && expr.operands().iter().all(|operand| matches!(operand, Expr::Constant(_)));
        let value = is_constant.then(|| expr.evaluate(&Batch::new(1, Vec::new()), &[])[0]);
        Self { expr: value.filter(|&value| !is_saturated(value)).map_or(expr, Expr::Constant), shown_as }
    }

    fn number(value: Value) -> Self {
        let shown_as = match value {
            _ if i64::try_from(value).is_ok() => Type::Count,
            _ if u64::try_from(value).is_ok() => Type::Unsigned,
            _ => Type::Integer,
        };
        Self::new(Expr::Constant(value), shown_as)
    }

    fn is(expr: Expr, value: Value, is_negated: bool) -> Self {
        Self::condition(Expr::Is(Box::new(expr), value), is_negated)
    }

    pub(crate) fn condition(expr: Expr, is_negated: bool) -> Self {
        let plain = Self::new(expr, Type::Boolean);
        if is_negated {
            Self::condition(Expr::binary(Operator::Equal, plain.expr, Expr::Constant(0)), false)
        } else {
            plain
        }
    }
}

impl<'a> Binder<'a> {
    pub(crate) fn new(planner: &'a Planner<'a>, table: Option<(Table, &'a str)>) -> Self {
        Self { planner, table, aliases: Vec::new(), keys: None, aggregates: Vec::new(), sets: Vec::new() }
    }

    pub(crate) fn bind(&mut self, tree: &ast::Expr) -> Result<Typed> {
        self.planner.spend(1)?;
        match tree {
            ast::Expr::Identifier(name) => self.name(&name.value),
            ast::Expr::Value(literal) => literal_value(&literal.value),
            _ => self.planner.nested(|| self.operation(tree)),
        }
    }

    pub(crate) fn condition(&mut self, tree: &ast::Expr) -> Result<Expr> {
        match self.bind(tree)? {
            Typed { expr, shown_as: Type::Boolean } => self.refuse_unknown_times(&expr).map(|()| expr),
            _ => invalid("a value is used where a condition is needed; compare it with something, as in score > 0"),
        }
    }

    /// Without a window no edge has a `first_time`, so a condition on it would find nobody, and look like an answer.
    pub(crate) fn refuse_unknown_times(&self, condition: &Expr) -> Result<()> {
        let lacks_times = matches!(self.table, Some((Table::Edges, _))) && self.planner.catalog.window.is_none();
        if lacks_times && self.needs_value(condition, &first_time(), &mut BTreeSet::new()) {
            return invalid("first_time cannot be compared, since only a cluster with a window keeps it");
        }
        Ok(())
    }

    /// Whether an expression does more with a part than count it, or ask whether it is null. An alias can name a long
    /// aggregate thousands of times, so each is `searched` only once.
    fn needs_value(&self, expr: &Expr, part: &Expr, searched: &mut BTreeSet<usize>) -> bool {
        match expr {
            Expr::Is(_, NULL) => false,
            &Expr::Column(column @ FIRST_AGGREGATE..) => match &self.aggregates[column - FIRST_AGGREGATE] {
                Aggregate::Sum(it) | Aggregate::Min(it) | Aggregate::Max(it) => {
                    searched.insert(column) && self.needs_value(it, part, searched)
                }
                Aggregate::Count | Aggregate::CountValues(_) | Aggregate::CountDistinct(_) => false,
            },
            _ => expr == part || expr.operands().iter().any(|it| self.needs_value(it, part, searched)),
        }
    }

    fn number(&mut self, tree: &ast::Expr) -> Result<Typed> {
        let typed = self.bind(tree)?;
        check_comparable(typed.shown_as, Type::Integer).map(|()| typed)
    }

    pub(crate) fn whole_number(&mut self, tree: &ast::Expr) -> Result<Expr> {
        match self.number(tree)? {
            Typed { shown_as: Type::Fraction, .. } => fractions::not_whole(),
            Typed { expr, .. } => Ok(expr),
        }
    }

    pub(crate) fn field(&self, field: &Field) -> Typed {
        if self.table.is_some_and(|(table, _)| table.has_results()) {
            self.planner.note_result_column(field.number);
        }
        if field.shown_as == Type::Text {
            self.planner.need(Need::Texts);
        }
        Typed::new(field.value.clone(), field.shown_as)
    }

    pub(crate) fn alias(&self, name: &str) -> Result<Option<Typed>> {
        let found = self.aliases.iter().find(|(alias, _)| alias.eq_ignore_ascii_case(name));
        found.map(|(_, typed)| self.planner.copy(typed)).transpose()
    }

    fn name(&self, name: &str) -> Result<Typed> {
        let Some((table, _)) = self.table else { return invalid(format!("a constant is needed in place of {name}")) };
        let is_visible = |field: &Field| self.keys.as_ref().is_none_or(|keys| keys.contains(&field.value));
        match (self.planner.catalog.find(table, name), self.alias(name)?) {
            (Ok(Some(field)), alias) if alias.is_none() || is_visible(&field) => Ok(self.field(&field)),
            (_, Some(alias)) => Ok(alias),
            (found, None) => found.and_then(|_| self.planner.catalog.unknown_column(table, name)),
        }
    }

    fn qualified_name(&self, parts: &[ast::Ident]) -> Result<Typed> {
        match (parts, self.table) {
            ([qualifier, name], Some((table, known))) if qualifier.value.eq_ignore_ascii_case(known) => {
                match self.planner.catalog.find(table, &name.value)? {
                    Some(field) => Ok(self.field(&field)),
                    None => self.planner.catalog.unknown_column(table, &name.value),
                }
            }
            _ => invalid(format!("{} is not this SELECT's table; correlated subqueries are not supported", parts[0])),
        }
    }

    fn operation(&mut self, tree: &ast::Expr) -> Result<Typed> {
        match tree {
            ast::Expr::Nested(inner) => self.bind(inner),
            ast::Expr::CompoundIdentifier(parts) => self.qualified_name(parts),
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => Ok(Typed::condition(self.condition(expr)?, true)),
            ast::Expr::UnaryOp { op: op @ (UnaryOperator::Plus | UnaryOperator::Minus), expr } => {
                let operator = if *op == UnaryOperator::Plus { Operator::Add } else { Operator::Subtract };
                fractions::apply(self.planner, operator, Typed::number(0), self.number(expr)?)
            }
            ast::Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.chain(tree, op),
            ast::Expr::BinaryOp { left, op, right } => self.binary(left, op, right),
            ast::Expr::Between { expr, negated, low, high } => {
                let value = self.bind(expr)?;
                let low = self.compared_with(low, &value, Comparison::Order)?;
                refuse_chain(expr, value.shown_as, low.shown_as)?;
                let high = self.compared_with(high, &value, Comparison::Order)?;
                if [&value, &low, &high].iter().all(|it| it.shown_as != Type::Fraction) {
                    return Ok(Typed::condition(Expr::Between(Box::new([value.expr, low.expr, high.expr])), *negated));
                }
                let at_most = |left, right| fractions::apply(self.planner, Operator::LessOrEqual, left, right);
                let conditions = vec![at_most(low, value.clone())?.expr, at_most(value, high)?.expr];
                Ok(Typed::condition(Expr::All(conditions), *negated))
            }
            ast::Expr::In { expr, target, negated, .. } => Ok(Typed::condition(self.is_in(expr, target)?, *negated)),
            ast::Expr::Like { negated, any: false, expr, pattern, escape_char }
            | ast::Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                let ignores_case = matches!(tree, ast::Expr::ILike { .. });
                let pattern = Pattern { pattern, escape: escape_char.as_deref(), ignores_case };
                Ok(Typed::condition(like(self, expr, &pattern)?, *negated))
            }
            ast::Expr::Case { operand, conditions, else_result, .. } => {
                case(self, operand.as_deref(), conditions, else_result.as_deref())
            }
            ast::Expr::IsNull(it) => Ok(Typed::is(self.bind(it)?.expr, NULL, false)),
            ast::Expr::IsNotNull(it) => Ok(Typed::is(self.bind(it)?.expr, NULL, true)),
            ast::Expr::IsTrue(it) => Ok(Typed::is(self.condition(it)?, 1, false)),
            ast::Expr::IsNotTrue(it) => Ok(Typed::is(self.condition(it)?, 1, true)),
            ast::Expr::IsFalse(it) => Ok(Typed::is(self.condition(it)?, 0, false)),
            ast::Expr::IsNotFalse(it) => Ok(Typed::is(self.condition(it)?, 0, true)),
            ast::Expr::Function(function) => self.function(function),
            ast::Expr::Subquery(_) => invalid("a subquery is supported only after IN"),
            ast::Expr::Tuple(_) => invalid("a list of values is supported only after IN"),
            _ => invalid(
                "an expression is not supported; there are comparisons, AND, OR, NOT, BETWEEN, IN, LIKE, CASE and + - * / %",
            ),
        }
    }

    /// A chain of `AND`s, or of `OR`s, is one level deep however long it is.
    fn chain(&mut self, mut tree: &ast::Expr, operator: &BinaryOperator) -> Result<Typed> {
        let mut links = Vec::new();
        while let ast::Expr::BinaryOp { left, op, right } = tree
            && op == operator
        {
            links.push(&**right);
            tree = left;
        }
        links.push(tree);
        let conditions = links.into_iter().rev().map(|link| self.condition(link)).collect::<Result<_>>()?;
        let combine = if *operator == BinaryOperator::And { Expr::All } else { Expr::Any };
        Ok(Typed::condition(combine(conditions), false))
    }

    pub(crate) fn binary(&mut self, left: &ast::Expr, op: &BinaryOperator, right: &ast::Expr) -> Result<Typed> {
        let (operator, shown_as) = match op {
            BinaryOperator::Plus => (Operator::Add, Type::Integer),
            BinaryOperator::Minus => (Operator::Subtract, Type::Integer),
            BinaryOperator::Multiply => (Operator::Multiply, Type::Integer),
            BinaryOperator::Divide => (Operator::Divide, Type::Integer),
            BinaryOperator::Modulo => (Operator::Remainder, Type::Integer),
            BinaryOperator::Eq => (Operator::Equal, Type::Boolean),
            BinaryOperator::NotEq => (Operator::NotEqual, Type::Boolean),
            BinaryOperator::Lt => (Operator::Less, Type::Boolean),
            BinaryOperator::LtEq => (Operator::LessOrEqual, Type::Boolean),
            BinaryOperator::Gt => (Operator::Greater, Type::Boolean),
            BinaryOperator::GtEq => (Operator::GreaterOrEqual, Type::Boolean),
            _ => return invalid(format!("the operator {op} is not supported")),
        };
        let comparison = if matches!(operator, Operator::Equal | Operator::NotEqual) {
            Comparison::Equality
        } else {
            Comparison::Order
        };
        let [left, right] = if shown_as == Type::Integer {
            [self.number(left)?, self.number(right)?]
        } else if as_written(left).is_some() {
            let right = self.bind(right)?;
            [self.compared_with(left, &right, comparison)?, right]
        } else {
            let first = self.bind(left)?;
            let second = self.compared_with(right, &first, comparison)?;
            refuse_chain(left, first.shown_as, second.shown_as)?;
            [first, second]
        };
        let operands = match (&left.expr, &right.expr) {
            (link, &Expr::Constant(key)) | (&Expr::Constant(key), link)
                if comparison == Comparison::Equality && self.is_link(link) && as_handset(key) != key =>
            {
                [link.clone(), by_kind_of_link(Expr::Constant(as_handset(key)), Expr::Constant(key))]
            }
            _ => return fractions::apply(self.planner, operator, left, right),
        };
        Ok(Typed::new(Expr::Binary(operator, Box::new(operands)), shown_as))
    }

    fn is_link(&self, expr: &Expr) -> bool {
        matches!((self.table, expr), (Some((Table::Links, _)), Expr::Column(link_columns::VALUE)))
    }

    fn compared_with(&mut self, tree: &ast::Expr, other: &Typed, comparison: Comparison) -> Result<Typed> {
        text(tree).map_or(Ok(()), |text| refuse_dialled_prefix(self, &other.expr, text))?;
        self.comparable(tree, other.shown_as, comparison)
    }

    /// Whether this is a column of subscribers' numbers.
    pub(crate) fn is_id(&self, expr: &Expr) -> bool {
        let fields = self.table.into_iter().flat_map(|(table, _)| self.planner.catalog.fields(table));
        fields.into_iter().any(|field| field.shown_as == Type::Id && field.value == *expr)
    }

    /// Binds what is compared with a value of the type `other`.
    fn comparable(&mut self, tree: &ast::Expr, other: Type, comparison: Comparison) -> Result<Typed> {
        if other == Type::Id
            && let Some(id) = subscriber(self.planner, tree, comparison)?
        {
            return Ok(Typed::number(id.into()));
        }
        if let (Type::Kind(names), Some(text)) = (other, text(tree)) {
            let position = names.iter().position(|name| name.eq_ignore_ascii_case(text));
            let unknown = || invalid(format!("there is no kind '{text}'; this table has '{}'", names.join("' and '")));
            return position.map_or_else(unknown, |position| Ok(Typed::new(Expr::Constant(position as Value), other)));
        }
        if let (Type::Text, Some(text)) = (other, text(tree)) {
            return Ok(self.planner.text(text));
        }
        let typed = self.bind(tree)?;
        check_comparable(typed.shown_as, other).map(|()| typed)
    }

    fn is_in(&mut self, tree: &ast::Expr, target: &ast::InTarget) -> Result<Expr> {
        let mut member = self.bind(tree)?;
        match target {
            ast::InTarget::List(list) => {
                let items = list.iter().map(|item| self.compared_with(item, &member, Comparison::Equality));
                let items = items.collect::<Result<Vec<_>>>()?;
                if items.iter().chain([&member]).any(|it| it.shown_as == Type::Fraction) {
                    let equals = |it| fractions::apply(self.planner, Operator::Equal, self.planner.copy(&member)?, it);
                    return items.into_iter().map(|it| Ok(equals(it)?.expr)).collect::<Result<_>>().map(Expr::Any);
                }
                let values = items.into_iter().map(|item| match item.expr {
                    Expr::Constant(value) => Ok(value),
                    _ => invalid("a list after IN may have only constants"),
                });
                let values = values.collect::<Result<BTreeSet<_>>>()?;
                if self.is_link(&member.expr) && values.iter().any(|&key| as_handset(key) != key) {
                    let handsets = Set::listed(values.iter().copied().map(as_handset).collect());
                    let is_handset = self.is_member(member.expr.clone(), handsets);
                    return Ok(by_kind_of_link(is_handset, self.is_member(member.expr, Set::listed(values))));
                }
                Ok(self.is_member(member.expr, Set::listed(values)))
            }
            ast::InTarget::Subquery(query) => {
                let mut plan = self.planner.query(query, true)?;
                let [column] = plan.columns() else { return invalid("a subquery must select exactly one column") };
                check_comparable(column.shown_as, member.shown_as)?;
                if as_written(tree).is_some() {
                    member = self.comparable(tree, column.shown_as, Comparison::Equality)?;
                }
                if [column.shown_as, member.shown_as].contains(&Type::Fraction) {
                    fractions::make_ratio(&mut member.expr);
                    fractions::make_ratio(&mut plan.pipeline.output.columns[0]);
                }
                Ok(self.is_member(member.expr, Set::selected(plan)))
            }
            _ => invalid("IN takes a list or a subquery, in parentheses"),
        }
    }

    pub(crate) fn is_member(&mut self, member: Expr, set: Set) -> Expr {
        Expr::In(Box::new(member), position_or_push(&mut self.sets, set))
    }

    fn function(&mut self, function: &ast::Function) -> Result<Typed> {
        let name = function.name.to_string().to_ascii_lowercase();
        let ast::FunctionArguments::List(list) = &function.args else { return misused(&name) };
        let is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        let has_more = !list.clauses.is_empty() || !matches!(function.parameters, ast::FunctionArguments::None);
        if has_more || (is_distinct && name != "count") {
            return misused(&name);
        }
        if name == "count" && !is_distinct && matches!(list.args[..], [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)])
        {
            return Ok(self.aggregate(Aggregate::Count, Type::Count));
        }
        let arguments = list.args.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(argument),
            _ => misused(&name),
        });
        match (&*name, &arguments.collect::<Result<Vec<_>>>()?[..]) {
            ("stream_time", []) => match self.planner.catalog.stream_time {
                Some(time) => Ok(Typed::number(time.into())),
                None => unwatchable("a rule cannot read stream_time(), which changes while no row does"),
            },
            ("key", [argument]) if let Some(text) = text(argument) => {
                Ok(Typed::number(links::key(text.as_bytes()).into()))
            }
            ("starts_with", [number, prefix]) if let Some(prefix) = text(prefix) => self.starts_with(number, prefix),
            ("coalesce", operands @ [_, ..]) => coalesce(self, operands),
            ("substr" | "substring", [operand, start, length @ ..]) if length.len() <= 1 => {
                substr(self, operand, start, length.first().copied())
            }
            ("count" | "sum" | "min" | "max" | "avg", [operand]) => self.aggregate_of(&name, is_distinct, operand),
            _ => misused(&name),
        }
    }

    fn starts_with(&mut self, number: &ast::Expr, digits: &str) -> Result<Typed> {
        let number = self.whole_number(number)?;
        let prefix = digits.parse::<Value>().ok().filter(|_| digits.bytes().all(|byte| byte.is_ascii_digit()));
        let expr = match prefix {
            None => return misused("starts_with"),
            Some(_) if digits.starts_with('0') => {
                return begins_with_zero(digits);
            }
            Some(prefix) => Expr::StartsWith(Box::new(number), prefix),
        };
        Ok(Typed::condition(expr, false))
    }

    fn aggregate_of(&mut self, name: &str, is_distinct: bool, operand: &ast::Expr) -> Result<Typed> {
        // The operand reads the table's rows, in which no alias hides a column.
        let keys = self.keys.take();
        let operand = self.bind(operand)?;
        self.keys = keys;
        refuse_aggregates(&operand.expr, "another aggregate")?;
        let shown_as = operand.shown_as;
        match name {
            "count" if is_distinct => return Ok(self.aggregate(Aggregate::CountDistinct(operand.expr), Type::Count)),
            "count" => return Ok(self.count_values(operand.expr)),
            "sum" | "avg" => check_comparable(shown_as, Type::Integer)?,
            _ => {}
        }
        let (expr, denominator) = fractions::over_a_constant(operand, name)?;
        let whole = match name {
            "min" => self.extreme(Aggregate::Min, expr, shown_as),
            "max" => self.extreme(Aggregate::Max, expr, shown_as),
            "sum" => self.aggregate(Aggregate::Sum(expr), Type::Integer),
            _ => {
                let sum = self.aggregate(Aggregate::Sum(expr.clone()), Type::Integer);
                return Ok(fractions::average(sum.expr, self.count_values(expr).expr, denominator));
            }
        };
        Ok(if shown_as == Type::Fraction { fractions::ratio(whole.expr, Expr::Constant(denominator)) } else { whole })
    }

    /// The least or greatest of some rounded times is a rounded time too.
    fn extreme(&mut self, of: fn(Expr) -> Aggregate, operand: Expr, shown_as: Type) -> Typed {
        match operand {
            Expr::Within(bounds) if self.table.is_some_and(|(table, _)| !table.has_results()) => {
                let [time, _] = *bounds;
                let extreme = self.aggregate(of(time), shown_as).expr;
                Typed::new(self.planner.catalog.rounded(extreme), shown_as)
            }
            _ => self.aggregate(of(operand), shown_as),
        }
    }

    /// Counts the rows in which an expression is not null. A plain column never is, except in a mark's note.
    fn count_values(&mut self, expr: Expr) -> Typed {
        let aggregate = match expr {
            Expr::Column(_) if !matches!(self.table, Some((Table::Marks, _))) => Aggregate::Count,
            Expr::Within(bounds) => return self.count_values(bounds[0].clone()),
            _ => Aggregate::CountValues(expr),
        };
        self.aggregate(aggregate, Type::Count)
    }

    fn aggregate(&mut self, aggregate: Aggregate, shown_as: Type) -> Typed {
        Typed::new(Expr::Column(FIRST_AGGREGATE + position_or_push(&mut self.aggregates, aggregate)), shown_as)
    }
}

pub(crate) fn refuse_aggregates(expr: &Expr, place: &str) -> Result<()> {
    match Expr::columns_of([expr]).last() {
        Some(FIRST_AGGREGATE..) => invalid(format!("an aggregate is not allowed in {place}")),
        _ => Ok(()),
    }
}

/// The position of an item in a list, to which it is added if need be.
pub(crate) fn position_or_push<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|other| *other == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

fn literal_value(literal: &ast::Value) -> Result<Typed> {
    match literal {
        ast::Value::Number(digits, false) if let Ok(value) = digits.parse() => Ok(Typed::number(value)),
        ast::Value::Number(digits, false) if let Some(fraction) = fractions::decimal(digits) => Ok(fraction),
        ast::Value::Number(..) => invalid(format!(
            "{literal} is not supported: a number fits 128 bits, with up to 9 decimals and no exponent"
        )),
        ast::Value::Boolean(value) => Ok(Typed::condition(Expr::Constant((*value).into()), false)),
        ast::Value::Null => invalid("NULL is supported only in IS NULL, IS NOT NULL, CASE and COALESCE"),
        _ => invalid(format!(
            "the text {literal} is not a value here; write a time in Unix seconds, \
             a handset or cell as key({literal}), and a number without quotes"
        )),
    }
}

/// In `500 <= score <= 1000`, the outcome of the first comparison is what is compared with 1000, so it always holds.
fn refuse_chain(left: &ast::Expr, left_type: Type, right_type: Type) -> Result<()> {
    let is_comparison = matches!(left, ast::Expr::BinaryOp { .. } | ast::Expr::Between { .. });
    if is_comparison && left_type == Type::Boolean && right_type != Type::Boolean {
        return invalid("comparisons cannot be chained; join them with AND, or use BETWEEN");
    }
    Ok(())
}

pub(crate) fn check_comparable(left: Type, right: Type) -> Result<()> {
    match (left, right) {
        (Type::Kind(names), _) | (_, Type::Kind(names)) if left != right => not_a_kind(names),
        (Type::Text, _) | (_, Type::Text) if left != right => {
            invalid("text is not a number, and goes only with text, as in substr(dst, 1, 2) = '44'")
        }
        _ => Ok(()),
    }
}

pub(crate) fn begins_with_zero<T>(digits: &str) -> Result<T> {
    invalid(format!("no number begins with 0, as '{digits}' does; begin with the country's code"))
}

/// The one form in which a handset is kept, however it is written.
fn as_handset(key: Value) -> Value {
    u64::try_from(key).map_or(key, |key| Fields::handset(key).into())
}

fn by_kind_of_link(of_handset: Expr, of_cell: Expr) -> Expr {
    Expr::Case(vec![Expr::Column(link_columns::KIND), of_handset, of_cell])
}

fn not_a_kind<T>(names: &[&str]) -> Result<T> {
    invalid(format!("a kind is not a number, and can only be compared with '{}'", names.join("' or '")))
}

fn misused<T>(function: &str) -> Result<T> {
    let usage = match function {
        "count" => "count(*) or count(DISTINCT value)".into(),
        "sum" | "min" | "max" | "avg" => format!("{function}(value)"),
        "starts_with" => "starts_with(number, 'digits')".into(),
        "coalesce" => "coalesce(value, ...)".into(),
        "substr" | "substring" => format!("{function}(value, start) or {function}(value, start, length)"),
        "key" => "key('text')".into(),
        "stream_time" => "stream_time()".into(),
        _ => {
            let known = "count, sum, min, max, avg, coalesce, substr, starts_with, key and stream_time";
            return invalid(format!("there is no function {function}; there are {known}"));
        }
    };
    invalid(format!("{function} is supported only as {usage}"))
}
