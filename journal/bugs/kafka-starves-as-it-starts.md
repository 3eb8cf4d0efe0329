# On a crowded machine, Kafka took minutes to start, and then few writes

## How it showed

The fault tests run sixteen clusters at once on 32 cores. On a virtual machine whose host withheld about half of its CPU time, those took about 170 s to come up, and three tests gave up soon after 180 s.
Once that was mended, `brokers_and_a_controller_come_back_with_empty_or_old_disks` still gave up waiting for 1,500 batches, which needs eight a second. It got three or four.

## Cause

Starting a cluster takes sixteen runs of Java. About half of that work was compiling and loading classes, and each Java sized its pools of threads for all 32 cores.

The writes were slow for two more reasons. It was no regression: on one core, 7669cd4 took fewer batches than the build that failed.

- **Idle questions.** Kafka's own log of requests showed about 300 a second in a cluster with no load: 90 to list groups, 60 for metadata, and 36 from the brokers' keepers, each on a new connection.
  They come by the clock, so on a starved machine they are served first, and the writes get what is left.
- **Cold code.** Java interprets a method until its 200th call. A starved broker gets few requests, so it stayed slow for minutes.

## Fix

- Every Java runs with only its quick compiler, with threads for four cores, and without verifying classes. Kafka's nodes compile a method at its 40th call, and ask for huge pages.
- A producer asks around who leads only while that is in doubt: when a record is held up, or the log's end stands still. A log that grows shows that its leader is the true one.
- A keeper with nothing to do lets the controllers hold its fetch until there is news, and the supervisor looks at a whole cluster once a second.
- Kafka has fewer threads, its controllers write an empty record every two seconds rather than twice a second, and an idle follower fetches half as often.

Clusters under the checker's load, side by side on one core each, took these many records in their first 100 s. Each figure is one run.

| | First comparison | Second |
|---|--:|--:|
| Before, with only the options for starting | 792 | |
| With fewer questions and threads | 1,315 | 1,383 |
| And early compiling | 1,683 | |
| And huge pages instead | 1,645 | |
| And both | | 2,157 |

An archive of Java's classes saved a further quarter of a start's CPU, and nothing afterwards, so it was left out. Another garbage collector, and doing without JMX, changed nothing.

## Test

The fault tests, unchanged, of which the one above fails without this on a machine that is short of CPU. `a_producer_asks_around_only_while_its_leader_is_in_doubt` has the producer's rule, and the tests in
`partitions::stale_leader` show that a deposed leader is still found out.

## Cost

A broker has no optimising compiler. The jars are trusted to hold sound classes. Eight nodes took about a tenth more memory with huge pages. A reader finds a new leader up to half a second later, a keeper
notices the end of a quiet broker up to 1.5 s later, and a controller that restarts waits up to two seconds longer for its turn. Kafka still needs CPU: with much less than a core for a cluster, that test would give up again.
At `8e559141`, `brokers_and_a_controller_come_back_with_empty_or_old_disks` did so on 32 cores that other work had taken to a load of 500. No write failed, but only five batches a second went in.
With five clusters on four cores it later gave up at its last restart instead: the controllers had a leader, but no broker's Java listened within a minute of its start.

A producer that nobody is waiting for asks around every five seconds, where it used to every second. So its first answer about the log's end after a change of leader is more often old, or an error.
The rarer questions made two false halts likelier, [a leader's](stale-end-halts-a-leader.md) and [a reader's](denied-reader-asks-too-seldom.md), which are mended.

Release builds of 7669cd4 and 6084253 took turns on a quiet machine of 32 cores, three times each. These are the medians, and the ranges, with latencies in milliseconds. The runs were not verified.

    tidewater bench --log kafka --workers 12 --subscribers 500000 --seed 4711 --placement hash \
        --rate 200000 --reads 5000 --writers 8 --duration 15 --verify none

| | 7669cd4 | 6084253 |
|---|--:|--:|
| Acknowledgement p50 | 23 (22–26) | 22 (20–24) |
| Acknowledgement p99 | 67 (65–86) | 50 (45–57) |
| Freshness p50 | 88 (86–108) | 119 (105–145) |
| Freshness p99 | 222 (191–353) | 215 (208–245) |
| Supersteps | 357 (278–362) | 235 (187–268) |
| The brokers' cores | 3.2 (2.9–3.4) | 1.6 |

So in its first seconds Kafka acknowledges no later, with half the CPU. Supersteps are a third fewer, and the median freshness is about 30 ms worse. All of the 64 commits between the two are in that comparison,
and which of them cost that was not measured. Nor was a broker that has run long enough to gain from the optimising compiler.
