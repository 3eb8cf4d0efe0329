//! Standard SQL, read within a budget of work.
//!
//! The parser backtracks, and some nestings double its work at each level. It asks its dialect before every operand and
//! operator, so that is where the work is counted and stopped, whatever the nesting.

use std::cell::Cell;

use sqlparser::ast::Expr;
use sqlparser::dialect::{AnsiDialect, Dialect};
use sqlparser::parser::{Parser, ParserError};

/// How often the parser may pass each token, on average. It passes those of a supported query once or twice.
const PASSES_MAX: usize = 8;

#[derive(Debug)]
pub(crate) struct MeteredDialect {
    steps_left: Cell<usize>,
    /// The token at which the parser last asked.
    position: Cell<usize>,
}

impl MeteredDialect {
    pub(crate) fn new(tokens: usize) -> Self {
        Self { steps_left: Cell::new(PASSES_MAX * (tokens + 1)), position: Cell::new(0) }
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.steps_left.get() == 0
    }

    /// Charges for the tokens that the parser has passed, in either direction. The error is the one that the parser never
    /// answers by trying another rule.
    fn charge<T>(&self, parser: &Parser) -> Option<Result<T, ParserError>> {
        let passed = self.position.replace(parser.index()).abs_diff(parser.index());
        self.steps_left.set(self.steps_left.get().saturating_sub(passed.max(1)));
        self.is_spent().then_some(Err(ParserError::RecursionLimitExceeded))
    }
}

impl Dialect for MeteredDialect {
    fn is_identifier_start(&self, letter: char) -> bool {
        AnsiDialect {}.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        AnsiDialect {}.is_identifier_part(letter)
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.charge(parser)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        self.charge(parser)
    }
}
