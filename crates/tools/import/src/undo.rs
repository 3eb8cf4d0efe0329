//! `tidewater imports`, which lists and undoes files, and finding the files that a user has named.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use indicatif::HumanCount;
use itertools::Itertools;
use tidewater_client::{Client, Error, ImportList, ImportedFiles, ListedImport, UndoOptions, Undone, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, table, utc};
use tidewater_model::{Position, date};

use super::RESULTS_PATIENCE;
use super::file::folder_of;

/// What `tidewater imports` is to do.
#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Show the imported files, and until when each can be undone
    List {
        #[command(flatten)]
        #[allow(missing_docs)]
        output: Output,
        #[command(flatten)]
        #[allow(missing_docs)]
        connection: Connection,
    },
    /// Take files out again, as if they had never been imported. All other writes are kept
    ///
    /// The cluster replays its log since before the first of them. Meanwhile it takes writes, and answers from its last
    /// results. It needs an admin's token.
    Undo {
        /// A file's name, the path from which it was imported, or its source
        #[arg(required = true, value_name = "NAME")]
        names: Vec<PathBuf>,
        /// Go on though another file or a stream has left calls out because these files had them. Those calls are then lost
        #[arg(long)]
        accept_loss: bool,
        /// End as soon as the undo is durable, and not once results show it
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        #[allow(missing_docs)]
        connection: Connection,
    },
}

/// Lists the files, or undoes some.
pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::List { output, connection } => output.print(&connection.client()?.imports().await?, describe_list),
        Arguments::Undo { names, accept_loss, no_wait, connection } => {
            let (client, began) = (connection.client()?, Instant::now());
            let planning = async {
                let names: Vec<_> = names.iter().map(|path| name_of(path)).try_collect()?;
                let planned = PlannedUndo::of(&client, names.clone(), accept_loss).await?;
                planned.ensure_not_elsewhere(&client, &names, |_| false).await?;
                anyhow::Ok(planned)
            };
            let position = planning.await.context("nothing was undone")?.carry_out(&client, None).await?;
            if !no_wait {
                let status = client.with_patience(RESULTS_PATIENCE).status(Wanted::including(position)).await;
                let superstep = status.context("the undo is durable, and no result shows it yet")?.superstep;
                println!(
                    "Results show that from superstep {superstep} on, after {:.1} s.",
                    began.elapsed().as_secs_f64()
                );
            }
            Ok(())
        }
    }
}

fn describe_list(ImportList { files, .. }: &ImportList) -> String {
    let row = |file: &ListedImport| {
        let [first, last] = file.times.map_or_else(Default::default, |times| times.map(utc));
        let (rows, undo) = match (file.undone_at, file.undoable_until) {
            (Some(_), _) => (String::new(), "undone".into()),
            (None, until) => {
                (HumanCount(file.rows).to_string(), until.map_or("no".into(), |it| format!("until {}", utc(it))))
            }
        };
        [file.name.escape_debug().to_string(), rows, first, last, undo, file.source.to_string()]
    };
    let mut text = table(["file", "rows", "first call", "last call", "can be undone", "source"], files.iter().map(row));
    let refused = files.iter().filter_map(|file| Some((file.obstacle.as_ref()?, file.name.escape_debug())));
    for (obstacle, names) in refused.into_group_map().into_iter().sorted_by_key(|(obstacle, _)| *obstacle) {
        let others = if names.len() > 1 { format!(" and {} more", names.len() - 1) } else { String::new() };
        text += &format!("\n\n{}{others}: {obstacle}.", names[0]);
    }
    text
}

/// What the cluster knows a file by: a name or a source as it is, and a path with its canonical folder.
pub(super) fn name_of(path: &Path) -> Result<String> {
    let name = path.file_name().context("name a file, and not a folder")?;
    let given = if path.as_os_str() == name { name.into() } else { folder_of(path).join(name) };
    Ok(given.to_string_lossy().into_owned())
}

/// A file, as the user must see it before or after it goes.
pub(super) fn describe(file: &ListedImport) -> String {
    let times = file.times.map(|[first, last]| format!(", with calls from {} to {}", date(first), date(last)));
    format!("{} ({} rows){}", file.name.escape_debug(), HumanCount(file.rows), times.unwrap_or_default())
}

/// Files that the cluster has said it can undo. No name is looked up again.
pub(super) struct PlannedUndo {
    planned: Undone,
    accepts_loss: bool,
}

impl PlannedUndo {
    /// Fails if the cluster would refuse.
    pub async fn of(client: &Client, mut with: Vec<String>, accepts_loss: bool) -> Result<Self> {
        let first = with.pop().context("name a file")?;
        let options = UndoOptions { with, accept_loss: accepts_loss, dry_run: true, ..UndoOptions::default() };
        Ok(Self { planned: client.undo_import(&first, options).await?, accepts_loss })
    }

    /// Refuses a name that a file in the current folder has, if the imported file of that name came from another, and is
    /// not known to be the one that `is_meant`.
    pub async fn ensure_not_elsewhere(
        &self,
        client: &Client,
        names: &[String],
        is_meant: impl Fn(&ListedImport) -> bool,
    ) -> Result<()> {
        for file in self.in_graph().filter(|file| names.contains(&file.name) && !is_meant(file)) {
            if !Path::new(&file.name).is_file() {
                continue;
            }
            let here = name_of(&Path::new(".").join(&file.name))?;
            let options = UndoOptions { accept_loss: true, dry_run: true, ..UndoOptions::default() };
            let is_from_here = match client.undo_import(&here, options).await {
                Err(Error::Refused(problem)) if problem.status == 404 => false,
                found => found?.files.iter().any(|it| it.source == file.source),
            };
            if !is_from_here {
                bail!(
                    "{} was imported from another folder than {here:?}. If it is meant, name it by its source: {}",
                    describe(file),
                    file.source
                );
            }
        }
        Ok(())
    }

    /// Undoes them, and says so. Returns the position from which results lack them.
    pub async fn carry_out(&self, client: &Client, replaced_by: Option<ImportedFiles>) -> Result<Position> {
        let mut with = Vec::from_iter(self.planned.files.iter().map(|file| file.source.to_string()));
        let first = with.pop().context("the gateway has named no file")?;
        let as_of = Some(self.planned.position);
        let options = UndoOptions { with, as_of, accept_loss: self.accepts_loss, dry_run: false, replaced_by };
        let position = client.undo_import(&first, options).await?.position;
        self.report(position);
        Ok(position)
    }

    /// Says that they are gone from this position on.
    pub fn report(&self, position: Position) {
        for file in &self.planned.files {
            match file.undone_at {
                None => println!("Undid {}, durable at position {position}.", describe(file)),
                Some(before) => println!("{} was undone before, at position {before}.", file.name.escape_debug()),
            }
        }
    }

    /// Those that have not been undone before.
    pub fn in_graph(&self) -> impl Iterator<Item = &ListedImport> {
        self.planned.files.iter().filter(|file| file.undone_at.is_none())
    }
}
