//! CDLP and PageRank against LDBC Graphalytics' own expected outputs, which were made outside this project.
//!
//! The files are not in this repository, so a plain `cargo test` leaves this out. Get the folder `validation-graphs` of
//! github.com/ldbc/ldbc_graphalytics, and run `cargo xtask graphalytics THAT_FOLDER`.

#![cfg(test)]

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tidewater_client::Wanted;
use tidewater_harness::Cluster;
use tidewater_model::{Batch, Change, Edge, Source};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");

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
    let call = |src, dst| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
    let lists = text.lines().map(|line| Vec::from_iter(line.split_whitespace().map(|id| id.parse().unwrap())));
    let changes =
        |list: Vec<u64>| Vec::from_iter(list[1..].iter().map(|&dst| call(list[0], dst)).chain([Change::Flag(list[0])]));
    lists.filter(|list| !list.is_empty()).flat_map(changes).collect()
}

fn values<'a>(lines: impl Iterator<Item = &'a str>) -> BTreeMap<u64, f64> {
    let pair = |line: &str| {
        let mut fields = line.split([' ', ',']);
        (fields.next().unwrap().parse().unwrap(), fields.next().unwrap().parse().unwrap())
    };
    lines.filter(|line| !line.is_empty()).map(pair).collect()
}

/// What a command prints. It must succeed.
fn run(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = Command::new(BINARY).args(arguments).args(["--url", &cluster.gateways()[0]]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn cdlp_and_pagerank_give_the_published_outputs() {
    let folder = PathBuf::from(std::env::var_os("GRAPHALYTICS").expect("GRAPHALYTICS must name the files' folder"));
    let read =
        |name| fs::read_to_string(folder.join(name)).unwrap_or_else(|error| panic!("{name} in {folder:?}: {error}"));
    for (program, input, output) in CASES {
        let [input, expected] = [input, output].map(read);
        let cluster = Cluster::start(BINARY, &["--workers", "3", "--programs", program]);
        let client = cluster.client().for_each_gateway().next().unwrap();
        let position = client.write(&Batch::numbered(Source::new("ldbc").unwrap(), 0, graph(&input))).await.unwrap();
        client.status(Wanted::including(position)).await.unwrap();
        let found = values(run(&cluster, &["export", "subscribers"]).lines().skip(1));
        let expected = values(expected.lines());
        let tolerance = if program.starts_with("cdlp") { 0.0 } else { 1e-4 };
        assert!(found.keys().eq(expected.keys()), "{output}");
        for (id, expected) in expected {
            assert!((found[&id] - expected).abs() <= tolerance * expected, "{output}: {id} is {}", found[&id]);
        }
        run(&cluster, &["verify"]);
    }
}
