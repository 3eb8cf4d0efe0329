//! `tidewater migration`: pausing, capping and freeing the movement of vertices.

use anyhow::Result;
use bytesize::ByteSize;
use tidewater_client::{Orders, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What to do. Without it, show how things stand
    #[arg(value_name = "pause|resume|SIZE", value_parser = cap, long_help = LONG_HELP)]
    cap: Option<Cap>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

const LONG_HELP: &str = "`pause` stops all moves, a size such as 2MiB caps what each worker spends on them in a second, \
                         and `resume` lifts either. Without it, show how things stand";

#[derive(Clone, Copy, Debug)]
struct Cap {
    bytes_per_s: Option<u64>,
}

fn cap(text: &str) -> Result<Cap, &'static str> {
    let bytes_per_s = match text {
        "pause" => Some(0),
        "resume" => None,
        size => Some(size.parse::<ByteSize>().map_err(|_| "give pause, resume or a size such as 2MiB")?.as_u64()),
    };
    Ok(Cap { bytes_per_s })
}

pub async fn run(Arguments { cap, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let orders = match cap {
        Some(cap) => client.cap_migration(cap.bytes_per_s).await?,
        None => client.status(Wanted::LATEST).await?.value.orders,
    };
    output.print(&orders, |orders| format!("Migration is {}.", describe_cap(orders)))
}

pub fn describe_cap(orders: &Orders) -> String {
    match orders.migration_bytes_per_s {
        None => "not capped".into(),
        Some(0) => "paused".into(),
        Some(bytes) => format!("capped at {} a second for each worker", ByteSize(bytes)),
    }
}
