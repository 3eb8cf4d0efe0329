//! The table in which a dry run shows how the first rows are read.

use tidewater_model::{Edge, Fields};
use tidewater_records::Flaw;

use crate::output::{table, utc};

/// How many rows a dry run shows.
pub const ROWS_SHOWN: usize = 10;

/// Where a row is, and its call with any fields.
pub type Shown = (String, Result<(Edge, Option<Fields>), Flaw>);

/// It has columns for the calls' fields only if `has_fields`.
pub fn preview(rows: Vec<Shown>, has_fields: bool) -> String {
    let rows = rows.into_iter().map(|(place, call)| {
        let mut cells = vec![place];
        match call {
            Ok((Edge { src, dst, weight, time }, fields)) => {
                cells.extend([src.to_string(), dst.to_string(), weight.to_string(), utc(time)]);
                cells.extend(fields.into_iter().flat_map(field_cells));
            }
            Err(flaw) => cells.push(flaw.field().map_or("bad row".into(), |field| format!("bad `{field}`"))),
        }
        cells
    });
    if has_fields {
        let headings = ["", "Caller", "Callee", "Calls", "Time", "Duration", "Kind", "Answered", "IMEI", "Cell"];
        table(headings, rows.map(padded))
    } else {
        table(["", "Caller", "Callee", "Calls", "Time"], rows.map(padded))
    }
}

fn padded<const N: usize>(cells: Vec<String>) -> [String; N] {
    let mut cells = cells.into_iter();
    std::array::from_fn(|_| cells.next().unwrap_or_default())
}

fn field_cells(Fields { duration, kind, is_answered, imei, cell }: Fields) -> [String; 5] {
    let key = |value: u64| if value == 0 { String::new() } else { value.to_string() };
    [duration.to_string(), kind.name().into(), is_answered.to_string(), key(imei), key(cell)]
}
