//! Plans SQL, and answers it from one pinned superstep.
//!
//! | Modules | Job |
//! |---|---|
//! | `syntax`, `dialect` | From text to a tree, within limits on length, depth and work |
//! | `tables`, `literal`, `bind`, `plan` | From that tree to a [`Plan`]: a source of rows, and a pipeline for them |
//! | `choices`, `fractions` | `CASE` and `COALESCE`; exact arithmetic on averages and decimals |
//! | `letters`, `dictionary`, `marks` | `LIKE` and `substr`; the texts that values stand for; the one table that has texts |
//! | `doubts` | The scans that tell whether an answer depends on what the cluster has not kept |
//! | `access` | Which vertices, and which end of the edges, a plan has to read |
//! | `execute`, `walk`, `memory` | Asking the workers, and merging what they send within a budget of bytes |
//! | `rule` | The same expressions as the conditions of alerts |
//!
//! ```
//! use tidewater_query::{Catalog, Plan};
//!
//! # futures::executor::block_on(async {
//! let catalog = Catalog::default();
//! let plan = Plan::new("SELECT src, sum(weight) AS calls FROM edges GROUP BY src", &catalog).await?;
//! assert_eq!(plan.columns()[1].name, "calls");
//! let refused = Plan::new("SELECT colour FROM edges", &catalog).await;
//! assert!(refused.is_err_and(|fault| fault.to_string().contains("colour")));
//! # Ok::<(), tidewater_query::QueryError>(())
//! # }).unwrap();
//! ```

mod access;
mod bind;
mod choices;
mod dialect;
mod dictionary;
mod doubts;
mod error;
mod execute;
mod fractions;
mod letters;
mod literal;
mod marks;
mod memory;
mod order;
mod overflow;
mod plan;
mod rule;
mod syntax;
mod tables;
#[cfg(test)]
mod tests;
mod walk;

pub use tidewater_scan::{NULL, Texts, Value, as_float};

pub use self::error::QueryError;
pub use self::execute::{Answer, answer, is_complete, stream};
pub use self::memory::{Charge, Memory};
pub use self::plan::{Column, Plan};
pub use self::rule::{first_matches, plan_condition, plan_rule};
pub use self::syntax::{SQL_BYTES_MAX, check_length};
pub use self::tables::{Catalog, Naming, Type};
