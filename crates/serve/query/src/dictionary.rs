//! The texts of one statement.
//!
//! A text's value depends on all the others, and `substr` makes new ones. So a statement is planned again until it has
//! asked for none that was not listed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_scan::{NULL, Texts, Value};

use crate::error::{QueryError, Result, invalid};
use crate::marks::Marks;
use crate::syntax::quoted_texts;
use crate::tables::{CALL_KINDS, LINK_KINDS, MARK_STATES};

/// Each pass finds the texts of one more `substr` around another.
const PASSES_MAX: usize = 4;
/// The letters that one pass may compare, which takes a few seconds at worst.
const STEPS_MAX: usize = 1 << 31;
/// What `substr` may make even without marks.
const DERIVED_BYTES_MIN: usize = 1 << 20;

/// The texts that one pass knows, and what it may still do with them.
pub(crate) struct Dictionary {
    texts: Arc<Texts>,
    /// The terms that have been planned. All passes share one budget for them.
    pub(crate) terms: Cell<usize>,
    missing: RefCell<BTreeSet<Arc<str>>>,
    steps_left: Cell<usize>,
    derived_bytes_left: Cell<usize>,
}

impl Dictionary {
    /// The outcome of the first pass of `plan` that lacks no text.
    pub(crate) fn plan_with<T>(sql: &str, marks: &Marks, plan: impl Fn(&Self) -> Result<T>) -> Result<T> {
        let kinds = [CALL_KINDS, LINK_KINDS, MARK_STATES].into_iter().flatten().map(|&kind| kind.into());
        let mut texts = Texts::from_iter(marks.texts().cloned().chain(quoted_texts(sql).map(Arc::from)).chain(kinds));
        let mut terms = 0;
        for _ in 0..PASSES_MAX {
            let dictionary = Self {
                texts: Arc::new(texts),
                terms: Cell::new(terms),
                missing: RefCell::default(),
                steps_left: Cell::new(STEPS_MAX),
                derived_bytes_left: Cell::new(DERIVED_BYTES_MIN + marks.derived_bytes_max()),
            };
            let (outcome, missing) = (plan(&dictionary), dictionary.missing.into_inner());
            if missing.is_empty() || matches!(outcome, Err(QueryError::TooLarge(_))) {
                return outcome;
            }
            terms = dictionary.terms.get();
            texts = dictionary.texts.listed().iter().cloned().chain(missing).collect();
        }
        invalid(format!("substr of text may be nested at most {} deep", PASSES_MAX - 1))
    }

    pub(crate) fn texts(&self) -> &Arc<Texts> {
        &self.texts
    }

    /// A text that is missing stands for null until the next pass.
    pub(crate) fn value(&self, text: &str) -> Value {
        self.texts.value(text).unwrap_or_else(|| {
            self.missing.borrow_mut().insert(text.into());
            NULL
        })
    }

    /// The same for a text that has been made of another, and is kept with that one's value.
    pub(crate) fn derived(&self, text: &str) -> Result<Value> {
        take(&self.derived_bytes_left, text.len() + size_of::<[Value; 2]>()).map(|()| self.value(text))
    }

    pub(crate) fn work(&self, steps: usize) -> Result<()> {
        take(&self.steps_left, steps)
    }
}

fn take(left: &Cell<usize>, amount: usize) -> Result<()> {
    let refusal = || QueryError::TooLarge("the query reads its texts too often; use LIKE and substr less".into());
    left.get().checked_sub(amount).map(|rest| left.set(rest)).ok_or_else(refusal)
}
