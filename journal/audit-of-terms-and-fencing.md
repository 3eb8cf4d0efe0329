# The audit of terms and fencing

Terms, fencing, five copies in zones, shared memory and the flat layout each changed what a fault does. So a model that had written none of them repeated part of [the audit](../docs/audit.md),
with [the mended check](audit-of-the-witnesses.md) and development builds. The machine had 32 cores and a load of 10 to 350. The scenes of earlier bugs were not run.

## The runs

No run broke a promise, no node ended by itself, and no run was repeated.

| Commit | Seed | Replicas | Faults | Requests | Answers compared, at cutoffs | Longest recovery |
|---|---|---|---|---|---|---|
| `ab0b725` | 4107 | 2 | 36 at random | 24,585 | 29,943 at 2,543 | 2.5 s |
| `ab0b725` | 4106 | 1 | 7 retirements, 10 workers killed or frozen around them, 2 lost zones, and a crash of everything with the leading broker on an old disk | 26,441 | 28,945 at 2,499 | 9.6 s |
| `ab0b725` | 4102 | 1 | 49 at random | 29,657 | 27,043 at 2,205 | 9.3 s |
| `787400a` | 4113 | 2 | In 20 s: 4 retirements, 2 harms to a witness's disk, and all controllers killed | 6,236 | 7,640 at 651 | 1.0 s |
| `787400a` | 4105 | 2 | In 50 s: 3 retirements, 6 workers killed or frozen around them, and a lost zone | 10,483 | 13,846 at 1,260 | 0.9 s |

The check gives each node a network namespace and no zone, so it reaches neither shared memory nor five copies. Seeds 4106 and 4105 therefore ran on a copy with the same judge, one namespace for all workers, and Kafka in three zones.
Only Kafka's nodes were lost with a zone. In 4106 the workers were seen to have mapped shared memory, and both logs moved to five brokers. That copy has had no second reader.

## Fields, queries and resizing together

On `ab0b725`, with one replica and with two, 25,000 calls with fields were imported and more were streamed, while one worker was added and another retired. After each step `calls`, `links`, five of the programs' columns
and a rule's matches equalled a separate computation from the input. The rule's alerts had no gap or repeat, no query failed, no epoch began, and `verify` passed. Queries were exact after a worker was killed, too.

## Elections among five replicas

The new condition only removes candidates, so it cannot elect a replica that the old rule refused. A port of the rule, tried on 70,800 states of five logs, found two limits. Both need Kafka to call no replica eligible.

- One old disk and one broker that is absent for 30 s can lose an acknowledged record, as in `111 ? 12 111 111`. Four replicas have the same limit.
- Two pairs of logs that differ can leave no leader after one fault, as in `? 12 12 111 111`. Four replicas had no such state.

## Tests that became weaker

Every test that changed between `81269ed` and `787400a` was read, and those not listed are as strict as before.

| Test | How |
|---|---|
| The simulator's `undisturbed`, `recovery` and `aftershock` | They counted only epochs. Workers now join and leave by terms, so a needless resize passed. `83637a5` mends the first two |
| `the_built_in_model_finds_the_rest_of_flagged_rings` | One network had to have a recall over 0.85. Now the mean of eight must, and none has a floor |
| `hubs_are_learned_from` | Fraud rings each stranger three times, where twice had to be enough |
| `a_second_pass_that_flagged_offices_mislead_is_dropped_and_clearances_alone_help` | It clears chosen staff, and no longer those whom the review offers |
