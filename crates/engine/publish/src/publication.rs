//! The results that a superstep has changed, on their way to the homes.

use serde::{Deserialize, Serialize};
use tidewater_exchange::SendBuffers;
use tidewater_model::VertexId;
use tidewater_programs::{Misfit, Row, Schema};
use tidewater_protocol::control::{Cause, SwitchOff};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;

/// The results that one program changed on one worker.
#[derive(Debug, Default)]
pub struct Publication {
    /// For each home: an id in eight bytes, least first, and then a [packed](Schema::pack) row.
    pub rows: SendBuffers,
    /// The changes to the ranking of groups.
    pub ranks: Vec<RankChange>,
}

impl Publication {
    /// With those of another lane.
    pub fn merged(mut self, other: Self) -> Self {
        self.rows.append(other.rows);
        self.ranks.extend(other.ranks);
        self
    }
}

/// A group's move into, within or out of the ranking.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RankChange {
    pub key: u64,
    pub old_rank: u64,
    pub new_rank: u64,
    pub summary: Row,
}

/// Writes one program's publication in each superstep.
pub struct PublicationWriter {
    schema: Schema,
    homes: Homes,
    publication: Publication,
    misfit: Option<Misfit>,
}

impl PublicationWriter {
    /// One for a program with this schema.
    pub fn new(schema: Schema, homes: Homes) -> Self {
        Self { schema, homes, publication: Publication::default(), misfit: None }
    }

    /// Goes by a new term's homes from now on.
    pub fn set_homes(&mut self, homes: &Homes) {
        self.homes = homes.clone();
    }

    /// The program's.
    #[inline]
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// Adds a vertex's new row.
    #[inline]
    pub fn row(&mut self, id: VertexId, row: &Row) {
        let buffer = self.publication.rows.to(self.homes.of(id));
        buffer.extend_from_slice(&id.to_le_bytes());
        if let Err(misfit) = self.schema.pack(row, buffer) {
            self.misfit = Some(misfit);
        }
    }

    /// Adds a change to the ranking.
    #[inline]
    pub fn rank(&mut self, change: RankChange) {
        self.publication.ranks.push(change);
    }

    /// What has been written since the last call, unless some value did not fit its column.
    pub fn take(&mut self) -> Result<Publication, EpochError> {
        let publication = std::mem::take(&mut self.publication);
        match self.misfit.take() {
            Some(misfit) => {
                Err(SwitchOff { program: self.schema.name.clone(), cause: Cause::Misfit, detail: misfit.to_string() }
                    .into())
            }
            None => Ok(publication),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{Column, Meaning, row};

    use super::*;

    #[test]
    fn one_value_that_does_not_fit_withholds_every_row() {
        let columns = vec![Column::new("small", Meaning::Number, 1)];
        let schema = Schema { name: "test".into(), rounds: 1, columns, group_columns: Vec::new() };
        let mut writer = PublicationWriter::new(schema, Homes::SINGLE);
        writer.row(7, &row([255]));
        assert_eq!(writer.take().unwrap().rows.to(0), &[7, 0, 0, 0, 0, 0, 0, 0, 255]);
        writer.row(7, &row([256]));
        writer.row(8, &row([1]));
        assert!(matches!(writer.take(), Err(EpochError::Failed(SwitchOff { program, .. })) if program == "test"));
    }
}
