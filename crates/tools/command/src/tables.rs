//! Tables of data lakes. Their folders keep the files that an update has replaced, and only their logs say which count.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::IgnoredAny;

const REMEDY: &str = "export the table's present rows, and give that export";
/// The features of Delta that change nothing about a file's rows, or that are looked out for.
const FEATURES: [&str; 8] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantType",
];
const READER_VERSION_MAX: u32 = 3;

/// The tables that have been met, by each folder that was looked into.
#[derive(Default)]
pub struct Tables(BTreeMap<PathBuf, Option<Table>>);

enum Table {
    /// What its log says of each file.
    Delta(BTreeMap<PathBuf, Part>),
    /// What kind of table it is, whose log is not read.
    Unread(&'static str),
    /// What makes the files of this Delta table mean something else than they say.
    Reinterpreted(String),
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
#[serde(rename_all = "camelCase")]
struct Action {
    add: Option<FileAction>,
    remove: Option<FileAction>,
    protocol: Option<Protocol>,
    meta_data: Option<Metadata>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Protocol {
    min_reader_version: u32,
    reader_features: Option<Vec<String>>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Metadata {
    schema_string: String,
    configuration: serde_json::Value,
}

/// How the columns of a Delta table stand to those of its files.
#[derive(Default)]
struct Columns {
    is_mapped: bool,
    /// The name of each in the files, and in the table.
    present: BTreeMap<String, String>,
    /// The names that files may have.
    ever: BTreeSet<String>,
}

impl Protocol {
    fn unread_feature(&self) -> Option<String> {
        let is_unread = |name: &&String| !FEATURES.contains(&name.trim_end_matches("-preview"));
        let feature = self.reader_features.iter().flatten().find(is_unread).map(|name| format!("the feature `{name}`"));
        feature.or_else(|| (self.min_reader_version > READER_VERSION_MAX).then(|| "a newer protocol".into()))
    }
}

impl Columns {
    fn note(&mut self, metadata: &Metadata) {
        self.is_mapped = metadata.configuration["delta.columnMapping.mode"].as_str().is_some_and(|it| it != "none");
        self.present.clear();
        self.add(&serde_json::from_str(&metadata.schema_string).unwrap_or_default(), ("", ""));
        self.ever.extend(self.present.keys().cloned());
    }

    fn add(&mut self, schema: &serde_json::Value, (stored_path, path): (&str, &str)) {
        for field in schema["fields"].as_array().into_iter().flatten() {
            let name = field["name"].as_str().unwrap_or_default();
            let stored = field["metadata"]["delta.columnMapping.physicalName"].as_str().unwrap_or(name);
            let (stored, name) = (format!("{stored_path}{stored}"), format!("{path}{name}"));
            self.add(&field["type"], (&format!("{stored}."), &format!("{name}.")));
            self.present.insert(stored, name);
        }
    }

    /// Under column mapping, a column is renamed or dropped in the log alone.
    fn change(&self) -> Option<String> {
        let renamed = self.present.iter().find(|(stored, name)| stored != name);
        let renamed =
            renamed.map(|(stored, name)| format!("column mapping, by which its files' `{stored}` is `{name}`"));
        let dropped = self.ever.iter().find(|name| !self.present.contains_key(*name));
        let dropped = dropped.map(|name| format!("column mapping, by which its files' `{name}` has been dropped"));
        renamed.or(dropped).filter(|_| self.is_mapped)
    }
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
            Some((Table::Reinterpreted(what), _)) => bail!("{shown} is in a Delta table that uses {what}; {REMEDY}"),
            Some((Table::Unread(kind), _)) => bail!("{shown} is in {kind}, and may have been replaced; {REMEDY}"),
            Some((Table::Delta(parts), path)) => match parts.get(&path) {
                Some(Part::Live) => Ok(true),
                Some(Part::Removed) => Ok(false),
                Some(Part::PartlyDeleted) => bail!("{shown} is in a Delta table that has deleted rows of it; {REMEDY}"),
                None => bail!("{shown} is in a Delta table whose log does not have it; {REMEDY}"),
            },
        }
    }

    /// Refuses a file that was named, perhaps by a shell's pattern, if its table is known to have other rows than it.
    pub fn ensure_as_written(&mut self, file: &Path) -> Result<()> {
        let shown = file.display();
        match if file.is_file() { self.table_of(file)? } else { None } {
            Some((Table::Delta(parts), path)) if parts.get(&path).is_some_and(|part| *part != Part::Live) => {
                bail!("{shown} is in a Delta table that has removed rows of it; give the table's folder")
            }
            Some((Table::Reinterpreted(_), _)) => self.is_live(file).map(drop),
            _ => Ok(()),
        }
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
        let (mut parts, mut columns, mut unread_feature) = (BTreeMap::new(), Columns::default(), None);
        for commit in commits.values() {
            let actions = serde_json::Deserializer::from_reader(BufReader::new(File::open(commit)?)).into_iter();
            let actions: Vec<Action> = actions.collect::<Result<_, _>>()?;
            actions.iter().flat_map(|action| &action.meta_data).for_each(|metadata| columns.note(metadata));
            if let Some(protocol) = actions.iter().find_map(|action| action.protocol.as_ref()) {
                unread_feature = protocol.unread_feature();
            }
            let path = |file: &FileAction| root.join(&*percent_decode_str(&file.path).decode_utf8_lossy());
            // A commit that deletes some of a file's rows removes it and adds it again, in either order.
            parts.extend(actions.iter().flat_map(|action| &action.remove).map(|file| (path(file), Part::Removed)));
            for file in actions.iter().flat_map(|action| &action.add) {
                parts.insert(path(file), if file.deletion_vector.is_some() { Part::PartlyDeleted } else { Part::Live });
            }
        }
        Ok(match unread_feature.or_else(|| columns.change()) {
            Some(what) => Self::Reinterpreted(what),
            None if commits.last_key_value().is_none_or(|(last, _)| *last >= commits.len()) => {
                Self::Unread("a Delta table whose log no longer has all of its commits")
            }
            None => Self::Delta(parts),
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::inputs::files_in;

    /// Each column's name in the table, and in its files.
    fn columns(mode: &str, names: &[(&str, &str)]) -> Value {
        let field = |(name, stored): &(&str, &str)| json!({"name": name, "metadata": {"delta.columnMapping.physicalName": stored}});
        let schema = json!({"fields": Vec::from_iter(names.iter().map(field))}).to_string();
        json!({"metaData": {"schemaString": schema, "configuration": {"delta.columnMapping.mode": mode}}})
    }

    #[test]
    fn a_delta_table_whose_log_gives_its_files_another_meaning_is_refused() {
        let plain = [("src", "src"), ("dst", "dst"), ("weight", "weight")];
        let features = |name| json!({"protocol": {"minReaderVersion": 3, "readerFeatures": [name]}});
        for (change, refusal) in [
            (columns("name", &plain), None),
            (columns("none", &plain[..2]), None),
            (features("typeWidening-preview"), None),
            (columns("name", &[("dst", "src"), ("src", "dst"), plain[2]]), Some("`dst` is `src`")),
            (columns("id", &[plain[0], plain[1], ("weight", "col-5f")]), Some("`col-5f` is `weight`")),
            (columns("name", &plain[..2]), Some("`weight` has been dropped")),
            (features("catalogManaged"), Some("`catalogManaged`")),
        ] {
            let table = tempfile::tempdir().unwrap();
            let (log, file) = (table.path().join("_delta_log"), table.path().join("part.csv"));
            std::fs::create_dir(&log).unwrap();
            std::fs::write(&file, "src,dst,weight\n1,2,3\n").unwrap();
            let first = format!("{}\n{}", columns("none", &plain), json!({"add": {"path": "part.csv"}}));
            std::fs::write(log.join("0.json"), first).unwrap();
            std::fs::write(log.join("1.json"), change.to_string()).unwrap();
            for given in [table.path(), &file] {
                match (files_in(&[given.into()]), refusal) {
                    (Ok(files), None) => assert_eq!(files.len(), 1),
                    (Err(error), Some(words)) => assert!(error.to_string().contains(words), "{error}"),
                    (outcome, _) => panic!("{outcome:?} after {change}"),
                }
            }
        }
    }
}
