//! The `source` of `bfs` and `sssp`, which is a subscriber, and so is written as those of calls are.

use tidewater_model::VertexId;

use crate::{NumberFlaw, Numbering, Reading};

/// A source that names no subscriber.
#[derive(Debug, thiserror::Error)]
#[error("the `source` of {program} is not {}", flaw.cause())]
pub struct UnreadableSource {
    program: String,
    flaw: NumberFlaw,
}

/// A program as it is written, such as `bfs:source=07400123456`, with the id that `read` finds in place of the number.
pub fn with_source_as_id(
    program: &str,
    read: impl Fn(&str) -> Result<VertexId, NumberFlaw>,
) -> Result<String, UnreadableSource> {
    let Some([before, number, after]) = split_at_source(program) else { return Ok(program.into()) };
    let id = read(number).map_err(|flaw| UnreadableSource { program: program.into(), flaw })?;
    Ok(format!("{before}:source={id}{after}"))
}

/// A program whose source is an id, written so that no region reads that as a number of its own.
pub fn with_source_marked_as_id(program: &str) -> String {
    split_at_source(program).map_or(program.into(), |[before, id, after]| format!("{before}:source=id:{id}{after}"))
}

/// A search's source, with what comes before and after that parameter.
fn split_at_source(program: &str) -> Option<[&str; 3]> {
    let is_search = matches!(program.split_once(':'), Some(("bfs" | "sssp", _)));
    let (before, rest) = program.split_once(":source=").filter(|_| is_search)?;
    let after = rest.strip_prefix("id:").unwrap_or(rest).trim_start_matches(|it| it != ':');
    Some([before, &rest[..rest.len() - after.len()], after])
}

impl Numbering {
    /// Does that to the programs of a cluster. Plain digits are an id as in a write, unless they are a national number.
    /// They are refused if they are as good a number abroad, and are also just how the region writes its own.
    pub fn resolve_sources(self, programs: &mut Option<Vec<String>>) -> Result<(), UnreadableSource> {
        let read = |number: &str| match self.read_sent(number.as_bytes()) {
            Reading { by_rule: Err(NumberFlaw::Ambiguous), .. } if self.is_usual_national(number) => {
                Err(NumberFlaw::Ambiguous)
            }
            Reading { by_rule: Err(_), as_printed: Some(id) } => Ok(id),
            reading => reading.by_rule,
        };
        for program in programs.iter_mut().flatten() {
            *program = with_source_as_id(program, read)?;
        }
        Ok(())
    }
}
