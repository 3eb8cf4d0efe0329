//! All six algorithms of LDBC Graphalytics against its own expected outputs, which were made outside this project.
//!
//! The files are not in this repository, so a plain `cargo test` leaves this out. Get the folder `validation-graphs` of
//! github.com/ldbc/ldbc_graphalytics, and run `cargo xtask graphalytics THAT_FOLDER`.
//!
//! Its weights are fractions and Tidewater's are whole numbers, so they are multiplied by [`WEIGHT_SCALE`], and the
//! distances are divided by it. No weight is rounded: the test fails if one would have to be.

#![cfg(test)]

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tidewater_client::Wanted;
use tidewater_harness::Cluster;
use tidewater_model::{Batch, Change, Edge, Source};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");

const WEIGHT_SCALE: f64 = 1_000.0;

/// The graphs that have outputs for all six algorithms, with the source of their searches.
const EXAMPLES: [(&str, u64); 2] = [("example/example-directed", 1), ("example/example-undirected", 2)];

/// The other graphs, by folder, with the program for the directed one and for the undirected one.
const FOLDERS: [(&str, [&str; 2]); 6] = [
    ("bfs", ["bfs:source=1"; 2]),
    ("cdlp", ["cdlp:5"; 2]),
    ("lcc", ["lcc"; 2]),
    ("pr", ["pagerank:14", "pagerank:26"]),
    ("sssp", ["sssp:source=1"; 2]),
    ("wcc", ["wcc"; 2]),
];

fn read(name: &str) -> String {
    let folder = PathBuf::from(std::env::var_os("GRAPHALYTICS").expect("GRAPHALYTICS must name the files' folder"));
    fs::read_to_string(folder.join(name)).unwrap_or_else(|error| panic!("{name} in {folder:?}: {error}"))
}

/// `NAME.v` has the vertices, and `NAME.e` the edges with their weights. An undirected graph lists each only once.
fn weighted_graph(name: &str) -> Vec<Change> {
    let mut changes = graph(&read(&format!("{name}.v")));
    for line in read(&format!("{name}.e")).lines() {
        let fields = Vec::from_iter(line.split_whitespace());
        let [src, dst] = [fields[0], fields[1]].map(|id| id.parse().unwrap());
        let weight = fields[2].parse::<f64>().unwrap() * WEIGHT_SCALE;
        assert!((weight - weight.round()).abs() < 1e-6, "{line} has too many places");
        let call = |src, dst| Change::Insert(Edge { src, dst, weight: weight.round() as u32, time: 0 });
        changes.push(call(src, dst));
        changes.extend(name.contains("undir").then_some(call(dst, src)));
    }
    changes
}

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
        let id = fields.next().unwrap().parse().unwrap();
        // Tidewater, and Graphalytics' two searches, each have their own way to say that a vertex is unreachable.
        match fields.next().unwrap() {
            "" | "9223372036854775807" | "Infinity" => (id, f64::INFINITY),
            value => (id, value.parse().unwrap()),
        }
    };
    lines.filter(|line| !line.is_empty()).map(pair).collect()
}

/// What a command prints. It must succeed.
fn run(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = Command::new(BINARY).args(arguments).args(["--url", &cluster.gateways()[0]]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Runs some programs on a cluster, and compares each with its file.
async fn check(graph: Vec<Change>, outputs: &[(&str, String)]) {
    let programs = Vec::from_iter(outputs.iter().map(|(program, _)| *program)).join(",");
    let cluster = Cluster::start(BINARY, &["--workers", "3", "--programs", &programs]);
    let client = cluster.client().for_each_gateway().next().unwrap();
    let position = client.write(&Batch::numbered(Source::new("ldbc").unwrap(), 0, graph)).await.unwrap();
    client.status(Wanted::including(position)).await.unwrap();
    for (program, output) in outputs {
        let name = program.split(':').next().unwrap();
        let mut found = values(run(&cluster, &["export", "subscribers", "--program", name]).lines().skip(1));
        match name {
            "sssp" => found.values_mut().for_each(|distance| *distance /= WEIGHT_SCALE),
            // Any labels will do that group the vertices alike. The files have each component's smallest id.
            "wcc" => {
                let mut smallest = BTreeMap::new();
                found.iter_mut().for_each(|(&id, label)| *label = *smallest.entry(*label as u64).or_insert(id as f64));
            }
            _ => {}
        }
        let expected = values(read(output).lines());
        let tolerance = if ["pagerank", "sssp", "lcc"].contains(&name) { 1e-4 } else { 0.0 };
        assert!(found.keys().eq(expected.keys()), "{output}");
        for (id, expected) in expected {
            let is_near = expected.is_finite() && (found[&id] - expected).abs() <= tolerance * expected;
            assert!(is_near || found[&id] == expected, "{output}: {id} is {}", found[&id]);
        }
    }
    run(&cluster, &["verify"]);
}

#[tokio::test]
async fn each_algorithm_gives_the_published_outputs_on_its_own_graphs() {
    for (folder, programs) in FOLDERS {
        for (kind, program) in ["dir", "undir"].into_iter().zip(programs) {
            let input = format!("{folder}/{kind}-input");
            let graph = if folder == "sssp" { weighted_graph(&input) } else { graph(&read(&input)) };
            check(graph, &[(program, format!("{folder}/{kind}-output"))]).await;
        }
    }
}

#[tokio::test]
async fn all_six_together_give_the_published_outputs_on_the_examples() {
    for (example, source) in EXAMPLES {
        let [bfs, sssp] = ["bfs", "sssp"].map(|name| format!("{name}:source={source}"));
        let programs =
            [(&*bfs, "BFS"), ("cdlp:2", "CDLP"), ("lcc", "LCC"), ("pagerank:2", "PR"), (&sssp, "SSSP"), ("wcc", "WCC")];
        check(weighted_graph(example), &programs.map(|(program, name)| (program, format!("{example}-{name}")))).await;
    }
}
