//! `tidewater token`: a new bearer token.

use std::path::PathBuf;

use anyhow::Result;
use tidewater_gateway::{Role, issue_token};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Who it is for, as the audit log will name them
    name: String,
    /// monitor (metrics), reader (also reads and exports), analyst (also flags),
    /// writer (also calls and imports) or admin (everything)
    #[arg(long)]
    role: Role,
    /// The gateways' file of tokens, to which its hash is added. They notice within a second
    #[arg(long, env = "TIDEWATER_TOKENS", value_name = "FILE")]
    tokens: PathBuf,
}

pub fn run(Arguments { name, role, tokens }: Arguments) -> Result<()> {
    println!("{}", issue_token(&tokens, &name, role)?);
    eprintln!("This token is shown only once. To revoke it, delete its line from {}.", tokens.display());
    Ok(())
}
