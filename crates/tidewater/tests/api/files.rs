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
fn a_dry_run_reads_a_folder_in_a_named_zone_and_says_what_it_left_out() {
    let local = "Calls in May\nsrc,dst,time\n1,2,2026-05-14 09:15:20\n1,2,2026-10-25 01:30:00\n1,2,74\n";
    let folder = Folder::with(&[("days/1.csv", local)]);
    let (code, printed) = folder.run("import days --dry-run --time-zone Europe/London");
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
