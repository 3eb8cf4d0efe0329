//! The options that name a call's duration, kind, answer, handset and cell, for every command that reads calls.

use tidewater_records::{DurationUnit, FieldMapping};

/// Which columns hold the fields of a call.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct CallFields {
    /// The call's seconds, or a length such as 00:05:36. This and the next options need a window, and a column is read only if it is named
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    duration: Option<String>,
    /// What that field counts: minutes, seconds, milliseconds, microseconds or nanoseconds [default: seconds, unless the
    /// durations look otherwise]
    #[arg(long, value_name = "UNIT", requires = "duration", help_heading = "Fields")]
    duration_unit: Option<DurationUnit>,
    /// Whether it is `voice` or `sms`
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    kind: Option<String>,
    /// The values of that field that mean a text. Any other then means a voice call
    #[arg(long, value_name = "VALUE,...", value_delimiter = ',', requires = "kind", help_heading = "Fields")]
    sms_values: Vec<String>,
    /// Whether it was answered: true, false, 1 or 0 [default: true, unless its duration is 0]
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    answered: Option<String>,
    /// The caller's handset
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    imei: Option<String>,
    /// The caller's cell
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    cell: Option<String>,
}

impl From<CallFields> for FieldMapping {
    fn from(CallFields { duration, duration_unit, kind, sms_values, answered, imei, cell }: CallFields) -> Self {
        Self { duration, duration_unit, kind, sms_values, answered, imei, cell }
    }
}
