//! `LIKE` and `substr`.
//!
//! Workers can read only the letters of digits. So for each listed text that an operand may have, the outcome is worked
//! out here, and looked up for each row.

use std::borrow::Cow;
use std::collections::BTreeSet;

use sqlparser::ast;
use tidewater_scan::{Expr, NULL, PACKED_LETTERS_MAX, Slice, Spelling, Value, is_like};

use crate::bind::{Binder, FIRST_AGGREGATE, Typed, begins_with_zero};
use crate::error::{Result, invalid};
use crate::literal::text;
use crate::plan::Set;
use crate::tables::Type;

/// Twice the digits of the longest number.
const PATTERN_BYTES_MAX: usize = 80;
/// Finding a text, or passing a term, costs as much as comparing so many letters.
const STEPS_PER_ITEM: usize = 64;

/// The values that an operand of text, or a kind, may have.
struct Domain<'a> {
    listed: Vec<(Value, Cow<'a, str>)>,
    may_be_digits: bool,
}

/// What follows `LIKE` or `ILIKE`.
pub(crate) struct Pattern<'a> {
    pub(crate) pattern: &'a ast::Expr,
    pub(crate) escape: Option<&'a ast::Expr>,
    pub(crate) ignores_case: bool,
}

/// A number is matched by its digits.
pub(crate) fn like(binder: &mut Binder, operand: &ast::Expr, written: &Pattern) -> Result<Expr> {
    let (pattern, typed, planner) = (written.normalised()?, bind(binder, operand, "LIKE")?, binder.planner);
    planner.spend(pattern.len())?;
    refuse_dialled_prefix(binder, &typed.expr, &pattern)?;
    let Some(Domain { listed, may_be_digits }) = Domain::of(binder, &typed)? else {
        return like_number(typed.expr, &pattern);
    };
    planner.dictionary.work(listed.iter().map(|(_, text)| text.len() * pattern.len()).sum())?;
    let is_match = |text| is_like(&written.folded(text), &pattern);
    let matching = listed.iter().filter(|(_, text)| is_match(text)).map(|&(value, _)| value);
    // With a member that nothing equals, a null stays null even if no text matches.
    let matching = Set::listed(matching.chain([-1]).collect());
    let of_digits = |text| Expr::Like(Box::new(text), Spelling::Text, pattern.as_str().into());
    Ok(match (may_be_digits, listed.is_empty()) {
        (true, true) => of_digits(typed.expr),
        (true, false) => {
            Expr::Coalesce(vec![of_digits(planner.copy(&typed)?.expr), binder.is_member(typed.expr, matching)])
        }
        (false, _) => binder.is_member(typed.expr, matching),
    })
}

fn like_number(number: Expr, pattern: &str) -> Result<Expr> {
    if !pattern.chars().all(|letter| matches!(letter, '0'..='9' | '%' | '_')) {
        return invalid(format!(
            "LIKE matches a number's digits, so '{pattern}' may have only digits, % and _. A phone number has no +, \
             and a handset's or cell's name is not kept"
        ));
    }
    if pattern.starts_with('0') {
        return begins_with_zero(pattern);
    }
    Ok(match pattern.strip_suffix('%').map(str::parse::<Value>) {
        Some(Ok(prefix)) => Expr::StartsWith(Box::new(number), prefix),
        _ => Expr::Like(Box::new(number), Spelling::Number, pattern.into()),
    })
}

/// An id has neither a plus nor a leading zero, so its first digits would never be a prefix as it is dialled.
pub(crate) fn refuse_dialled_prefix(binder: &Binder, digits: &Expr, text: &str) -> Result<()> {
    match digits {
        Expr::Substring(number, Spelling::Number, Slice { start: 1, .. })
            if text.starts_with(['+', '0']) && binder.is_id(number) =>
        {
            invalid(format!("no number begins as '{text}' does; begin with the country's code, without + or 00"))
        }
        _ => Ok(()),
    }
}

/// It gives text, also of a number, so that leading zeros count.
pub(crate) fn substr(
    binder: &mut Binder,
    operand: &ast::Expr,
    start: &ast::Expr,
    length: Option<&ast::Expr>,
) -> Result<Typed> {
    let (typed, planner) = (bind(binder, operand, "substr")?, binder.planner);
    let start = planner.constant(start, "the start of substr", -i32::MAX..=i32::MAX)?;
    if start == 0 {
        return invalid("substr counts from 1, or back from -1 for the last letter");
    }
    let length = length.map_or(Ok(u32::MAX), |length| planner.constant(length, "the length of substr", 0..=u32::MAX));
    let slice = Slice { start, length: length? };
    let of_digits = |operand, spelling| Expr::Substring(Box::new(operand), spelling, slice);
    let Some(Domain { listed, may_be_digits }) = Domain::of(binder, &typed)? else {
        if typed.shown_as == Type::Integer && slice.letters_max() > PACKED_LETTERS_MAX {
            return invalid(format!("substr of a computed number needs a length, of at most {PACKED_LETTERS_MAX}"));
        }
        return Ok(Typed::new(of_digits(typed.expr, Spelling::Number), Type::Text));
    };
    let slices = listed.iter().map(|(value, text)| Ok((*value, planner.dictionary.derived(slice.of(text))?)));
    let slices = slices.collect::<Result<_>>()?;
    let expr = match (may_be_digits, listed.is_empty()) {
        (true, true) => of_digits(typed.expr, Spelling::Text),
        (true, false) => {
            let digits = of_digits(planner.copy(&typed)?.expr, Spelling::Text);
            Expr::Coalesce(vec![digits, Expr::Recode(Box::new(typed.expr), slices)])
        }
        (false, _) => Expr::Recode(Box::new(typed.expr), slices),
    };
    Ok(Typed::new(expr, Type::Text))
}

fn bind(binder: &mut Binder, operand: &ast::Expr, operation: &str) -> Result<Typed> {
    let planner = binder.planner;
    match text(operand).map_or_else(|| binder.bind(operand), |text| planner.shown_text(text))? {
        Typed { shown_as: Type::Boolean | Type::Fraction, .. } => {
            invalid(format!("{operation} takes a whole number, a kind or text"))
        }
        typed => Ok(typed),
    }
}

impl Pattern<'_> {
    /// The pattern as [`is_like`] reads it.
    fn normalised(&self) -> Result<String> {
        let Some(pattern) = text(self.pattern).filter(|pattern| pattern.len() <= PATTERN_BYTES_MAX) else {
            return invalid(format!("LIKE takes a pattern in quotes, of at most {PATTERN_BYTES_MAX} bytes"));
        };
        let Some(escape) = self.escape.map_or(Some(""), text).filter(|escape| escape.chars().count() <= 1) else {
            return invalid("ESCAPE takes one letter in quotes");
        };
        let (mut letters, mut normalised) = (pattern.chars(), String::new());
        while let Some(first) = letters.next() {
            let is_escaped = escape.starts_with(first);
            let Some(letter) = (if is_escaped { letters.next() } else { Some(first) }) else {
                return invalid("a pattern cannot end with its ESCAPE letter");
            };
            if letter == '\\' || (is_escaped && matches!(letter, '%' | '_')) {
                normalised.push('\\');
            }
            normalised.push(letter);
        }
        Ok(self.folded(&normalised).into_owned())
    }

    /// Each letter stays one, so that `_` still stands for it.
    fn folded<'a>(&self, text: &'a str) -> Cow<'a, str> {
        if self.ignores_case { text.chars().filter_map(|it| it.to_lowercase().next()).collect() } else { text.into() }
    }
}

impl<'a> Domain<'a> {
    /// `None` for a number.
    fn of(binder: &Binder<'a>, typed: &Typed) -> Result<Option<Self>> {
        let (dictionary, mut values, mut may_be_digits) = (binder.planner.dictionary, BTreeSet::new(), false);
        let listed = match typed.shown_as {
            Type::Kind(names) => Vec::from_iter((0..).zip(names.iter().copied().map(Cow::from))),
            Type::Text => {
                gather(binder, &typed.expr, &mut values, &mut may_be_digits)?;
                values.remove(&NULL);
                Vec::from_iter(values.into_iter().map(|value| (value, dictionary.texts().text(value))))
            }
            _ => return Ok(None),
        };
        dictionary.work(listed.iter().map(|(_, text)| text.len()).sum())?;
        Ok(Some(Self { listed, may_be_digits }))
    }
}

/// Finds the values that an expression of text may have.
fn gather(binder: &Binder, expr: &Expr, values: &mut BTreeSet<Value>, may_be_digits: &mut bool) -> Result<()> {
    let dictionary = binder.planner.dictionary;
    let mut add = |found: Vec<Value>| dictionary.work(found.len() * STEPS_PER_ITEM).map(|()| values.extend(found));
    let choices = match expr {
        Expr::Constant(value) => return add(vec![*value]),
        Expr::Recode(_, pairs) => return add(pairs.iter().map(|&(_, value)| value).collect()),
        Expr::Substring(..) => {
            *may_be_digits = true;
            Vec::new()
        }
        Expr::Case(operands) => Vec::from_iter(operands.chunks(2).filter_map(<[Expr]>::last)),
        Expr::Coalesce(operands) => Vec::from_iter(operands),
        Expr::Column(column @ FIRST_AGGREGATE..) => {
            Vec::from_iter(binder.aggregates[column - FIRST_AGGREGATE].operand())
        }
        Expr::Column(column) => {
            return add(binder.planner.catalog.marks.texts_of(*column).iter().map(|it| dictionary.value(it)).collect());
        }
        _ => unreachable!("no other expression gives text"),
    };
    dictionary.work(choices.len() * STEPS_PER_ITEM)?;
    choices.into_iter().try_for_each(|choice| gather(binder, choice, values, may_be_digits))
}
