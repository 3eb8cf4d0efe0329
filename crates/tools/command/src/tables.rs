//! Tables of data lakes. Their folders keep the files that an update has replaced, and only their logs say which count.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::IgnoredAny;

const REMEDY: &str = "export the table's present rows, and give that export";

/// The tables that have been met, by each folder that was looked into.
#[derive(Default)]
pub struct Tables(BTreeMap<PathBuf, Option<Table>>);

enum Table {
    /// What its log says of each file.
    Delta(BTreeMap<PathBuf, Part>),
    /// What kind of table it is, whose log is not read.
    Unread(&'static str),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Live,
    Removed,
    /// The log has deleted some of its rows.
    PartlyDeleted,
}

/// One line of a commit to a Delta table.
#[derive(Deserialize)]
struct Action {
    add: Option<FileAction>,
    remove: Option<FileAction>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FileAction {
    path: String,
    deletion_vector: Option<IgnoredAny>,
}

impl Tables {
    /// Whether a file that was found in a folder has calls that count. It is an error if that cannot be told.
    pub fn is_live(&mut self, file: &Path) -> Result<bool> {
        let shown = file.display();
        match self.table_of(file)? {
            None => Ok(true),
            Some((Table::Unread(kind), _)) => bail!("{shown} is in {kind}, and may have been replaced; {REMEDY}"),
            Some((Table::Delta(parts), path)) => match parts.get(&path) {
                Some(Part::Live) => Ok(true),
                Some(Part::Removed) => Ok(false),
                Some(Part::PartlyDeleted) => bail!("{shown} is in a Delta table that has deleted rows of it; {REMEDY}"),
                None => bail!("{shown} is in a Delta table whose log does not have it; {REMEDY}"),
            },
        }
    }

    /// Refuses a file that was named, perhaps by a shell's pattern, if its table is known to have removed its rows.
    pub fn ensure_not_removed(&mut self, file: &Path) -> Result<()> {
        if file.is_file()
            && let Some((Table::Delta(parts), path)) = self.table_of(file)?
            && parts.get(&path).is_some_and(|part| *part != Part::Live)
        {
            bail!("{} is in a Delta table that has removed rows of it; give the table's folder", file.display());
        }
        Ok(())
    }

    /// Refuses a folder that lacks a file of its table.
    pub fn ensure_whole(&self, folder: &Path) -> Result<()> {
        let folder = folder.canonicalize()?;
        for table in self.0.values() {
            let is_lost = |(path, part): &(&PathBuf, &Part)| {
                **part != Part::Removed && path.starts_with(&folder) && !path.exists()
            };
            if let Some(Table::Delta(parts)) = table
                && let Some((lost, _)) = parts.iter().find(is_lost)
            {
                bail!("{} is part of a Delta table, and is not there", lost.display());
            }
        }
        Ok(())
    }

    /// The table that a file is in, and the path that the table knows it by.
    fn table_of(&mut self, file: &Path) -> Result<Option<(&Table, PathBuf)>> {
        let folder = std::path::absolute(file)?.with_file_name("").canonicalize()?;
        for root in folder.ancestors() {
            if !self.0.contains_key(root) {
                let table = Table::at(root).with_context(|| format!("cannot read the log of {}", root.display()))?;
                self.0.insert(root.into(), table);
            }
        }
        let table = folder.ancestors().find_map(|root| self.0[root].as_ref());
        Ok(table.map(|table| (table, folder.join(file.file_name().unwrap_or_default()))))
    }
}

impl Table {
    fn at(root: &Path) -> Result<Option<Self>> {
        let is_iceberg_metadata = |entry: fs::DirEntry| entry.file_name().to_string_lossy().ends_with(".metadata.json");
        Ok(if root.join("_delta_log").is_dir() {
            Some(Self::delta(root)?)
        } else if root.join(".hoodie").is_dir() {
            Some(Self::Unread("a Hudi table"))
        } else {
            let is_iceberg =
                fs::read_dir(root.join("metadata")).into_iter().flatten().flatten().any(is_iceberg_metadata);
            is_iceberg.then_some(Self::Unread("an Iceberg table"))
        })
    }

    fn delta(root: &Path) -> Result<Self> {
        let mut commits = BTreeMap::new();
        for entry in fs::read_dir(root.join("_delta_log"))? {
            let path = entry?.path();
            let version = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json")?.parse::<usize>().ok());
            commits.extend(version.map(|version| (version, path)));
        }
        if commits.last_key_value().is_none_or(|(last, _)| *last >= commits.len()) {
            return Ok(Self::Unread("a Delta table whose log no longer has all of its commits"));
        }
        let mut parts = BTreeMap::new();
        for commit in commits.values() {
            let actions = serde_json::Deserializer::from_reader(BufReader::new(File::open(commit)?)).into_iter();
            let actions: Vec<Action> = actions.collect::<Result<_, _>>()?;
            let path = |file: &FileAction| root.join(&*percent_decode_str(&file.path).decode_utf8_lossy());
            // A commit that deletes some of a file's rows removes it and adds it again, in either order.
            parts.extend(actions.iter().flat_map(|action| &action.remove).map(|file| (path(file), Part::Removed)));
            for file in actions.iter().flat_map(|action| &action.add) {
                parts.insert(path(file), if file.deletion_vector.is_some() { Part::PartlyDeleted } else { Part::Live });
            }
        }
        Ok(Self::Delta(parts))
    }
}
