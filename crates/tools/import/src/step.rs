//! What an import does next. It follows from what the cluster knows and what has been tried, and needs no connection.

use std::collections::BTreeSet;

use tidewater_model::Source;

use super::known::{Entry, KnownFiles, Target};

/// The first thing that is still to do.
pub enum Step {
    /// Send the rows that these files have claimed. They were compared with other files then.
    Resend(Vec<Target>),
    /// Make the indexes of these known files again.
    Reindex(Vec<Target>),
    /// Let this file's import go first. It is large and meets ours, so each of its claims would have them compared again.
    WaitFor(Source),
    /// Compare the new rows of these files, claim them and send them.
    Claim(Vec<Target>),
    Done,
}

/// What keeps an import from taking a step for ever.
#[derive(Default)]
pub struct Tried {
    /// The files whose index has been made again, or may not be.
    pub reindexed: BTreeSet<Source>,
    /// The unfinished imports that have been waited for in vain, with how far they had come.
    pub silent: BTreeSet<(Source, u64)>,
    /// Whether an index has been missed while rows that have left the window were compared.
    pub lacks_old_index: bool,
    /// Whether other imports have gone first for long enough.
    pub has_waited_enough: bool,
}

impl Tried {
    /// An index cannot be made from a version that is shorter than the claim.
    pub fn may_reindex(&self, target: &Target) -> bool {
        !self.reindexed.contains(&target.source) && target.entry.claimed() <= target.rows()
    }
}

impl Step {
    /// With `reindex`, even an index that is not known to be missing is made again.
    pub fn next(known: &KnownFiles, targets: &[Target], tried: &Tried, reindex: bool) -> Self {
        let those = |is_meant: &dyn Fn(&Target) -> bool| {
            Some(Vec::from_iter(targets.iter().filter(|target| is_meant(target)).cloned())).filter(|it| !it.is_empty())
        };
        let needs_index =
            |Entry { file, .. }: &Entry| !file.is_undone() && (reindex || file.claim.is_none() || file.index.is_none());
        if let Some(unfinished) = those(&|target| !target.unsent_rows().is_empty()) {
            return Self::Resend(unfinished);
        }
        if let Some(unindexed) =
            those(&|it| known.entries.get(&it.source).is_some_and(needs_index) && tried.may_reindex(it))
        {
            return Self::Reindex(unindexed);
        }
        let Some(new) = those(&Target::has_unclaimed_rows) else { return Self::Done };
        let rival = known.entries.iter().find(|&(source, entry)| {
            entry.is_under_way()
                && !tried.silent.contains(&(source.clone(), entry.claimed()))
                && new.iter().all(|own| own.source != *source)
                && new.iter().any(|own| own.meets(entry))
        });
        match rival {
            Some((source, _)) if !tried.has_waited_enough => Self::WaitFor(source.clone()),
            _ => Self::Claim(new),
        }
    }
}
