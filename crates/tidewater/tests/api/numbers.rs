//! A phone number names the same subscriber by every way into a cluster, or is refused.

use std::collections::BTreeSet;

use super::*;

const MOBILE: u64 = 447_400_123_456;
/// An id that is no phone number, and whose digits are a London number without its zero.
const SYNTHETIC: u64 = 2_079_460_000;

async fn flags(cluster: &Cluster) -> Vec<u64> {
    let position = cluster.client().write(&Batch::default()).await.unwrap();
    let export = get(cluster, &format!("/v1/export/flags?min_cutoff={position}")).await;
    let mut ids = Vec::from_iter(export.text().lines().skip(1).map(|line| line.parse().unwrap()));
    ids.sort();
    ids
}

#[tokio::test]
async fn a_restart_and_a_restore_keep_the_region_and_the_window_until_another_region_is_given() {
    let region = async |cluster: &Cluster| get(cluster, "/v1/region").await.json()["region"].clone();
    let restart = async |cluster: &mut Cluster, options: &[&str]| {
        cluster.crash();
        cluster.resume(&[&["--workers", "1"], options].concat());
        await_position(cluster, 0).await;
    };
    let mut old = start(&["--workers", "1", "--region", "GB", "--window", "7d"]).await;
    apply(&old, "flag", &[Change::Flag(MOBILE)]).await;
    restart(&mut old, &[]).await;
    assert_eq!(region(&old).await, "GB");

    run(&old, &["backup", "--out", "backup"]).unwrap();
    let mut new = start_restored(&old, "backup", &["--workers", "1"]).await;
    assert_eq!(region(&new).await, "GB");
    for options in [&["--region", "DE"][..], &[]] {
        restart(&mut new, options).await;
        assert_eq!(region(&new).await, "DE");
    }
    assert!(std::fs::read_to_string(new.dir().join("tidewater.toml")).unwrap().contains("window = \"604800s\""));
}

#[tokio::test]
async fn http_reads_national_numbers_and_reads_back_what_it_prints() {
    let cluster = start(&["--workers", "1", "--region", "GB"]).await;
    apply(&cluster, "switch", &[insert(MOBILE, SYNTHETIC, 1, 70), insert(7, 442_079_460_000, 1, 70)]).await;
    for (written, id) in [
        ("07400123456", MOBILE),
        ("%2B44%207400%20123456", MOBILE),
        ("7400123456", MOBILE),
        ("447400123456", MOBILE),
        ("2079460000", SYNTHETIC),
        ("02079460000", 442_079_460_000),
        ("7", 7),
    ] {
        assert_eq!(get(&cluster, &format!("/v1/subscribers/{written}")).await.json()["id"], id, "{written}");
        assert_eq!(get(&cluster, &format!("/v1/numbers?text={written}")).await.json()["id"], id, "{written}");
    }
    get(&cluster, "/v1/numbers?text=7949").await.assert_refused(422, "short code");
    get(&cluster, "/v1/numbers?text=33639981234&region=DE").await.assert_refused(422, "ambiguous");

    post_rows(&cluster, "a,0,flag,7400123456,,,\n").await.assert_refused(422, "national number of 447400123456");
    post_rows(&cluster, "a,0,insert,266696687,7,1,70\n").await.assert_refused(422, "filler");
    let marks = "a,0,flag,07400123456,,,\na,1,flag,2079460000,,,\na,2,flag,id:7400123456,,,\n";
    assert_eq!(post_rows(&cluster, marks).await.status, 200);
    assert_eq!(flags(&cluster).await, [SYNTHETIC, 7_400_123_456, MOBILE]);
}

#[tokio::test]
async fn commands_take_the_clusters_region_and_read_back_its_exports() {
    let (german, french) = (4_915_228_817_386, 33_639_981_234);
    let cluster = start(&["--workers", "1", "--region", "DE"]).await;
    let write = |name: &str, text: &str| std::fs::write(cluster.dir().join(name), text).unwrap();
    write("bare.csv", "src,dst,time\n33639981234,4915228817386,1778746520\n");
    assert!(run(&cluster, &["import", "bare.csv"]).unwrap_err().contains("--if-ambiguous"));
    assert!(run(&cluster, &["flag", "33639981234"]).unwrap_err().contains("ambiguous"));

    write("calls.csv", "src,dst,time\n+33639981234,01522 8817386,1778746520\n");
    run(&cluster, &["import", "calls.csv"]).unwrap();
    assert_eq!(edges(&cluster).await[0][..2], [french, german]);
    run(&cluster, &["flag", "01522 8817386", "33639981234"]).unwrap();
    assert_eq!(flags(&cluster).await, [french, german]);
    for command in ["get", "explain"] {
        assert!(run(&cluster, &[command, "01522 8817386"]).unwrap().starts_with("Subscriber 4915228817386 "));
    }

    run(&cluster, &["export", "flags", "--out", "./flags.csv"]).unwrap();
    run(&cluster, &["unflag", "--file", "flags.csv"]).unwrap();
    assert!(flags(&cluster).await.is_empty());

    for (number, is_warned) in [("01522 8817386", false), ("01522 8817387", true)] {
        let output = Command::new(BINARY).args(["flag", number, "--url", &cluster.gateways()[0]]).output().unwrap();
        assert_eq!(String::from_utf8(output.stderr).unwrap().contains("no calls of these numbers"), is_warned);
    }
}

#[tokio::test]
async fn a_files_own_convention_settles_ambiguous_digits_and_growth_never_changes_them() {
    let (alabama, singapore) = (16_598_765_432, 6_598_765_432);
    let cluster = start(&["--workers", "1", "--region", "US"]).await;
    let write = |name: &str, text: &str| std::fs::write(cluster.dir().join(name), text).unwrap();
    let calls = "src,dst,time\n6598765432,2125550111,1778746520\n+6598765432,4155550112,1778746521\n";
    write("calls.csv", calls);
    for options in [["--dry-run", "--region", "US"].as_slice(), &[]] {
        let said = run(&cluster, &[&["import", "calls.csv"], options].concat()).unwrap();
        assert!(said.contains("are read as national"), "{said}");
    }
    let imported = edges(&cluster).await;
    assert_eq!(BTreeSet::from_iter(imported.iter().map(|edge| edge[0])), [singapore, alabama].into());

    write("flags.txt", "6598765432\n2125550111\n4155550112\n");
    run(&cluster, &["flag", "--file", "flags.txt"]).unwrap();
    assert_eq!(flags(&cluster).await, [12_125_550_111, 14_155_550_112, alabama]);

    write("calls.csv", &format!("{calls}447400123456,12125550111,1778746522\n"));
    let refusal = run(&cluster, &["import", "calls.csv"]).unwrap_err();
    assert!(refusal.contains("both kinds") && refusal.contains("--if-ambiguous"), "{refusal}");
    let refusal = run(&cluster, &["import", "calls.csv", "--if-ambiguous", "international"]).unwrap_err();
    assert!(refusal.contains("read with other options"), "{refusal}");
    assert_eq!(edges(&cluster).await, imported);
    let said = run(&cluster, &["import", "calls.csv", "--if-ambiguous", "national"]).unwrap();
    assert!(said.contains("Imported 1 rows"), "{said}");
}

#[tokio::test]
async fn an_id_without_calls_is_never_read_again_as_a_national_number() {
    let cluster = start(&["--workers", "1", "--region", "GB"]).await;
    apply(&cluster, "london", &[insert(442_079_460_000, MOBILE, 1, 0), Change::Flag(442_079_460_000)]).await;
    let (client, id) = (cluster.client(), format!("id:{SYNTHETIC}"));
    for command in ["get", "explain", "evidence"] {
        run(&cluster, &[command, &id]).unwrap_err();
    }
    assert!(client.mark_of(SYNTHETIC, Wanted::LATEST).await.unwrap().value.mark.is_none());
    assert!(client.contacts(SYNTHETIC, 0, 1, Wanted::LATEST).await.unwrap().value.is_none());
    assert!(client.ring_of(SYNTHETIC, 1, Wanted::LATEST).await.unwrap().value.is_none());
}

/// In `US`, the id of a number in Vanuatu that is not valid is also the national number of one in Atlanta.
const VANUATU: u64 = 6_782_345_678;
const ATLANTA: u64 = 16_782_345_678;

async fn mark_rows(cluster: &Cluster, rows: &str) {
    await_position(cluster, post_rows(cluster, rows).await.json()["position"].as_u64().unwrap()).await;
}

#[tokio::test]
async fn a_command_that_removes_never_chooses_between_two_subscribers() {
    let cluster = start(&["--workers", "1", "--region", "US"]).await;
    let (alabama, singapore) = (16_598_765_432, 6_598_765_432);
    let all = [singapore, VANUATU, alabama, ATLANTA];
    mark_rows(&cluster, &String::from_iter(all.map(|id| format!("desk{id},0,flag,id:{id},,,\n")))).await;
    for (command, id) in itertools::iproduct!(["forget", "unflag"], [VANUATU, VANUATU, singapore]) {
        let refusal = run(&cluster, &[command, &id.to_string()]).unwrap_err();
        assert!(refusal.contains(&format!("Write id:{id} or +1{id}")), "{refusal}");
    }
    assert_eq!(flags(&cluster).await, all);

    run(&cluster, &["forget", "+6782345678", "+16598765432"]).unwrap();
    run(&cluster, &["forget", "6598765432"]).unwrap();
    assert!(run(&cluster, &["forget", "6598765432"]).unwrap_err().contains("ambiguous"));
    assert_eq!(flags(&cluster).await, [ATLANTA]);
    run(&cluster, &["forget", "6782345678"]).unwrap();
    assert!(flags(&cluster).await.is_empty());
}

#[tokio::test]
async fn a_pin_and_a_clearance_keep_a_printed_id_its_own() {
    let cluster = start(&["--workers", "2", "--region", "US"]).await;
    let rows = format!("s,0,insert,+{VANUATU},+12025550111,1,70\ns,1,clear,+{VANUATU},,,\ns,2,flag,+{ATLANTA},,,\n");
    mark_rows(&cluster, &rows).await;
    let pin = post(&cluster, "/v1/pins", "application/json", "").await.json()["pin"].take();
    let named = async |route: &str| get(&cluster, &format!("/v1/subscribers/{VANUATU}/{route}")).await.json();
    let pinned = format!("mark?pin={}", pin.as_str().unwrap());
    let before = named(&pinned).await;
    assert_eq!(before["id"], VANUATU);

    mark_rows(&cluster, &format!("s,3,expire,+{VANUATU},+12025550111,,\n")).await;
    assert_eq!(named("mark").await["id"], VANUATU);
    assert!(run(&cluster, &["mark", &VANUATU.to_string()]).unwrap().starts_with("Subscriber 6782345678 is cleared"));
    let state = run(&cluster, &["query", &format!("SELECT state FROM marks WHERE id = {VANUATU}")]).unwrap();
    assert!(state.contains("cleared"), "{state}");

    mark_rows(&cluster, &format!("s,4,unflag,{VANUATU},,,\n")).await;
    assert_eq!(named("mark").await["id"], ATLANTA);
    assert_eq!(named(&pinned).await, before);
}

#[tokio::test]
async fn an_export_never_comes_back_as_other_subscribers() {
    let options = ["--workers", "1", "--region", "US"];
    let first = start(&options).await;
    let rows = format!("s,0,insert,+12125550111,+{VANUATU},1,70\ns,1,insert,+14155550112,+{VANUATU},1,71\n");
    mark_rows(&first, &format!("{rows}s,2,flag,+{VANUATU},,,\n")).await;
    let second = start(&options).await;
    for (table, name, command) in [
        ("flags", "flags.csv", &["flag", "--file"][..]),
        ("edges", "edges.csv", &["import", "--dry-run", "--region=US"]),
        ("edges", "edges.csv", &["import", "--if-ambiguous=international"]),
        ("edges", "edges.parquet", &["import"]),
    ] {
        let path = second.dir().join(name).to_str().unwrap().to_owned();
        run(&first, &["export", table, "--out", &path]).unwrap();
        let refusal = run(&second, &[command, &[name]].concat()).unwrap_err();
        assert!(refusal.contains("looks like an export") && refusal.contains("--region none"), "{refusal}");
    }
    run(&second, &["import", "edges.parquet", "--region", "none", "--wait"]).unwrap();
    run(&second, &["flag", "--file", "flags.csv"]).unwrap();
    assert_eq!((edges(&second).await, flags(&second).await), (edges(&first).await, vec![VANUATU]));
}
