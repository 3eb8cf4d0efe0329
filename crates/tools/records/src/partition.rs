//! The columns that Spark, Hive and Arrow leave out of a file, and keep only in the names of its folders.

use std::path::{Component, Path};

use percent_encoding::percent_decode_str;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::mapping::{DATE, FIELDS, TIME, Value, WEIGHT};
use crate::{Edition, Mapping, Weight};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// What folders such as `day=2026-05-14` say of a mapping's fields, for a file within them.
#[derive(Clone, Debug, Default)]
pub struct Partition(Vec<(usize, String)>);

impl Partition {
    /// It does not depend on how much of the path was typed, since a file must be read alike however it is named.
    pub(crate) fn of(file: &Path, mapping: &Mapping) -> Self {
        let written = std::path::absolute(file).unwrap_or_default().with_file_name("");
        let real = written.canonicalize().unwrap_or_default();
        // A link may have a partition's name, and lead to a folder that has none.
        let written = Some(written).filter(|path| path.components().all(|part| part != Component::ParentDir));
        let folders = written.iter().chain([&real]).flat_map(|path| path.iter().rev());
        let decode = |text| percent_decode_str(text).decode_utf8_lossy();
        let pairs = Vec::from_iter(folders.filter_map(|name| name.to_str()?.split_once('=')));
        let find = |(field, name): (usize, Option<&str>)| {
            let name = name?.to_lowercase();
            let (_, value) = pairs.iter().find(|(key, _)| decode(key).to_lowercase() == name)?;
            Some((field, if *value == NULL { String::new() } else { decode(value).into() }))
        };
        // Earlier releases could import such a file only if it lacked nothing but its weights, which they took for 1.
        let was_ignored = |field| field == WEIGHT && mapping.weight == Weight::Usual;
        let is_read = |(field, _): &(usize, String)| mapping.edition == Edition::Present || !was_ignored(*field);
        Self(mapping.names().into_iter().enumerate().filter_map(find).filter(is_read).collect())
    }

    pub(crate) fn has(&self, field: usize) -> bool {
        self.0.iter().any(|(own, _)| *own == field)
    }

    /// Leaves to a file the fields that it has columns for.
    pub(crate) fn yield_to(&mut self, columns: [Option<usize>; FIELDS]) {
        self.0.retain(|(field, _)| columns[*field].is_none());
    }

    /// Each field, with its value.
    #[inline]
    pub(crate) fn texts(&self) -> impl Iterator<Item = (usize, &str)> {
        self.0.iter().map(|(field, text)| (*field, text.as_str()))
    }

    #[inline]
    pub(crate) fn fill<'a>(&'a self, values: &mut [Value<'a>; FIELDS]) {
        self.texts().for_each(|(field, text)| values[field] = Value::text(text.as_bytes()));
    }

    /// For the fingerprints of rows, as the same line under another day is another call. It is 0 for any file that an
    /// earlier release could read.
    pub(crate) fn seed(&self) -> u64 {
        let of_call = self.texts().filter(|(field, _)| matches!(*field, 0 | 1 | TIME | DATE));
        of_call.fold(0, |seed, (_, text)| xxh3_64_with_seed(text.as_bytes(), seed))
    }
}
