//! CDLP and PageRank against LDBC Graphalytics' own expected outputs, which were made outside this project.
//!
//! The files are not in this repository. Put the folder `validation-graphs` of github.com/ldbc/ldbc_graphalytics at
//! `../shared/data/graphalytics`, or name it in `GRAPHALYTICS`; without it, this test has nothing to check.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use super::*;

/// The program, its input, and its expected output.
const CASES: [(&str, &str, &str); 8] = [
    ("cdlp:5", "cdlp/dir-input", "cdlp/dir-output"),
    ("cdlp:5", "cdlp/undir-input", "cdlp/undir-output"),
    ("cdlp:2", "example/example-directed-input", "example/example-directed-CDLP"),
    ("cdlp:2", "example/example-undirected-input", "example/example-undirected-CDLP"),
    ("pagerank:14", "pr/dir-input", "pr/dir-output"),
    ("pagerank:26", "pr/undir-input", "pr/undir-output"),
    ("pagerank:2", "example/example-directed-input", "example/example-directed-PR"),
    ("pagerank:2", "example/example-undirected-input", "example/example-undirected-PR"),
];

/// Each line is a vertex and then its out-neighbours. A flag makes a vertex of one that has no edges.
fn graph(text: &str) -> Vec<Change> {
    let lists = text.lines().map(|line| Vec::from_iter(line.split_whitespace().map(|id| id.parse().unwrap())));
    let changes = |list: Vec<u64>| {
        Vec::from_iter(list[1..].iter().map(|&dst| insert(list[0], dst, 1, 0)).chain([Change::Flag(list[0])]))
    };
    lists.filter(|list| !list.is_empty()).flat_map(changes).collect()
}

fn values<'a>(lines: impl Iterator<Item = &'a str>) -> BTreeMap<u64, f64> {
    let pair = |line: &str| {
        let mut fields = line.split([' ', ',']);
        (fields.next().unwrap().parse().unwrap(), fields.next().unwrap().parse().unwrap())
    };
    lines.filter(|line| !line.is_empty()).map(pair).collect()
}

#[tokio::test]
async fn cdlp_and_pagerank_give_the_published_outputs() {
    let beside = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/data/graphalytics");
    let folder = std::env::var_os("GRAPHALYTICS").map_or(beside, PathBuf::from);
    if !folder.exists() {
        return eprintln!("nothing to check: there is no {}", folder.display());
    }
    for (program, input, output) in CASES {
        let [input, expected] = [input, output].map(|name| fs::read_to_string(folder.join(name)).unwrap());
        let cluster = start(&["--workers", "3", "--programs", program]).await;
        apply(&cluster, "ldbc", &graph(&input)).await;
        let found = values(run(&cluster, &["export", "subscribers"]).unwrap().lines().skip(1));
        let expected = values(expected.lines());
        let tolerance = if program.starts_with("cdlp") { 0.0 } else { 1e-4 };
        assert!(found.keys().eq(expected.keys()), "{output}");
        for (id, expected) in expected {
            assert!((found[&id] - expected).abs() <= tolerance * expected, "{output}: {id} is {}", found[&id]);
        }
        run(&cluster, &["verify"]).unwrap();
    }
}
