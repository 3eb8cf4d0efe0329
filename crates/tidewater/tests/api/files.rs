//! The commands that read files and need no cluster.

use std::fs;
use std::process::Stdio;

use tempfile::TempDir;

use super::*;

const CALLS: &str = "src,dst,time\n07400123456,07400123457,1778746520\n";

struct Folder(TempDir);

impl Folder {
    fn with(files: &[(&str, &str)]) -> Self {
        let folder = TempDir::new().unwrap();
        for (name, text) in files {
            fs::create_dir_all(folder.path().join(name).with_file_name("")).unwrap();
            fs::write(folder.path().join(name), text).unwrap();
        }
        Self(folder)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).current_dir(self.0.path());
        command
    }

    /// The exit code, and all that was printed.
    fn run(&self, line: &str) -> (i32, String) {
        let output = self.command(line).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }
}

#[test]
fn run_reads_folders_and_edge_lists_sets_bad_rows_aside_and_says_what_it_left_out() {
    let folder = Folder::with(&[
        ("days/1.csv", CALLS),
        ("days/_SUCCESS", "done"),
        ("days/2.csv", "Tuesday\nsrc,dst\n07400123457,07400123458\n=anonymous,07400123456\n07400123458,07400123458\n"),
        ("more.txt", "src dst\n07400123458 07400123459\n"),
    ]);
    let line = "run --edges days more.txt --region GB --programs bfs:source=07400123456 --out depths.csv";
    let (code, printed) = folder.run(line);
    assert!(code == 1 && printed.contains("2.csv: line 4") && printed.contains("--rejects"), "{printed}");

    let (code, printed) = folder.run(&format!("{line} --rejects bad.csv"));
    assert_eq!(code, 3, "{printed}");
    for words in
        ["1 bad rows are left out, and are set aside in bad.csv", "1 rows are calls from", "1 lines are titles"]
    {
        assert!(printed.contains(words), "{printed}");
    }
    assert_eq!(folder.read("depths.csv"), "id,depth\n447400123456,0\n447400123457,1\n447400123458,2\n447400123459,3\n");
    assert!(folder.read("bad.csv").contains("\"'=anonymous,07400123456\""));
}

#[test]
fn run_tells_of_flags_that_can_have_no_effect() {
    let folder =
        Folder::with(&[("calls.csv", "src,dst\n+447400123456,2\n"), ("lost", "id\n7400123456\n"), ("empty", "")]);
    let (code, printed) = folder.run("run --edges calls.csv --flags lost --out scores.csv");
    assert!(
        code == 0 && printed.contains("1 of its 1 numbers have no calls") && printed.contains("--region"),
        "{printed}"
    );
    let (code, printed) = folder.run("run --edges calls.csv --flags empty --out scores.csv");
    assert!(code == 1 && printed.contains("it is empty"), "{printed}");
}

#[test]
fn train_sets_bad_rows_aside_once_however_often_it_reads_them() {
    let ring: String = (0..300).map(|id| format!("{id},{}\n", (id + 1) % 300)).collect();
    let folder = Folder::with(&[("days/1.csv", &format!("src,dst\nanonymous,1\n{ring}")), ("flags", "id\n1\n2\n")]);
    for (rejects, options) in [("whole.csv", ""), ("sampled.csv", " --sample 1000")] {
        let (code, printed) =
            folder.run(&format!("train --edges days --flags flags --out model --rejects {rejects}{options}"));
        assert!(code == 3 && printed.contains("Wrote the model"), "{printed}");
        assert_eq!(folder.read(rejects).lines().count(), 2);
    }
}

#[test]
fn train_refuses_at_once_to_write_where_its_model_would_be_lost() {
    let folder = Folder::with(&[("calls.csv", "src,dst\n1,2\n"), ("flags", "id\n1\n")]);
    for outputs in ["--out missing/model", "--out model --review model", "--out model --review ."] {
        let (code, printed) = folder.run(&format!("train --edges calls.csv --flags flags {outputs}"));
        assert!(code != 0 && !printed.contains("Learning from"), "{printed}");
    }
}

#[test]
fn a_dry_run_reads_a_folder_in_a_named_zone_and_says_what_it_left_out() {
    let local = "Calls in May\nsrc,dst,time\n1,2,2026-05-14 09:15:20\n1,2,2026-10-25 01:30:00\n1,2,74\n";
    let folder = Folder::with(&[("days/1.csv", local)]);
    let (code, printed) = folder.run("import days --dry-run --time-zone Europe/London --epoch utc");
    assert_eq!(code, 3, "{printed}");
    for words in ["2026-05-14T08:15:20Z", "showed it twice", "1 lines are titles", "before 1980", "without a region"] {
        assert!(printed.contains(words), "{printed}");
    }
}

#[test]
fn a_command_whose_reader_has_gone_ends_as_it_would_have() {
    let folder = Folder::with(&[("calls.csv", CALLS)]);
    for line in [
        "import calls.csv --region GB --dry-run",
        "run --edges calls.csv --region GB --out out.csv",
        "completions bash",
    ] {
        let closed = || Stdio::from(std::io::pipe().unwrap().1);
        assert!(folder.command(line).stdout(closed()).stderr(closed()).status().unwrap().success(), "{line}");
    }
}

#[test]
fn run_and_train_take_a_wrong_date_for_a_bad_row_as_an_import_does() {
    // The first is far ahead of many calls, and the second ahead of the clock.
    for (calls, date, rejects) in [
        (3_000, "2024-03-04T10:15:00Z", "--rejects bad --until 1700003000"),
        (3, "2102-03-04T10:15:00Z", "--rejects bad"),
    ] {
        let ring =
            String::from_iter((0..calls).map(|id| format!("{id},{},{}\n", (id + 1) % calls, 1_700_000_000 + id)));
        let folder = Folder::with(&[("calls", &format!("src,dst,time\n{ring}1,2,{date}\n")), ("flags", "id\n1\n2\n")]);
        for command in ["run", "train", "train --sample 1000"] {
            let (code, printed) = folder.run(&format!("{command} --edges calls --flags flags --window 7d --out out"));
            assert!(code == 1 && printed.contains(date), "{command}: {printed}");
        }
        for (option, code, subscribers) in [(rejects, 3, calls), (&format!("--until {date}"), 0, 2)] {
            assert_eq!(folder.run(&format!("run --edges calls --window 7d --out out {option}")).0, code);
            assert_eq!(folder.read("out").lines().count(), 1 + subscribers);
        }
    }
}

#[test]
fn run_counts_copied_grown_and_overlapping_files_as_an_import_does() {
    let folder = Folder::with(&[
        ("monday", "src,dst,time\n1,2,10\n"),
        ("copy", r#"{"src": 1, "dst": 2, "time": 10}"#),
        ("grown", "src,dst,time\n1,2,10\n1,2,11\n"),
        ("overlap", "src,dst,time\n1,2,9\n1,2,10\n"),
        ("list", "src,dst\n1,2\n"),
        ("other-list", "src,dst\n1,2\n3,4\n"),
        ("same-list", "src,dst\n1,2\n"),
    ]);
    let run = |files| folder.run(&format!("run --programs sssp:source=1 --out out --edges {files}"));
    for (files, weight) in [
        ("monday copy", 1),
        ("monday grown copy", 2),
        ("monday overlap --same-calls", 2),
        ("monday overlap --anyway", 3),
        ("list other-list", 2),
        ("list same-list", 1),
        ("list same-list --anyway", 2),
    ] {
        let (code, printed) = run(files);
        assert!(code == 0 && folder.read("out").contains(&format!("\n2,{weight}\n")), "{files}: {printed}");
    }
    let (code, printed) = run("monday overlap");
    assert!(code == 1 && printed.contains("1 row is also in monday"), "{printed}");
}

#[test]
fn run_reads_a_pipe() {
    let folder = Folder::with(&[]);
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut writer, b"src,dst\n1,2\n").unwrap();
    drop(writer);
    let mut command = folder.command("run --programs kcore --out out --edges /dev/stdin");
    assert!(command.stdin(reader).output().unwrap().status.success());
    assert_eq!(folder.read("out"), "id,core\n1,1\n2,1\n");
}

#[test]
fn a_table_gives_only_the_files_that_its_log_has_or_is_refused() {
    let first = ("t/_delta_log/00000000000000000000.json", r#"{"add": {"path": "day%3D1/old"}}"#);
    let second = |actions| ("t/_delta_log/00000000000000000001.json", actions);
    let update = second("{\"add\": {\"path\": \"day=1/new\"}}\n{\"remove\": {\"path\": \"day%3D1/old\"}}\n");
    for (log, path, refusal) in [
        (vec![first, update], "t", None),
        (vec![first, update], "t/day=1", None),
        (vec![first, update], "t/day=1/new t/day=1/old", Some("has removed")),
        (vec![first], "t", Some("does not have it")),
        (vec![update], "t", Some("all of its commits")),
        (vec![first, second(r#"{"add": {"path": "day=1/new", "deletionVector": {}}}"#)], "t", Some("deleted rows")),
        (vec![first, second(r#"{"add": {"path": "day=1/new"}} {"add": {"path": "lost"}}"#)], "t", Some("is not there")),
        (vec![("t/.hoodie/hoodie.properties", "")], "t", Some("Hudi")),
        (vec![("t/metadata/v1.metadata.json", "{}")], "t/day=1", Some("Iceberg")),
    ] {
        let parts = vec![("t/day=1/old", "src,dst,time\n1,2,10\n"), ("t/day=1/new", "src,dst,time\n1,2,3610\n")];
        let (code, printed) = Folder::with(&[parts, log].concat()).run(&format!("import --dry-run {path}"));
        match refusal {
            Some(words) => assert!(code == 1 && printed.contains(words), "{printed}"),
            None => assert!(code == 0 && printed.contains("/new") && !printed.contains("/old"), "{printed}"),
        }
    }
}
