# The finer rules of Kafka's nodes and of feeds

## If you have none

`tidewater kafka node` runs one node in the foreground, with the settings that `up` uses. On each machine:

    tidewater kafka node --controllers 1@ash:9093,2@birch:9093,3@cedar:9093 --dir /var/lib/kafka \
        --id 1 --host ash --port 9093 --new --insecure

An id in `--controllers` makes a controller, and any other a broker. The nodes may start in any order, and the cluster is founded once every controller is there.
`--new` formats the disk if it is empty. Leave it out of later starts, so that a disk which is not mounted is noticed. Machines without Maven take `--jars`, a copy of the folder that
`tidewater kafka jars` prints.

If Kafka's process ends, as a broker's does when its controllers are slow to answer, the command says why and starts it again, after a pause that grows from half a second to ten.
It ends only when it is asked to, when the disk is refused, or when a setting can never work, and then gives the reason. Coordinators, gateways and workers may be started before
Kafka. They wait for as long as it takes, and say what they wait for.

Controllers whose disks take a fifth of a second to sync elect no leader within the usual limits. If yours can be that slow, give every node
`controller.quorum.election.timeout.ms=2000` and `controller.quorum.request.timeout.ms=2000`. A split vote then takes longer to settle. No setting is known to help at 0.7 s.

Java runs with only its quick compiler, with threads for four cores, and without verifying the jars' classes, so that nodes start on a crowded machine. It compiles early and asks for huge pages, and Kafka
has fewer threads than by default. The benchmarks were measured without those options.
On a broker that has a machine to itself, `_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` in the environment brings the optimising compiler back.

To restart a broker on purpose, send `tidewater kafka node` SIGTERM. The broker hands over what it leads before it ends, so writes need not wait
until it is missed. Restart one at a time, and wait until it is back in sync. With `up`, send the signal to the broker's own process, which `DIR/cluster.json` names.

Listeners have no encryption or login until you change Kafka's settings, so a node refuses to listen beyond loopback without
`--insecure`. It needs none once each such listener is `SASL_SSL`, or `SSL` with `ssl.client.auth=required`.
Put those in a file that only the node's user can read, one `KEY=VALUE` on each line and without Java's escapes, and give it as `--settings FILE`. `--set KEY=VALUE` overrides
one more, but every account can see it in the list of processes.

The command speaks to the controllers with the node's own settings, through Kafka's own classes, so any key store and login that works for Kafka works for it. If the controllers' or the brokers'
listener has TLS or a login, that takes a second, small Java process, and a Java that has the module `jdk.compiler`, as every JDK does. Its errors are in `relay.log`. If you set an
authorizer, make the nodes' own principal a super user: it reads the controllers' log, alters the cluster's settings, moves replicas, and speaks for absent brokers in elections.

## Losing a disk

Kafka trusts a node to have what it had. So `up` and `kafka node` let no node lead or vote after a start until it has caught up, or has been compared with the others. Any one disk may then
return old, empty or damaged, in any order, and nothing needs to be done. A node that waits says every ten seconds what it waits for.

| What happened | What follows |
|---|---|
| A broker returns while the others work | It starts once the controllers have missed its last process, and counts once it has caught up |
| A partition has no leader, as after a full stop | Its brokers read their logs, check every checksum, and post the outlines with the controllers. One that has every record that may have been acknowledged is elected |
| A broker does not return from a full stop | The other three go on without it: at once if their logs agree, and otherwise after 30 s |
| The last leader hangs while it loads its logs | Another is elected. If the hung process undoes ten attempts and half a minute has passed, it is unregistered first |
| A running broker is unregistered, by a late order or by hand | It starts again, unless it has been replaced and holds nothing |
| A controller returns while the others work | It starts once both of them have everything |
| The controllers have no leader | They tell each other on their own ports how far their logs reach, and the two that reach furthest start first |
| A controller does not return from a full stop | The other two go on after 30 s, if the brokers confirm that they lack no decision. Otherwise they wait for it |
| A controller returns empty, with `--new` | It gets a new identity, catches up, and then takes the vote of its old one |
| A record goes bad on a running node's disk, or a segment is deleted | The node finds it, restarts, and fetches that log anew, provided that the others are in sync |
| A broker returns with a file of a log missing or cut short, or loses one while Kafka starts | It fetches that log anew. While the log has no leader, it stays down and counts as lost. If only the leader is in sync, the remains are kept in `discarded-NAME` in its folder, for you to delete |
| Kafka fails three times in a row | If the others have everything, the node moves its data to `damaged` in its folder, and starts afresh. Delete that when you no longer want it |

A running node rereads its logs at up to 32 MiB a second: every few seconds the last segment of each, and one older one. Readers of a bad record wait until it is found. In the last segment that takes
seconds, and in a long log up to about two minutes for each gigabyte. After a full stop each broker reads all of its logs before anything is written, so [trim](storage.md#trimming) them.

A broker serves nothing until the command has seen that Kafka loaded all of its logs, and registered before any other start under that id. Kafka waits for that on its standard output, so a wrapper around `java` must not redirect it.

No election is forced, since such an order names no broker and could arrive late. Kafka's own log shows instead that an absent broker returns for a moment, and leaves the partition to the fit one.
That is the fit one's doing, and Kafka refuses it if anything has changed since it looked. The outlines are among the cluster's settings, under `tidewater.`.

### Replacing a machine

A machine that keeps its address may keep its id: give it an empty disk and `--new`. Otherwise start the replacement, and wait for it to say that it has taken over:

    tidewater kafka node ... --id 16 --new --replaces 12     # a broker: an id that has never been used
    tidewater kafka node ... --id 2 --new --replaces 2       # a controller may keep its id

Never run two machines under one id. Each can keep the other from starting until you stop one.

If a broker's replacement is lost too, name that one to the next. It then takes over from both. If you name a running broker by mistake, and stop the replacement before its Kafka has started, nothing comes of it.

### When several disks are lost

With two brokers gone, the rest wait, since those may only be late. Replace both, and they go on if a survivor can be shown to have everything. If none can, the brokers say that they "may not have
every record". Put back what was lost if you can. If not, restart the broker that has the most with `--lead-anyway`, once. Whatever it lacks is erased from the others.

Likewise `--lead-anyway` starts a controller that waits for an absent one, at the price of any decision that only that one had. Two controllers with empty disks cannot be replaced.

### If Tidewater does not run your Kafka

**Never bring a broker back under its old id with an empty disk, or with one restored from a copy.** Kafka may elect it,
and the other replicas then erase their records to match. Tidewater then halts, until [`tidewater rebuild`](../../docs/operating/lost-logs.md#rebuilding-the-logs) has made new logs from the coordinators' copies.

With Kafka's own tools, for a **broker**:

1. Start the replacement under a new `node.id`.
2. `kafka-cluster.sh unregister --id OLD`
3. `kafka-reassign-partitions.sh --execute`, with the new id in the old one's place in every partition. The new replica
   counts only once it has caught up.

For a **controller**:

1. Format it with `--no-initial-controllers`, never with the original voters, and start it.
2. Wait until `kafka-metadata-quorum.sh --bootstrap-controller ... describe --replication` shows it as an observer with no lag.
3. `remove-controller` with the old directory id, then `add-controller`.

After all brokers crash, Kafka trusts only the last leader. If that one's disk is lost too, writes and supersteps wait.
Every acknowledged record is still on at least two survivors, but a forced election takes *any* live replica, so:

1. Stop all brokers, and keep a copy of the partition's folder from each.
2. Run `kafka-dump-log.sh --files` on each survivor's segments, and note the last offset of each `partitionLeaderEpoch`.
   Two logs that have the same epoch at the same offset are the same up to there.
3. Choose a survivor that has every record that any two of them share. Usually the logs agree and it is the longest. If
   two disks are lost, it must have every record that any survivor has.
4. Start only that broker. When it is the only live one, run
   `kafka-leader-election.sh --election-type unclean --topic TOPIC --partition 0`.
5. Repeat for the other topic, start the rest, and replace the lost broker as above.

### When `up` refuses

`up` also stamps each disk every second, and gives one that is empty, old or unreadable to a new member at once. It stops rather than guess if two controllers or three brokers have lost their
disks together, or if `DIR/kafka/ledger.json` is missing. It deletes nothing then. Put back what was lost and start
it again. Copy `DIR` only while the cluster is stopped, and restore all of it or none.

## The object store

    --store s3://BUCKET/PREFIX[?endpoints=URL,URL...]

The bucket must exist. Without `?endpoints=` the server comes from `AWS_ENDPOINT_URL`, or else is AWS. An `http://` server is refused if `AWS_ALLOW_HTTP` is `false`.
Give `AWS_REGION`, and either a role (of the instance, the container or a web identity) or `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`. An `AWS_SESSION_TOKEN` is never renewed, and `AWS_PROFILE`, the credentials file and `AWS_CA_BUNDLE` are not read.

Tidewater puts, gets, looks up (`HEAD`), lists and deletes whole objects, and needs no conditional writes. No lifecycle rule may expire them.
Use a bucket that has never been versioned, or add rules that remove old versions and expired delete markers, since those slow its listings.
While the active coordinator cannot list or delete, the store and the update log grow. It then logs why, and its `tidewater_coordinator_collection_failing` is 1.

Every node must reach the same store, and [one that does not is left out](storage.md#a-node-with-the-wrong-store).

Name several endpoints if you can. A read that is slow to begin is repeated at the others, and while one of SeaweedFS's volume
servers is dead, that [saves a recovery half a minute](../recovery.md#the-34-seconds).

Endpoints are tried in turn, and one that is silent for 5 s is passed over. A download may be as slow as it likes, and goes on from where it was if it breaks off.
An upload goes on while its endpoint answers other requests, up to a limit that begins at 20 s and 2 s for each MB, and doubles whenever it is reached.
An object counts as missing only if every endpoint says so, so take an endpoint that is gone for good out of the settings.

A lost checkpoint costs only a longer replay, until the log is [trimmed](storage.md#trimming). From then on the store has the only copy of
acknowledged updates, and must keep three, synced. SeaweedFS, which the tests run, needs `-master.defaultReplication=002`
and, in `weed shell`, `fs.configure -locationPrefix=/buckets/BUCKET/ -fsync -apply`. That covers the objects' contents. Their
names are in the filer's database, which needs the same care.

## Calls in

    tidewater feed calls --kafka kafka://ash:9092,birch:9092 --topic calls --src caller.number --dst callee --time began

    {"caller": {"number": "+447700900123"}, "callee": 447700900456, "began": "2026-03-01T09:30:00Z"}

The topic must exist. Each record, like the one above, is one insert. For records that are lines of CSV, name the columns: `--csv caller,callee,cell,began`.
The topic may be compressed in any of Kafka's ways. JSON may have a schema registry's frame, but Avro and Protobuf are not read.

The options for fields, numbers and times are [those of files](../../docs/reference/files.md), except that a record without a `time` has Kafka's timestamp.
A topic that a feed makes has Kafka's default number of replicas, or one on each broker if there are too few.

**Each call applies exactly once.** It has one id, which is the source `kafka:TOPIC:PARTITION` and its offset, so reading it again
changes nothing. Records of an aborted transaction are not read.

**The cluster says where to resume,** so after a restore a feed reads again what the backup lacks, whether or not it is restarted. Keep the
topic's records and its dead letters for longer than any outage, and than the age of any backup that you might restore.
The consumer group only lets several feeds share the partitions, and moving its offsets has no effect. A new feed begins at the oldest record; to skip history, run
`tidewater sources close kafka:TOPIC:PARTITION:read --below OFFSET` with the feed's token before it starts. After a kill, the next feed waits about ten seconds for the partitions.

A feed claims its sources when it starts: `kafka:TOPIC`, and for each partition `kafka:TOPIC:PARTITION`, and the same with `:read`, `:last`, `:void` and `:lost`. It claims those of a partition
that is added later before it reads that. No analyst can take them first. If another writer has used a partition's ids before any feed claimed it, the feed stops. A handover does not change that, nor does skipping history below those ids.
If the sources are another token's, it stops and lists that token's used ids. Hand them over only if it was this topic's feed, since the new feed goes on from what they say.
From then on a gateway gives 403 to any other writer that would use or close them, even one with the feed's token, or in a cluster without tokens. The exception is `tidewater sources close` of a `:read` mark.
The first partition's `:read` and `:lost` marks are refused to other writers even before a feed has started.
Another writer's record that is on its way as a topic's first feed starts is either logged before the feed's first mark, and the feed then finds its ids and stops, or has no effect and is not acknowledged.
For that, each write of another writer under a name that begins with `kafka:` waits until the leader has read it, and gets 503 during a recovery.
No token can make those two marks while another token owns any source of that topic, so no feed starts until that has been handed over.
A `--source` may not end like a partition or its mark, as `calls:2` does, since that would name a source of the topic `calls`.
A feed is known by the header `Tidewater-Feed`, which prevents mistakes. Whoever has its token can send that too, so give a feed a token of its own if you do not trust the other writers.
To keep other writers away beforehand, have an admin run `tidewater sources hand-over` for each source, which works before it exists. Only the `:read` and `:void` marks get 422 until then, since they tell a feed that a partition's ids have been checked. The same command moves all the sources to a feed's new token.

### Dead letters

A record that is not a call goes to `TOPIC-dead-letters` unchanged, at least once. Its headers `tidewater-topic`, `tidewater-partition`, `tidewater-offset` and
`tidewater-error` say where it came from and what is wrong. The feed's log counts them and gives reasons, but never their contents.

**No record ends a feed.** One that the topic of letters will not take gets a *pointer*: a letter with only those headers. So does a batch of records that cannot be unpacked, because it is damaged
or passes `receive.message.max.bytes` (100 MB, unless the file of properties says otherwise). A pointer's `tidewater-points-to` is the last offset that it stands for. Its ids stay open like any letter's, and
trying it again reads the records from their own topic, for as long as that keeps them.

The library unpacks all that one fetch brings, so a feed fetches only 16 kB at a time from each broker, or one batch if that is larger. With the most compressible records that is about 500 MB unpacked.
If the brokers are far away and you trust the producers, raise `fetch.max.bytes` in the file of properties.

**To pick up what a wrong mapping turned away, restart the feed with the right one.** A feed tries all its dead letters again by itself, under their records' own ids
and times. So no order of mappings, crashes and restores counts a call twice, and whoever can write to the dead letters can add calls: guard that topic like the other.

If some records need another mapping than the rest, apply those with a command of their own, as often as you like, and again after a restore:

    tidewater feed calls --kafka kafka://ash:9092 --topic calls-dead-letters --recover --src origin

It exits once it has tried every letter, with an error if any could not be read or may have been given up.

A dead letter's id stays open, which is what lets it be applied later. Each stretch of them is one of its source's [gaps](writes.md#sources), of which there may
be 100,000. **If your topic steadily holds records that are not calls, give `--give-up-after 50000`.** A partition's letters are then given up whenever they
leave more gaps than that. They stay in their topic, but can no longer be applied. A feed gives up no letter before it has tried its own mapping on it. Transactions leave gaps too, which the feed closes every five seconds.

### When a feed stops

A feed never drops a call in order to go on. It exits with status 78, which tells a supervisor not to restart it, and says what to do:

| What has happened | What to do |
|---|---|
| The topic was made anew, or one of the same name is fed from another Kafka. Its offsets would be taken for repeats | Give it a new `--source` |
| Kafka has deleted records that the cluster lacks | Accept the loss with the `tidewater sources close` command that the feed prints |
| The topic is compacted, and an offset has no record, so a call may have been removed before it was read | Set the topic's `cleanup.policy` to `delete`. The feed then tells whether any was |
| Kafka has removed a record from the midst of others, as compaction does, and the feed had not read past it | Accept the loss with the `--accept-holes-below` that the feed prints. It covers only the offsets that the topic has by then |
| A partition has lost its end, and is using its offsets again | Give it a new `--source`, and close that source's `:PARTITION:read` below the first new record |
| Something other than a feed has used a partition's ids | Give it a new `--source`, or accept the loss with the command that the feed prints |
| Another token has used its sources | Have them handed over if that was its earlier token, and otherwise give it a new `--source` |
| Dead letters have used up the budget of gaps | Mend the mapping, or give `--give-up-after` |
| The topic of dead letters refuses even a pointer | Mend that topic, for instance its `max.message.bytes` |

A feed knows a topic by the id that Kafka gives it, which needs Kafka 2.8, and before it writes a batch it asks the brokers that served it for that id again. If one does not answer in three seconds, the batch is fetched again. It knows a partition that has lost its end and grown again by the last record that it read, which it notes before it writes each batch, and by the offsets without a record that followed it.
If that record is gone while older ones are kept, the feed stops. A leader that has been cut off and replaced also ends too soon, so a feed first asks every broker who leads, and waits for the true leader.

Before a feed closes an offset that has no record, it reads that stretch again to see that a transaction's marker or an aborted record is there. So it finds what compaction has removed even after the policy was set back, and it fetches
a topic that is written in transactions up to twice. If Kafka deletes the stretch in the seconds between, the feed stops as for any deleted records. Let the feed read the topic's settings (`DescribeConfigs`). Until it may, it waits at the first offset that has no record, such as a transaction's marker, and says so in its log.
