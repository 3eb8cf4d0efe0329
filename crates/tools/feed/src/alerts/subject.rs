//! What a feed watches, as far as only the cluster can say.

use serde_json::Value;
use tidewater_client::{Alerts, Conditions};

use super::marks::noted;
use super::{Alert, Watched};

pub(super) struct Subject {
    /// A threshold is such a rule.
    pub conditions: Conditions,
    pub threshold_column: Option<String>,
    threshold: u64,
}

impl Subject {
    pub fn new(watched: &Watched, stored: Option<&Conditions>, alerts: &Alerts<Alert>) -> Self {
        let (program, column) = (alerts.program().unwrap_or_default(), alerts.column());
        let (when, threshold) = match watched {
            Watched::Threshold(it) => {
                (format!("\"{program}_{}\" >= {}", column.unwrap_or_default(), it.threshold), it.threshold)
            }
            Watched::Changes { condition, .. } => (condition.clone(), 0),
            Watched::Rule(_) => (String::new(), 0),
        };
        let conditions = stored.cloned().unwrap_or(Conditions { when, until: None });
        Self { conditions, threshold_column: column.map(String::from), threshold }
    }

    /// Whether a number matches after it has crossed.
    pub fn is_met(&self, alert: &Alert) -> bool {
        let Some(column) = &self.threshold_column else { return noted(alert, "matches") == Some(true) };
        let level = |value: &Value| value.as_u64().or(value.as_bool().map(u64::from));
        alert.get(column).and_then(level).is_some_and(|level| level >= self.threshold)
    }
}
