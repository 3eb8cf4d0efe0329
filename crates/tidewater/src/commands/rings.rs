//! `tidewater rings`: the head of the ring list.

use anyhow::Result;
use tidewater_client::{Ring, Rings, Stamped, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, table};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many to show
    #[arg(long, default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { limit, output, connection }: Arguments) -> Result<()> {
    let answer = connection.client()?.rings(limit, Wanted::LATEST).await?.map(|rings| Rings { rings });
    output.print(&answer, |Stamped { superstep, value, .. }| {
        let row = |ring: &Ring| [ring.label, ring.score, ring.size, ring.flagged].map(|number| number.to_string());
        match value.rings.as_slice() {
            [] => format!("No rings in superstep {superstep}. Flags help to find them: see `tidewater flag`."),
            rings => {
                let rings = table(["label", "score", "size", "flagged"], rings.iter().map(row));
                format!("Rings in superstep {superstep}\n{rings}")
            }
        }
    })
}
