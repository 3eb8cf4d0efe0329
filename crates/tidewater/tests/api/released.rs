//! What release 0.1.0 stored opens whole: a data folder after a crash, a backup, and a trained model.
//!
//! `samples/0.1.0/make.sh` made the archive. If a test here fails, add a reader for the released version of the format.
//! Never make the archive again.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use super::*;

/// Each table's file in the archive, and the arguments that export it.
const TABLES: [(&str, &[&str]); 5] = [
    ("edges.csv", &["edges"]),
    ("flags.csv", &["flags"]),
    ("cleared.csv", &["cleared"]),
    ("fraud.csv", &["subscribers", "--raw", "--program", "fraud"]),
    ("suspicion.csv", &["subscribers", "--raw", "--program", "suspicion"]),
];

/// The archive, unpacked.
pub struct Release(TempDir);

impl Release {
    pub fn unpack() -> Self {
        let folder = TempDir::new().unwrap();
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/0.1.0/stored.tar.gz");
        assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&folder).status().unwrap().success());
        Self(folder)
    }

    pub fn path(&self, name: &str) -> String {
        self.0.path().join(name).to_str().unwrap().into()
    }

    /// Moves the release's data folder to where a cluster can own it.
    fn take_folder(&self) -> TempDir {
        let folder = TempDir::with_prefix("tidewater-test-").unwrap();
        fs::rename(self.path("folder"), &folder).unwrap();
        folder
    }

    /// Checks that the cluster serves the tables in the folder `moment`, and still knows the files and ids behind them.
    async fn assert_served(&self, cluster: &Cluster, moment: &str, updates: &[&str]) {
        let moment = PathBuf::from(self.path(moment));
        let last_shown: u64 = fs::read_to_string(moment.join("superstep")).unwrap().parse().unwrap();
        let first = cluster.client().status(Wanted::LATEST).await.unwrap().superstep;
        assert!(first >= last_shown, "superstep {first} came after {last_shown}");
        assert_tables(cluster, &moment).await;

        run(cluster, &["import", &self.path("plain.csv"), &self.path("bulk.csv")]).unwrap();
        for name in updates {
            let reply = post(cluster, "/v1/updates", "text/csv", fs::read(self.path(name)).unwrap()).await;
            assert_eq!(reply.status, 200, "{}", reply.text());
        }
        let (client, source) = (cluster.client(), Source::new("after-the-upgrade").unwrap());
        let held = client.import_spans(0).await.unwrap().files;
        assert_eq!(held.len(), 2, "its files hold their spans");
        for time in held.iter().flat_map(|file| [file.first, file.last]) {
            let batch = Batch::numbered(source.clone(), time.into(), [insert(1, 2, 1, time)]);
            assert!(client.write(&batch).await.unwrap_err().meets_a_file());
        }
        assert_tables(cluster, &moment).await;
        run(cluster, &["verify"]).unwrap();
    }
}

async fn assert_tables(cluster: &Cluster, moment: &Path) {
    await_position(cluster, cluster.client().write(&Batch::default()).await.unwrap()).await;
    for (file, arguments) in TABLES {
        let exported = run(cluster, &[&["export"], arguments].concat()).unwrap();
        assert_same_rows(&fs::read_to_string(moment.join(file)).unwrap(), &exported, file);
    }
}

/// Compares the released table's columns but `worker`, since placement is free to differ and columns may be added.
fn assert_same_rows(released: &str, present: &str, what: &str) {
    let columns = Vec::from_iter(released.lines().next().unwrap().split(',').filter(|&column| column != "worker"));
    let rows = |table: &str| {
        let header = Vec::from_iter(table.lines().next().unwrap().split(','));
        let place = |column| header.iter().position(|name| name == column).expect("a released column is kept");
        let places = Vec::from_iter(columns.iter().map(place));
        let mut rows = Vec::from_iter(table.lines().skip(1).map(|line| {
            let cells = Vec::from_iter(line.split(','));
            Vec::from_iter(places.iter().map(|&place| cells[place].to_owned()))
        }));
        rows.sort();
        rows
    };
    let expected = rows(released);
    let found = rows(present);
    assert!(!expected.is_empty());
    assert_eq!(expected.iter().zip(&found).find(|(expected, found)| expected != found), None, "in {what}");
    assert_eq!(expected.len(), found.len(), "in {what}");
}

#[tokio::test]
async fn a_released_data_folder_resumes_after_a_crash() {
    let release = Release::unpack();
    let model = release.path("model.json");
    let options = ["--workers", "2", "--programs", "fraud,suspicion", "--model", &model, "--window", "7d"];
    let cluster = Cluster::start_in(release.take_folder(), BINARY, &options);
    release.assert_served(&cluster, "killed", &["updates-0.csv", "updates-1.csv", "updates-2.csv"]).await;
}

#[tokio::test]
async fn a_released_backup_is_restored() {
    let release = Release::unpack();
    let cluster = start(&["--workers", "2", "--restore", &release.path("backup")]).await;
    release.assert_served(&cluster, "backed-up", &["updates-0.csv", "updates-1.csv"]).await;
}

#[tokio::test]
async fn a_file_that_overlaps_one_of_the_releases_is_refused_and_is_compared_exactly_once_that_is_given_again() {
    use super::overlaps::{assert_imported, assert_refused, total_weight};

    let release = Release::unpack();
    let cluster = start(&["--workers", "2", "--restore", &release.path("backup")]).await;
    let before = total_weight(&cluster).await;
    let plain = release.path("plain.csv");
    let text = fs::read_to_string(&plain).unwrap();
    let row = text.lines().nth(1_000).unwrap();
    let time = row.rsplit(',').next().unwrap();
    // The row is written otherwise, so that no sample of lines can have it.
    let write =
        |name: &str, rows: String| fs::write(cluster.dir().join(name), format!("src,dst,weight,time,cell\n{rows}"));
    write("overlap", format!("1,2,1,{time},a\n{row},a\n")).unwrap();
    assert_refused(&cluster, &["overlap"], "from line 3 on: 1 row may also be in plain.csv");
    assert_refused(&cluster, &["overlap", "--same-calls"], "imported by release 0.1.0");
    // This is also what becomes of a file whose numbers or times this release reads otherwise.
    assert_refused(&cluster, &[&plain, "--src", "dst", "--dst", "src"], "imported by release 0.1.0");
    let earlier = |row: &str| {
        let (call, time) = row.rsplit_once(',').unwrap();
        format!("{call},{},a\n", time.parse::<u32>().unwrap() - 1_800)
    };
    write("zoned", text.lines().skip(1_000).take(20).map(earlier).collect()).unwrap();
    let zoned = ["zoned", "--utc-offset=+00:30", "--epoch=utc", "--not-streamed"];
    assert_refused(&cluster, &zoned, "each moved by -30 minutes");
    write("sound", format!("3,4,1,{time},a\n")).unwrap();
    assert_imported(&cluster, &["sound"]);

    fs::write(&plain, format!("{text}5,6,1,{time}\n")).unwrap();
    assert!(assert_imported(&cluster, &[&plain]).contains("Imported 1 rows"));
    assert_refused(&cluster, &["overlap"], "1 row is also in plain.csv");
    assert_imported(&cluster, &["overlap", "--same-calls"]);
    assert_eq!(total_weight(&cluster).await, before + 3);
}

#[tokio::test]
async fn a_file_of_calls_that_were_streamed_to_the_release_is_refused_though_its_checkpoint_kept_no_times() {
    use super::overlaps::{assert_imported, total_weight};

    let release = Release::unpack();
    let cluster = start(&["--workers", "2", "--restore", &release.path("backup")]).await;
    let (before, spans) = (total_weight(&cluster).await, cluster.client().import_spans(0).await.unwrap());
    let write = |time| fs::write(cluster.dir().join("calls"), format!("src,dst,time\n1,2,{time}\n")).unwrap();
    let updates = fs::read_to_string(release.path("updates-0.csv")).unwrap();
    let calls = updates.lines().filter(|row| row.contains(",insert,"));
    let mut times = calls.map(|row| row.rsplit(',').next().unwrap().parse::<u32>().unwrap());
    write(times.find(|time| spans.files.iter().all(|file| !(file.first..=file.last).contains(time))).unwrap());
    let (code, said) = super::imports::import(&cluster, &["calls"]);
    assert!(code == 1 && said.contains("--not-streamed"), "{said}");
    // A stream may also have had a call among a file's.
    let streamed = updates.lines().find_map(|row| row.split_once(",insert,")).unwrap().1;
    let row = format!("{},{}", streamed.rsplit_once(',').unwrap().0, spans.files[0].first);
    fs::write(cluster.dir().join("calls"), format!("src,dst,weight,time\n{row}\n")).unwrap();
    let (code, said) = super::imports::import(&cluster, &["calls"]);
    assert!(code == 1 && said.contains("--not-streamed"), "{said}");
    let later = spans.streamed.iter().chain(&spans.contested).map(|span| span[1]).max().unwrap() + 1;
    run(&cluster, &["advance", &later.to_string()]).unwrap();
    write(later);
    assert_imported(&cluster, &["calls"]);
    assert_eq!(total_weight(&cluster).await, before + 1);
}

#[test]
fn a_released_model_keeps_its_results() {
    let release = Release::unpack();
    let arguments = ["run", "--edges", "bulk.csv", "--flags", "flags.csv", "--model", "model.json", "--out", "now.csv"];
    assert!(Command::new(BINARY).args(arguments).current_dir(&release.0).output().unwrap().status.success());
    let [released, present] = ["run.csv", "now.csv"].map(|name| fs::read_to_string(release.path(name)).unwrap());
    assert_same_rows(&released, &present, "run.csv");
}
