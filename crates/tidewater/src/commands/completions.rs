//! `tidewater completions`: a script that teaches a shell the command line.

use anyhow::Result;
use clap_complete::Shell;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The shell, as in `source <(tidewater completions bash)`
    shell: Shell,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::command_line(), "tidewater", &mut script);
    println!("{}", String::from_utf8(script)?.trim_end());
    Ok(())
}
