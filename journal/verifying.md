# Checking a graph that no machine can recompute

`tidewater verify` replays the log into the reference, which stops at some tens of millions of subscribers. Beyond that there
are three checks, and they run while dozens of machines stand idle, so they must be quick.

| Check | It shows | It trusts |
|---|---|---|
| The graph's fingerprint | No edge is lost, doubled, or off in weight or time, after loading and every stream so far | That the workers' running checksum is of the ties that they hold |
| A sample against the reference | Some communities and risks follow from the graph, by code that shares nothing with the engine | That the contacts which the cluster lists are those ties. Flags are the generator's |
| `verify --afresh` | Every result, scores included, is what a run from scratch gives | The engine's run from scratch |

Nothing compares a score of `fraud` with the reference at this size, since it depends on every member of a community.

## The first way: ask the generator

This is in `7115273`, and `e687ab3` replaced it. The generator cannot say who calls a subscriber without making the whole graph, at 5M edges a second on a core. So the checksum took two
passes, choosing a sample one, and walking out from it six more: nine passes of 600 core-seconds each at 400M subscribers. It also
kept every edge of the outermost vertices, only to know their degrees. For 16 subscribers of 40M that was 44M edges, gathered in
67 s on 12 threads before the reference began. At 21M, on a small machine, it did not finish in the time that there was.

## The second: no pass at all while the cluster waits

- **The fingerprint is a sum.** The base's depends on the seed alone, so it is made beforehand, anywhere (`--fingerprint-only`).
  The stream visits cells in order, so correcting it needs only the cells visited so far.
- **Neighbourhoods come from the cluster,** ten thousand to a request, by `POST /v1/neighbourhoods`. For the outermost ring only
  degrees are asked, and the reference gets only the live ties. The price is the trust in the table above.
- **A risk needs three rounds of the five,** so the same ties check a hundred risks for each community.

On five cores of a busy machine:

| | |
|---|---|
| 400M subscribers: the base's fingerprint, beforehand | 661 s of CPU |
| `bench --loaded` starts streaming | At once |
| Skipping an earlier run of 12M updates | 6 s |
| The fingerprint after those | 9 s |
| 4M subscribers: 16 communities and 1,568 risks, from 1.6M live ties | 4 s |
| 400M: generating, packing and sending one slice of 7.5M edges | 2.7 s of CPU, against 1.6 s in the gateways and 32 s in the workers |

So the generator is not what limits loading. Summing slices on the loading machines was not built: it would be as quick, but
needs a way to gather fifty answers, and a number made beforehand needs none.

## The learned score

The sample at first knew only `fraud`, and skipped any other program without a word, so a run of the default program passed on its checksum alone. Now the report has a line beginning `NOT VERIFIED` for whatever was left out, and a run that could sample nothing is refused before it starts.

| Way | It shows | Why not alone |
|---|---|---|
| The reference on everything within six contacts | Every round | That is most of any graph |
| **The last round again, from contacts' published levels** | Scores and counts of common contacts, for thousands of subscribers | An earlier round's mistake is taken on trust |
| **Every round, reading only what a result depends on** | A subscriber's score, community and level, from contacts and flags alone | It takes a million contacts or more for each |

The third works because most subscribers are not scored after round 1, and then depend only on their repeated contacts. The reference's `Vicinity` says which degrees and contacts it lacks, and is asked again once it has them. Its step is the one that the whole reference uses.
On 2M subscribers, 16 took 13M contacts and 45 s on a busy machine, and gave the levels of 229 of their contacts too. The last round of 3,299 more took under a second. On 8M they took 31M contacts, and 43 s in the release profile. So the contacts needed still grow with the graph at that size, and a larger one was not tried. A subscriber that needs over 24M is given up, and the report says so.
