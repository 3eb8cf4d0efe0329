# Campaigns of the black-box test

## On one machine

`local` starts `tidewater up --log kafka` with tokens, one more worker and one more gateway, and stops them again. It goes through the faults
in [local.py](../../testing/blackbox/blackbox/local.py), and kills or freezes a node about every eight seconds beside them.

    python3 -m blackbox local /tmp/run --seed 2711 --window 200 --subscribers 15000 --rate 1000 --duration 270
    python3 -m blackbox check /tmp/run/record --processes 2

Each of these was run once, on a machine that was very busy. `tidewater verify` was exact at the end of each.

| Seed | `--memory-limit` | Seconds | Faults | Epochs | Rows | Answers | Verdict |
|---|---|---|---|---|---|---|---|
| 2711 | None | 270 | 49, of every kind | 31 | 438,037 | 47,474 | No promise was broken, and all 21 checks had something to judge |
| 2712 | 48 MiB | 150 | 28 | 17 | 205,435 | 28,499 | **`progress` was broken.** The other checks held, but contents were not judged |
| 2713 | 64 MiB | 100 | 19 | 8 | 388,218 | 19,220 | Memory filled and the window made room again. Contents were not judged, and the rest held |

The two runs with a limit had a window of 60 s and only some kinds of fault. With seed 2712, [memory stayed full although the window had emptied the graph](../bugs/empty-graph-stays-full.md).

**Seed 2712 has been run again since that was mended,** with every kind of fault, and the subscribers and rate above, since its own were not noted. A limit under 128 MiB is now refused, so that check was taken out of
the binary. It was a development build with mutual TLS, whose leader takes up to 48 MiB with no edges. These are all the runs:

| `--memory-limit` | Outcome |
|---|---|
| 48 MiB | **The first import never began.** [That bug](../bugs/empty-graph-refuses-an-import.md) was mended before the next |
| 48 MiB | `progress` held through 25 faults, and `verify` was exact. `positions` and the checks of contents failed, by two mistakes of this test's: it gave a position to an import that had sent nothing, and did not know that an import's refusals had moved the window |
| 48 MiB | **The leader needed 55 MiB, and gave up every epoch** for the ten minutes that it was watched. So such a limit cannot work, and is rightly refused |
| 64 MiB | With those mistakes mended, no promise was broken, and all 21 checks had something to judge. Memory was full in 244 statuses. Judging the contents took 13 minutes of CPU |

No run has filled workers with a limit that is allowed, since the replay is too slow for a graph of that size.

## The campaign

The newest run on separate machines was of commit `6271ca2`, once, with seed 1207. **No promise was broken.**

Five virtual machines each ran a broker, four workers and a volume of SeaweedFS, and shared Kafka's three controllers, the coordinators
and the gateways. For that, `machine.sh` was changed to start workers and volumes on service machines. A sixth ran the clients: 2,000 updates
a second, a window, imports and slow downloads, on up to 141,000 subscribers and 747,000 edges. In eleven minutes, half of them with links
of 100 Mbit/s and 4 ms:

1. Twenty-three faults of whole machines, at random, 8 of them of two machines at once: 9 power cuts, 6 partitions, 3 that cut one way,
   3 freezes and 2 lossy links.
2. Beside those, 62 from `harm` and `strike`, among them 7 full disks, and 13 workers' disks that were emptied, old or damaged.
3. Three brokers of five were frozen for 14 s. Then a machine lost power and its disk, and its broker and controller were replaced
   as [kafka.md](../finer-rules/kafka.md#losing-a-disk) says.
4. All workers' disks were damaged at once. The store was frozen for 50 s, and a machine's workers were wiped meanwhile.
   Both gateways' machines had full disks together.
5. Three workers were added, and a second later one machine was destroyed and another's workers were wiped. The first was replaced.
6. All five machines lost power together.

| Check | Judgements | | Check | Judgements | | Check | Judgements |
|---|---|---|---|---|---|---|---|
| `positions` | 28,142 | | `graph` | 34 | | `progress` | 14,080 |
| `refusals` | 54,858 | | `scores` | 30,956 | | `log` | 940 |
| `tags` | 73,793 | | `analysts` | 1,509 | | `breaks` | 81 |
| `floors` | 9,863 | | `owners` | 2,120 | | `replicas` | 19 |
| `forwards` | 35,883 | | `status` | 5,936 | | `audit_log` | 5,670 |
| `pins` | 109 | | `alerts` | 17,406 | | | |

`tidewater verify` was exact at the end, and no node's log held a subscriber's number. Clients sent 1,970,424 rows, and the cluster went
through 80 epochs and at least 982,346 moves. Where the faults fell, as [moments.py](../../testing/blackbox/blackbox/check/moments.py) tells from the record:

| | Worker | Coordinator | Gateway | Broker | Controller | Store | Whole machine |
|---|---|---|---|---|---|---|---|
| In all | 30 | 6 | 13 | 7 | 3 | 3 | 38 |
| During a migration | 3 | | 1 | 1 | 1 | | 14 |
| During a checkpoint | 5 | 3 | 1 | 1 | | | |
| During a resizing | 1 | 1 | 1 | 1 | 1 | 1 | |
| During a recovery, which a resizing also is | 7 | 3 | 8 | 1 | 2 | 1 | 10 |
| Beside another | 28 | 4 | 10 | 5 | 2 | 1 | 30 |

**Downloads.** Of those of the log, 271 arrived whole, 231 of them with `after`, and each was byte for byte that range of the final log.
Faults cut 33 more, and 16 exports. None of those looked complete, and what had arrived was right. Fifteen of the 49 only fell silent,
since their gateway had lost power, so a client needs a timeout of its own.

**`verify` and `backup`** were run 204 times meanwhile, 89 of them amid a fault, by a script that is not kept here. All 88 verdicts were
*exact*, and all 80 backups held exactly the log up to their position. Of 25 files from `verify --cutoff`, 21 could be held against the model, and
agreed. The other 11 runs failed with an error, and left no verdict and no file.

**The longest time without a newer cutoff was 53.8 s,** in step 4: a recovery began while the store was frozen, and ended 5 s after the full
disks had room again. Random faults in quick succession cost 33 s and 27 s. Step 5 cost 29 s, in which the store did not answer for a checkpoint
and workers fell back to an older one.

## Earlier runs

| Commit | Seeds | Machines | Longest without a newer cutoff | Verdict |
|---|---|---|---|---|
| `f95e556` | 931 | Eleven, of which two were destroyed at once | 25.8 s | No promise was broken |
| `a27b2ad` | 931 | Six | 16.2 s | The five promises held, and **a lesser one was broken** |
| `0890d4f` | 811, 812 | One | 16.6 s | No promise was broken |
| `09f417d` | 702 | Eleven, of which two were destroyed at once | 15.4 s | No promise was broken |
| `09f417d` | 701 | One | 15.0 s | No promise was broken |

With eleven machines, workers and volumes had five of their own. On one, network namespaces stood in for machines, and crashes for power cuts.

### On six machines

The test of `a27b2ad` found two things.

- **In 2 of 679 explanations, contributors with equal points were not in the order of their numbers.** 4 × 2 / 918 + 32 × 2 / 918 and
  4 × 18 / 918 were served as floats that differ in their last digit, and were ranked by those. `91bfa1e` mended that. Such draws are rare:
  `f95e556` ordered eight rightly, but summed floats would have too. So the later runs show that the mend broke nothing, and not that it works.
- Apart from the campaign, bulk imports of 10M random edges went to three workers with a `memory_limit` of 300 MiB. They were held back,
  through one gateway or two, but **the workers' memory peaked 17 to 28% above the limit.**

## What it does not show

- **The graph is small,** about 7,000 vertices a worker, so a recovery has little to load. Long ones are not covered.
- **The store's files were kept out of the power cuts,** since the documents assume a store that keeps what it has confirmed.
- **Answers from the middle of an import are not judged** for their contents: about 1,600 of 36,000 in the newest run.
- **Writers never race on one edge or flag,** and stream time moves only while no other batch is unanswered. That is what lets
  clients know the graph without reading the log.
- **No backup was restored,** and `verify` never met a cluster that was wrong. Its exports also left spare lines in the audit logs, so
  `audit_log` could have missed a lost line for an export in the newest run.
- Whatever [promises.md](black-box-checks.md) marks as not checked or not exercised.
