//! What nodes tell a controller that waits to start, so that it can tell a lost controller from a late one.
//!
//! Two controllers cannot know by themselves whether the third has decisions that one of them has forgotten. The brokers
//! can, because each notes on its own disk how far it has seen the controllers' log committed. A node gives its
//! testimony as the name of the client in each question, which only a stand-in reads.

use std::fs::{self, File};
use std::io::Write;

use serde::{Deserialize, Serialize};

use crate::{Error, Node, at};

const FILE: &str = "witnessed1.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Testimony {
    pub cluster: String,
    pub id: i32,
    /// An epoch and an offset: for a broker, what it knows to be committed, and for a controller, what it has.
    pub reach: (i32, i64),
    /// How many brokers it knows of.
    pub brokers: usize,
}

impl Testimony {
    pub fn new(node: &Node, reach: (i32, i64), brokers: usize) -> Self {
        Self { cluster: node.cluster_id(), id: node.id, reach, brokers }
    }

    /// What a broker noted last.
    pub fn recall(node: &Node) -> Self {
        let noted = fs::read_to_string(node.folder.join(FILE)).ok().and_then(|words| Self::parse(&words, node));
        noted.unwrap_or_else(|| Self::new(node, (0, 0), 0))
    }

    pub fn note(&self, node: &Node) -> Result<(), Error> {
        let path = node.folder.join(FILE);
        let note = || {
            let draft = path.with_extension("draft");
            let mut file = File::create(&draft)?;
            file.write_all(self.words().as_bytes())?;
            file.sync_all()?;
            fs::rename(draft, &path)?;
            File::open(&node.folder)?.sync_all()
        };
        note().map_err(at(&path))
    }

    pub fn words(&self) -> String {
        serde_json::to_string(self).expect("a testimony is plain data")
    }

    /// Passes over whatever is not about this node's cluster.
    pub fn parse(words: &str, node: &Node) -> Option<Self> {
        serde_json::from_str::<Self>(words).ok().filter(|testimony| testimony.cluster == node.cluster_id())
    }
}

/// The most that these brokers know to be committed, if they are enough to include one of any three.
pub(super) fn committed<'a>(brokers: impl Iterator<Item = &'a Testimony> + Clone) -> Option<(i32, i64)> {
    let known = brokers.clone().map(|broker| broker.brokers).max()?;
    let are_enough = brokers.clone().count() + crate::REPLICAS_SYNCED_MIN > known;
    brokers.map(|broker| broker.reach).max().filter(|_| are_enough)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brokers_that_may_all_have_been_down_prove_nothing() {
        let witnesses = [3, 9, 4].map(|end| Testimony { cluster: String::new(), id: 0, reach: (1, end), brokers: 5 });
        assert_eq!(committed(witnesses[..0].iter()), None);
        assert_eq!(committed(witnesses[..2].iter()), None);
        assert_eq!(committed(witnesses.iter()), Some((1, 9)));
    }
}
