//! The log on a Kafka whose members die, freeze and lose their disks.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rdkafka::admin::{AdminOptions, ResourceSpecifier};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rustix::process::Signal;
use tidewater_host::{Entry, LogReader};
use tidewater_kafka::{Error, Jars, LocalKafka, Member, Role};
use tidewater_storage::KafkaSpec;
use tokio::task::JoinSet;

use crate::any_log::{assert_holds, insist};
use crate::kafka_log::{admin, require_copies};
use crate::servers::{Site, signal, until, until_whole, updates};

/// Writers that never stop, and a reader that was there from the start.
struct Traffic {
    writers: JoinSet<()>,
    acknowledged: Arc<Mutex<Vec<Entry>>>,
    follower: Box<dyn LogReader>,
    followed: Vec<Entry>,
}

impl Traffic {
    fn start(spec: &KafkaSpec) -> Self {
        let (mut writers, acknowledged) = (JoinSet::new(), Arc::new(Mutex::new(Vec::new())));
        for writer in 0..3 {
            let (log, acknowledged) = (updates(spec), acknowledged.clone());
            writers.spawn(async move {
                for number in 0.. {
                    let payload = Bytes::from(format!("{writer}/{number} ").repeat(50));
                    let position = insist(&*log, payload.clone()).await;
                    acknowledged.lock().push(Entry { position, payload });
                }
            });
        }
        Self { writers, acknowledged, follower: updates(spec).read_after(0), followed: Vec::new() }
    }

    /// Waits until more has been acknowledged, and the reader has seen it.
    async fn flows(&mut self, when: &str) {
        let (goal, started) = (self.acknowledged.lock().len() + 30, Instant::now());
        until(&format!("writes go on {when}"), async || self.acknowledged.lock().len() >= goal).await;
        let position = self.acknowledged.lock()[goal - 1].position;
        while (self.followed.len() as u64) < position {
            self.followed.push(self.follower.next().await.unwrap());
        }
        println!("and {:.1?} until they are read", started.elapsed());
    }

    /// Nothing that was acknowledged, or that the reader saw, may have changed.
    async fn assert_nothing_lost(mut self, spec: &KafkaSpec) {
        assert!(self.writers.try_join_next().is_none(), "a writer gave up");
        self.writers.shutdown().await;
        let acknowledged = self.acknowledged.lock().clone();
        assert_holds(&*updates(spec), &[acknowledged, self.followed].concat()).await;
    }
}

/// The brokers that hold the updates, the leader first, and how many of them are in sync.
async fn replicas(kafka: &LocalKafka, spec: &KafkaSpec) -> (Vec<Member>, usize) {
    let mut found = None;
    until("the updates have a leader", async || {
        let client: BaseConsumer = spec.client_config().create().unwrap();
        found = client.fetch_metadata(Some("tidewater-updates"), Duration::from_secs(2)).ok().and_then(|metadata| {
            let partition = metadata.topics().first()?.partitions().first()?;
            let followers = partition.replicas().iter().copied().filter(|&id| id != partition.leader());
            let member = |id| kafka.members().into_iter().find(|member| member.id == id);
            let members = [partition.leader()].into_iter().chain(followers).map(member).collect::<Option<_>>()?;
            Some((members, partition.isr().len()))
        });
        found.is_some()
    })
    .await;
    found.unwrap()
}

async fn leader(kafka: &LocalKafka, spec: &KafkaSpec) -> Member {
    replicas(kafka, spec).await.0.remove(0)
}

fn controllers(kafka: &LocalKafka) -> Vec<Member> {
    kafka.members().into_iter().filter(|member| member.role == Role::Controller).collect()
}

fn wipe(member: &Member) {
    signal(member.pid, Signal::STOP);
    // The supervisor may be quick enough to have begun a replacement in there.
    _ = fs::remove_dir_all(member.dir.join("member-0"));
}

/// The member that follows `old`, once it counts.
async fn successor(kafka: &LocalKafka, old: &Member) -> Member {
    let find = || kafka.members().into_iter().find(|new| new.name == old.name && new.pid != old.pid);
    until(&format!("{} runs again", old.name), async || find().is_some() && !kafka.is_whole()).await;
    until_whole(kafka).await;
    find().unwrap()
}

/// Files may come and go meanwhile, as with any copy of a running disk.
fn copy(from: &Path, to: &Path) {
    Command::new("cp").arg("-R").args([from, to]).output().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn rides_out_the_loss_of_one_broker_after_another() {
    let site = Site::new().await;
    let (kafka, spec) = site.kafka().await;
    let mut traffic = Traffic::start(&spec);
    traffic.flows("at first").await;

    let killed = leader(&kafka, &spec).await;
    signal(killed.pid, Signal::KILL);
    traffic.flows("with the leader killed").await;
    until_whole(&kafka).await;
    assert!(kafka.members().iter().any(|member| member.id == killed.id), "a good disk is used again");

    let frozen = leader(&kafka, &spec).await;
    signal(frozen.pid, Signal::STOP);
    traffic.flows("with the leader frozen").await;
    signal(frozen.pid, Signal::CONT);
    traffic.flows("with the old leader thawed").await;
    until_whole(&kafka).await;

    let wiped = leader(&kafka, &spec).await;
    wipe(&wiped);
    traffic.flows("with the leader wiped").await;
    until("it is replaced", async || kafka.members().iter().all(|member| member.id != wiped.id)).await;
    until_whole(&kafka).await;
    assert_eq!(replicas(&kafka, &spec).await.1, 4);
    traffic.assert_nothing_lost(&spec).await;

    // A trim waits for a frozen follower until that is missed. On a slow machine it may still fail, but not in haste.
    let (log, leading) = (updates(&spec), leader(&kafka, &spec).await);
    until("the log is open", async || log.end_hint().await.is_ok()).await;
    let follower = replicas(&kafka, &spec).await.0.into_iter().find(|it| it.id != leading.id).unwrap();
    signal(follower.pid, Signal::STOP);
    let (began, outcome) = (Instant::now(), log.trim_before(2).await);
    let has_timed_out = outcome.is_err_and(|error| error.to_string().contains("Offset fetch error: OperationTimedOut"));
    assert!(!has_timed_out || began.elapsed() > Duration::from_secs(10), "it gave up after {:?}", began.elapsed());
    signal(follower.pid, Signal::CONT);
}

/// Replacing a second controller needs a majority, so it works only if the first replacement really has a vote.
#[tokio::test(flavor = "multi_thread")]
async fn replaces_controllers_and_old_disks() {
    let site = Site::new().await;
    let (kafka, spec) = site.kafka().await;
    let mut traffic = Traffic::start(&spec);
    traffic.flows("at first").await;
    let (restored, backup) = (leader(&kafka, &spec).await, site.folder.path().join("backup"));
    copy(&restored.dir, &backup);

    for wiped in &controllers(&kafka)[..2] {
        wipe(wiped);
        successor(&kafka, wiped).await;
        traffic.flows("with a new controller").await;
    }

    let unreadable = controllers(&kafka).remove(2);
    drop(kafka);
    fs::remove_dir_all(&restored.dir).unwrap();
    fs::rename(backup, &restored.dir).unwrap();
    // A link to itself gives an error, as a failed disk does.
    let stamp = unreadable.dir.join("member-0/stamp");
    fs::remove_file(&stamp).and_then(|()| std::os::unix::fs::symlink("stamp", &stamp)).unwrap();
    let (kafka, spec) = site.kafka().await;
    assert!(kafka.members().iter().all(|member| member.id != restored.id), "an old disk came back as itself");
    traffic.flows("after a crash").await;
    traffic.assert_nothing_lost(&spec).await;

    let lost = controllers(&kafka);
    drop(kafka);
    lost[1..].iter().for_each(|member| fs::remove_dir_all(&member.dir).unwrap());
    let restarted = LocalKafka::start(site.folder.path(), site.first_port, Jars::fetch().unwrap());
    assert!(matches!(restarted, Err(Error::Unsafe(_))));
}

/// The worst single loss: Kafka has no leader that it trusts, and the replica that it would pick if forced is behind.
#[tokio::test(flavor = "multi_thread")]
async fn survives_a_crash_that_wipes_the_last_leader() {
    let site = Site::new().await;
    let (kafka, spec) = site.kafka().await;
    let mut traffic = Traffic::start(&spec);
    traffic.flows("at first").await;

    let (members, _) = replicas(&kafka, &spec).await;
    signal(members[1].pid, Signal::STOP);
    traffic.flows("without the next in line").await;
    members[2..].iter().for_each(|member| signal(member.pid, Signal::STOP));
    until("only the leader is in sync", async || replicas(&kafka, &spec).await.1 == 1).await;
    drop(kafka);
    fs::remove_dir_all(&members[0].dir).unwrap();

    let (_kafka, spec) = site.kafka().await;
    traffic.flows("under a new leader").await;
    traffic.assert_nothing_lost(&spec).await;
}

/// Two records share a batch that the leader has and cannot confirm, and the older one runs out of time. If the younger
/// were then sent as new, it would be in the log before the position that its writer is told.
#[tokio::test(flavor = "multi_thread")]
async fn a_record_is_not_sent_anew_when_its_neighbour_fails() {
    let site = Site::new().await;
    let (kafka, mut spec) = site.kafka().await;
    let (plain, (members, _)) = (updates(&spec), replicas(&kafka, &spec).await);
    spec.properties.insert("linger.ms".into(), "4000".into());
    let lingering = updates(&spec);
    insist(&*lingering, "first".into()).await;

    // Without controllers, the leader cannot drop the followers that it waits for.
    let (followers, controllers) = (&members[1..], controllers(&kafka));
    controllers.iter().chain(followers).for_each(|member| signal(member.pid, Signal::STOP));
    let older = async {
        assert!(lingering.append("older".into()).await.is_err());
        followers.iter().for_each(|member| signal(member.pid, Signal::CONT));
    };
    let younger = async {
        tokio::time::sleep(Duration::from_millis(3500)).await;
        lingering.append("younger".into()).await
    };
    let ((), told) = tokio::join!(older, younger);
    controllers.iter().for_each(|member| signal(member.pid, Signal::CONT));

    let (mut reader, mut found) = (plain.read_after(0), Vec::new());
    for _ in 0..insist(&*plain, "last".into()).await {
        found.extend(Some(reader.next().await.unwrap()).filter(|entry| entry.payload == "younger"));
    }
    println!("the writer was told {told:?}");
    assert!(found.len() <= 1, "{found:?}");
    assert!(told.ok().is_none_or(|position| found[0].position == position), "{found:?}");
}

/// No look before an append can vouch for it, however recent.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_acknowledged_from_the_moment_that_the_leader_would_make_too_few_copies() {
    let site = Site::new().await;
    let (kafka, spec) = site.kafka().await;
    let (log, (members, _)) = (updates(&spec), replicas(&kafka, &spec).await);
    let (asker, at_leader) = (admin(&spec), AdminOptions::new().broker_id(members[0].id));
    let is_lowered = async || {
        let answer = asker.describe_configs([&ResourceSpecifier::Topic("tidewater-updates")], &at_leader).await;
        answer.unwrap().remove(0).unwrap().get("min.insync.replicas").unwrap().value.as_deref() == Some("1")
    };
    for _ in 0..3 {
        insist(&*log, "sound".into()).await;
        require_copies(&spec, "1").await;
        until("the leader has the setting", is_lowered).await;
        log.append("weak".into()).await.unwrap_err();
        require_copies(&spec, "3").await;
    }

    insist(&*log, "sound".into()).await;
    members[1..3].iter().for_each(|member| signal(member.pid, Signal::STOP));
    until("two replicas are in sync", async || replicas(&kafka, &spec).await.1 == 2).await;
    require_copies(&spec, "1").await;
    let is_refused = async || {
        let refusal = log.append("with two copies".into()).await.unwrap_err();
        refusal.to_string().contains("min.insync.replicas=1")
    };
    until("the reason is given", is_refused).await;
    members[1..3].iter().for_each(|member| signal(member.pid, Signal::CONT));
    require_copies(&spec, "3").await;
    insist(&*log, "sound again".into()).await;
}

/// Kafka's own tool would refuse to name a broker that is frozen.
const ADD_REPLICA: &str = r#"
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

class AddReplica {
    public static void main(String[] arguments) throws Exception {
        var replicas = new NewPartitionReassignment(Arrays.stream(arguments).skip(1).map(Integer::valueOf).toList());
        try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]))) {
            admin.alterPartitionReassignments(Map.of(new TopicPartition("tidewater-updates", 0), Optional.of(replicas))).all().get();
        }
    }
}"#;

#[tokio::test(flavor = "multi_thread")]
async fn replaces_a_broker_that_a_partition_was_being_moved_to() {
    let site = Site::new().await;
    let (kafka, spec) = site.kafka().await;
    let mut traffic = Traffic::start(&spec);
    traffic.flows("at first").await;

    let (holders, _) = replicas(&kafka, &spec).await;
    let is_spare = |member: &Member| member.role == Role::Broker && holders.iter().all(|it| it.id != member.id);
    let spare = kafka.members().into_iter().find(is_spare).unwrap();
    signal(spare.pid, Signal::STOP);
    until("the spare is missed", async || !kafka.is_whole()).await;
    let source = site.folder.path().join("AddReplica.java");
    fs::write(&source, ADD_REPLICA).unwrap();
    let ids = holders.iter().chain([&spare]).map(|member| member.id.to_string());
    // The frozen one would take Java's connection and never answer.
    let members = kafka.members().into_iter().filter(|member| member.role == Role::Broker);
    let addresses = members.zip(kafka.brokers().split(',')).filter(|(member, _)| member.id != spare.id);
    let addresses = Vec::from_iter(addresses.map(|(_, address)| address)).join(",");
    let output = Jars::fetch().unwrap().java().arg(source).arg(addresses).args(ids).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    wipe(&spare);
    until("it is replaced", async || kafka.members().iter().all(|member| member.id != spare.id)).await;
    until_whole(&kafka).await;
    traffic.flows("without it").await;
    traffic.assert_nothing_lost(&spec).await;
}
