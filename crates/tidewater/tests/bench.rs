//! `tidewater bench` and `tidewater demo`, on real clusters.

use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_harness::{Cluster, Ports, Process, wait_for};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");

fn tidewater(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' '));
    command
}

/// The report, or what was said instead.
fn bench(arguments: &str) -> Result<Value, String> {
    let output = tidewater(&format!("bench --json --subscribers 5000 {arguments}")).output().expect("the binary runs");
    if output.status.success() {
        Ok(serde_json::from_slice(&output.stdout).unwrap_or_default())
    } else {
        Err(String::from_utf8_lossy(&output.stderr).into())
    }
}

#[test]
fn a_run_on_its_own_cluster_accounts_for_everything_through_a_fault() {
    let ports = Ports::reserve();
    let episodes = "--surge 5@1+1 --flash-crowd 0.5@2+1 --export-at 1 --faults kill:worker@2 --repairs false";
    let report = bench(&format!("--port {} --workers 3 --duration 4 --reads 200 {episodes}", ports.at(0))).unwrap();

    let total =
        |figure: &str| report["timeline"].as_array().unwrap().iter().filter_map(|it| it[figure].as_u64()).sum::<u64>();
    assert!(total("updates") > 15_000, "{report}");
    assert_eq!(report["freshness"]["count"], total("updates"));
    assert_eq!(report["read"]["count"], 800);
    assert_eq!(report["read"]["misses"], total("refused_reads"));
    assert_eq!(report["faults"][0]["what"], "killed worker-2");
    assert!(report["faults"][0]["fresh_again_s"].is_number() && report["moves"].is_null());
    assert!(report["processes"]["worker"]["memory_bytes"].as_u64() > Some(0));
    assert_eq!(report["verified"].as_array().unwrap().len(), 2);
}

#[test]
fn beside_the_greediest_reader_every_update_is_taken_and_the_answers_are_right() {
    let ports = Ports::reserve();
    let abuses = "waits,pins,exports,inquiries,abandoned,unread,feeds";
    let report = bench(&format!("--port {} --workers 2 --duration 2 --greedy {abuses}", ports.at(0))).unwrap();
    assert!(report["greedy_reader"]["200"].is_u64() && report["greedy_reader"]["429"].is_u64(), "{report}");
    assert_eq!(report["refused_writes"], 0);
    assert_eq!(report["verified"].as_array().unwrap().len(), 2);
}

#[test]
fn a_running_cluster_is_loaded_in_slices_run_twice_and_caught_out() {
    let cluster = Cluster::start(BINARY, &["--workers", "2"]);
    let on_it = |arguments: &str| bench(&format!("--url {} --duration 1 {arguments}", cluster.gateways().join(",")));
    for slice in ["0/2 --bulk", "1/2", "1/2"] {
        on_it(&format!("--load-only {slice}")).unwrap();
    }
    assert!(on_it("--reads 0").unwrap_err().contains("not empty"));
    let fingerprint = tidewater("bench --subscribers 5000 --fingerprint-only").output().unwrap().stdout;
    let fingerprint = String::from_utf8(fingerprint).unwrap();
    let report = on_it(&format!("--loaded --verify sampled --fingerprint {}", fingerprint.trim())).unwrap();
    assert!(report["verified"][1].as_str().unwrap().contains("communities of 16 subscribers"));

    assert!(on_it("--loaded").unwrap_err().contains("had seen it before"));
    on_it("--loaded --after 2000x1 --rate 5000").unwrap();
    // The updates of one second are left out, which only the generator can know.
    assert!(on_it("--loaded --after 2000x1,5000x2").unwrap_err().contains("checksum"));
}

#[test]
fn a_sample_checks_the_learned_score_and_says_what_it_leaves_out() {
    let ports = Ports::reserve();
    let run = format!("--port {} --workers 2 --duration 1 --verify sampled --samples 4 --programs", ports.at(0));
    let report = bench(&format!("{run} suspicion,fraud,cdlp")).unwrap();
    let [verified, unverified] = ["verified", "unverified"].map(|list| report[list].to_string());
    assert!(verified.contains("The scores and communities of 4 subscribers"), "{report}");
    assert!(verified.contains("their contacts' published levels") && verified.contains("the risks of"), "{report}");
    assert!(unverified.contains("Any result of `cdlp`"), "{report}");
    assert!(bench(&format!("{run} cdlp")).unwrap_err().contains("can check none"));
}

#[test]
fn calls_with_fields_reach_the_activities_of_a_cluster_with_a_window() {
    let cluster = Cluster::start(BINARY, &["--workers", "2", "--window", "7d", "--programs", "suspicion,activity"]);
    let url = cluster.gateways().join(",");
    let on_it =
        |arguments: &str| bench(&format!("--url {url} --fields --duration 2 --rate 10000 {arguments}")).unwrap();
    on_it("--load-only 0/2 --bulk");
    on_it("--load-only 1/2");
    assert_eq!(on_it("--loaded")["verified"].as_array().unwrap().len(), 2);
    let total = |sql: &str| {
        let answer = tidewater(&format!("query --json --url {url}")).arg(sql).output().unwrap().stdout;
        serde_json::from_slice::<Value>(&answer).unwrap()["rows"][0][0].as_u64().unwrap()
    };
    assert_eq!(total("SELECT sum(voice_calls + texts) FROM subscribers"), total("SELECT sum(weight) FROM edges"));
}

#[test]
fn a_sample_checks_scores_that_depend_on_fields_and_shared_handsets() {
    let model = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&model, tidewater_reference::model_of_every_field(2, 0)).unwrap();
    let cluster = Cluster::start(
        BINARY,
        &["--workers=2", "--window=7d", "--programs=suspicion", "--model", model.path().to_str().unwrap()],
    );
    let url = cluster.gateways().join(",");
    let report = bench(&format!("--url {url} --fields --bulk --duration 1 --rate 2000 --verify sampled")).unwrap();
    assert!(report["verified"].to_string().contains("through all 2 rounds"), "{report}");
}

#[test]
fn weeks_of_calls_pass_through_a_window_and_a_fault() {
    let ports = Ports::reserve();
    let options = "--workers 3 --window 7d --rate 50000 --duration 4 --faults kill:worker@2";
    let report = bench(&format!("--port {} {options}", ports.at(0))).unwrap();
    assert!(report["verified"][0].as_str().unwrap().contains("have calls in several steps"), "{report}");
    assert!(report["verified"][1].as_str().unwrap().contains("exact"), "{report}");
}

#[test]
fn replicas_with_a_trimmed_log_are_verified_while_one_catches_up() {
    let ports = Ports::reserve();
    let cluster = "--workers 2 --replicas 2 --checkpoint-interval 100ms --trim-after 10ms --settle 60";
    let run = "--duration 4 --reads 100 --faults slow:leader@0+1,wipe:replica@2 --verify sampled --samples 8";
    let report = bench(&format!("--port {} {cluster} {run}", ports.at(0))).unwrap();
    let verified = report["verified"].to_string();
    assert!(verified.contains("communities of 8 subscribers") && verified.contains("All 2 replicas"), "{report}");
    assert!(report["faults"][1]["what"].as_str().unwrap().starts_with("wiped replica "), "{report}");
    // Superstep numbers jump by a thousand for each record of the log.
    assert!((1..report["updates"].as_u64().unwrap()).contains(&report["supersteps"].as_u64().unwrap()), "{report}");
}

#[test]
fn two_senders_share_a_run_and_are_judged_together_beside_a_log_of_faults() {
    let folder = TempDir::new().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    let run = "--duration 3 --surge 5@1+1 --overtime-from 2 --reads 100 --fields";
    let fingerprint = tidewater(&format!("bench --subscribers 5000 {run} --window 7d --fingerprint-only")).output();
    let fingerprint = String::from_utf8(fingerprint.unwrap().stdout).unwrap();
    // On a busy machine a sender may not be ready by the agreed time. The scene is then set again, with more notice.
    let start = [3, 12, 48].into_iter().find_map(|notice_s| {
        let cluster = Cluster::start(BINARY, &["--workers=2", "--replicas=2", "--window=7d", "--programs=suspicion"]);
        let url = format!("--url {}", cluster.gateways().join(","));
        bench(&format!("{url} --fields --load-only 0/1")).unwrap();
        assert!(bench(&format!("{url} --loaded --start-at 1")).unwrap_err().contains("had passed"));
        let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + notice_s;
        let run = format!("{url} {run} --loaded --start-at {start} --fingerprint {}", fingerprint.trim());
        let senders = ["0", "1"].map(|it| format!("{run} --share {it}/2 --out {}", path(it)));
        let outcomes = senders.map(|it| std::thread::spawn(move || bench(&it))).map(|it| it.join().unwrap());
        let was_late = outcomes.iter().any(|it| it.as_ref().is_err_and(|error| error.contains("had passed")));
        (!was_late).then(|| outcomes.map(Result::unwrap)).and(Some(start))
    });
    let start = start.expect("the senders start together");

    let faults = format!("\u{feff}machine, role, loss, began_s, ended_s\r\nash, broker, cut-off, {start}.9,\r\n");
    let usage = format!(
        "time,machine,role,cores,busy_ms,resident_mib,stored_mib,sent_kib\n{},ash,broker,4,500,1,2,3",
        start + 1
    );
    std::fs::write(path("faults"), faults).unwrap();
    std::fs::write(path("usage"), usage).unwrap();
    let judge = |files: &str| tidewater(&format!("judge --json {files}")).current_dir(&folder).output().unwrap();
    let judged = judge("0 1 --faults faults --usage usage");
    let verdict: Value = serde_json::from_slice(&judged.stdout).unwrap();
    let row = |name: &str| verdict["rows"].as_array().unwrap().iter().find(|row| row["name"] == name).unwrap();
    assert!(row("writes")["met"] == true && row("answers")["met"] == true, "{verdict}");
    assert!(row("reads answered")["found"].as_str().unwrap().ends_with("of 200"), "{verdict}");
    assert!(verdict["faults"][0]["stall_ms"].as_f64() > Some(0.0), "{verdict}");
    assert_eq!(verdict["cost"][0]["busy_cores_mean"], 0.5);
    let lacking = row("conditions")["found"].as_str().unwrap();
    assert!(
        lacking.starts_with("lacks three zones, a worker lost in overtime") && !judged.status.success(),
        "{lacking}"
    );
    for (files, complaint) in [("0 --faults faults", "each of the run's senders"), ("0 1 --faults usage", "began_s")] {
        assert!(String::from_utf8_lossy(&judge(files).stderr).contains(complaint), "{files}");
    }
}

#[test]
fn a_cluster_that_cannot_start_says_why() {
    let ports = Ports::reserve();
    let _taken = std::net::TcpListener::bind(("127.0.0.1", ports.at(0))).unwrap();
    assert!(bench(&format!("--port {}", ports.at(0))).unwrap_err().contains("cannot listen"));
}

#[test]
fn the_demo_shows_rings_and_leaves_nothing_behind() {
    let (ports, temporary) = (Ports::reserve(), TempDir::new().unwrap());
    let arguments = format!("demo --subscribers 10000 --workers 2 --port {}", ports.at(0));
    let mut demo = Process::spawn(tidewater(&arguments).env("TMPDIR", temporary.path()));
    wait_for("a fresh score", || {
        assert_eq!(demo.ended(), None);
        demo.output().contains(" ms, top ring ").then_some(())
    });
    assert!(demo.output().contains(&format!("curl http://127.0.0.1:{}/v1/subscribers/", ports.at(0))));

    assert!(demo.stop().success());
    assert_eq!(temporary.path().read_dir().unwrap().count(), 0);
    assert!(std::net::TcpStream::connect(("127.0.0.1", ports.at(0))).is_err());
}

#[test]
fn the_demo_refuses_settings_with_tls_and_does_not_wait_for_ever() {
    let (ports, folder) = (Ports::reserve(), TempDir::new().unwrap());
    assert!(tidewater("certificates --out secrets").current_dir(&folder).output().unwrap().status.success());
    let settings = "[gateway]\ncertificate = 'secrets/gateway.pem'\nkey = 'secrets/gateway.key'\n";
    std::fs::write(folder.path().join("secure.toml"), settings).unwrap();
    let arguments = format!("demo --subscribers 10000 --workers 1 --port {} --config secure.toml", ports.at(0));
    let mut demo = Process::spawn(tidewater(&arguments).current_dir(&folder));
    assert!(!wait_for("the refusal", || demo.ended()).success());
    assert!(demo.output().contains("turn TLS on"), "{}", demo.output());
}
