//! `tidewater imports`, which lists and undoes files, and the undo with which `import --replaces` begins.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use itertools::Itertools;
use tidewater_client::{Client, ImportList, ListedImport, UndoOptions, Undone, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, table, utc};
use tidewater_model::{KnownFile, Position, RowClaim};

use super::RESULTS_PATIENCE;
use super::file::CheckedFile;
use super::known::{Entry, KnownFiles};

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
        /// A file's name, or its source if several have that name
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
            let planned = Replaced::plan(&client, &names, accept_loss).await.context("nothing was undone")?;
            let position = planned.undo(&client).await?;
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

/// Files that the cluster has said it can undo.
pub struct Replaced {
    planned: Undone,
    accepts_loss: bool,
}

impl Replaced {
    /// Fails if the cluster would refuse. It keeps no folders, so a path stands for its last part.
    pub async fn plan(client: &Client, paths: &[PathBuf], accepts_loss: bool) -> Result<Self> {
        let name = |path: &Path| path.file_name().map(|name| name.to_string_lossy().into_owned());
        let with: Option<Vec<_>> = paths.iter().map(|path| name(path)).collect();
        let mut with = with.context("name a file, and not a folder")?;
        let first = with.pop().context("name a file")?;
        let options = UndoOptions { with, as_of: None, accept_loss: accepts_loss, dry_run: true };
        Ok(Self { planned: client.undo_import(&first, options).await?, accepts_loss })
    }

    /// Whether each is one of these files, read in the same way, so that to replace them would change nothing.
    pub fn are_among(&self, files: &[CheckedFile], known: &KnownFiles) -> bool {
        let is_among = |old: &KnownFile| {
            let is_same = |file: &CheckedFile| old.contents(old.rows()) == Some(file.contents());
            files.iter().any(|file| file.version().as_ref() == old.versions.last() && is_same(file))
        };
        self.in_graph().all(|file| known.entries.get(&file.source).is_some_and(|entry| is_among(&entry.file)))
    }

    /// The known files as they will be once these are undone.
    pub fn leave_out_of(&self, mut known: KnownFiles) -> KnownFiles {
        for file in self.in_graph() {
            known.entries.entry(file.source.clone()).and_modify(|entry| {
                let file = KnownFile::undone(file.name.clone(), RowClaim::revoked_below(entry.seq_offset()));
                *entry = Entry { file, applied: 0, has_gaps: false, lost_below: None };
            });
        }
        known
    }

    /// Undoes them, and says so. Returns the position from which results lack them.
    pub async fn undo(&self, client: &Client) -> Result<Position> {
        let mut with = Vec::from_iter(self.planned.files.iter().map(|file| file.source.to_string()));
        let first = with.pop().context("the gateway has named no file")?;
        let options =
            UndoOptions { with, as_of: Some(self.planned.position), accept_loss: self.accepts_loss, dry_run: false };
        let position = client.undo_import(&first, options).await?.position;
        for file in &self.planned.files {
            let name = file.name.escape_debug();
            match file.undone_at {
                None => println!("Undid {name} ({} rows), durable at position {position}.", HumanCount(file.rows)),
                Some(before) => println!("{name} was undone before, at position {before}."),
            }
        }
        Ok(position)
    }

    /// Refuses to take files away and bring nothing.
    pub fn ensure_replaced_by(files: &[CheckedFile]) -> Result<()> {
        let has_calls = files.iter().any(|file| file.summary().counted_rows() > 0);
        ensure!(
            has_calls,
            "there is no call to replace anything with. To only take a file out, run `tidewater imports undo`"
        );
        Ok(())
    }

    fn in_graph(&self) -> impl Iterator<Item = &ListedImport> {
        self.planned.files.iter().filter(|file| file.undone_at.is_none())
    }
}
