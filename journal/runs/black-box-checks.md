# Everything that is promised, and how it is checked

Gathered from the project's original specification and its client contract, the README and `docs/`. A name like `graph` is a line of the checker's
verdict. *Campaign* means that the faults [in the README](black-box.md#the-campaign) put the promise to the test, and that the
named checks would show a breach. *Local* means the same of the faults [on one machine](black-box.md#on-one-machine). Speeds and sizes are measurements, not promises, and are left to [benchmarks](benchmarks.md).

## The five

| | Promise | Checked by |
|---|---|---|
| 1 | An acknowledged update survives the loss of any machine, and power cuts | `graph`, `scores` and `progress`, in the campaign |
| 2 | It is on three replicas when it is acknowledged | `replicas`. Clients cannot count copies, so the campaign leaves two brokers running, and nothing sent in that time may be acknowledged in it |
| 3 | An id applies once, however long ago it was seen, and in whatever order numbers come | `graph`. Batches are repeated, and old ids come again with other contents, and closed ids are sent |
| 4 | Each superstep equals a one-machine run on the graph at its cutoff | `graph` and `scores`, at every cutoff that any answer names. Supersteps that nobody reads cannot be seen |
| 5 | Each vertex and its edges have exactly one owner | `owners`: exports name each vertex once and agree with each other, and the workers' own counts add up. It rests on the workers' own account |
| 6 | A read comes from one completed superstep and names it, in headers and body, even a 404 | `tags`, and every check of contents |
| 7 | A superstep's number always means one cutoff, and a later one never a lower one | `tags` |
| 8 | One gateway never goes back, even across its restart | `forwards` |
| 9 | `min_superstep` and `min_cutoff` are honoured, so a client never goes back across gateways, and sees its own writes | `floors` |
| 10 | A failure may pause or refuse, but never gives a wrong or partial answer | All checks, in the campaign |

## Writing

| | Promise | Checked by |
|---|---|---|
| 11 | What is sent after an acknowledgement gets a greater position | `positions` |
| 12 | A batch applies whole or not at all, rows in order, at its position | `graph`, `scores`, `status`: no possible graph holds part of a batch |
| 13 | After 429, 503 or no answer, a retry to any gateway is safe | The same. Writers also hang up on purpose |
| 14 | `insert` adds weight, by default 1, saturates, and only raises the time; a call to oneself does nothing; `expire`, `flag`, `clear` and `unflag`; any u64 is an id; CSV and JSON alike | `graph`, `scores` |
| 15 | Each call counts until stream time reaches its end, the first turn of its caller that is a window later | `graph`. Calls come late, and on both sides of their ends. Skipped and refused rows carry future times |
| 16 | A bad batch, or a time ahead by more than an hour or a tenth of the window, gets 400, 413, 415 or 422 with `detail` and `row`, and none of it applies | `refusals`, `graph`. Such times are a day ahead, so the bound itself is not tried. Its ids are used again later. Oversized bodies and wrong media types are not sent |
| 17 | `time` defaults to now | Not checked: the expected graph would depend on the gateway's clock |
| 18 | An import is durable when it exits with 0, and applies each row once if it is repeated or interrupted, with or without `--bulk` | `graph`, `positions`. CSV only. An import is not atomic, so the contents of answers from the middle of one are counted and not judged |
| 19 | 429 when a batch has waited 30 s, or too much is waiting, or a bulk import is too far ahead | Allowed, but not required |
| 20 | While inserts are refused for want of memory, stream time may move without them, no faster than real time and never past the present | `graph` and `scores` allow just that. Local, with `--memory-limit`. `progress` requires the window to make room again, and [under the smallest limits it has not always](black-box.md#on-one-machine) |

## Reading

| | Promise | Checked by |
|---|---|---|
| 21 | Community, risk, score and the ring list are as `scoring.md` defines them; only a non-vertex is a 404 | `scores`. Stars hover at degrees 64 and 1,024 |
| 22 | An export is whole, or its connection breaks | `graph`, `scores`, `owners`. Some are read slowly, and `breaks` judges the lines of those that are cut. CSV only |
| 23 | Exports with one pin come from one superstep | `pins` |
| 24 | Status gives the vertices, edges, cut and imbalance | `status`. Cut and imbalance are held against the workers' own figures, and a cutoff must keep its checksum. Moves, bytes and memory cannot be known from outside |
| 25 | Suspects, rings' members, contacts, neighbourhoods and lookups are exact | `analysts` |
| 26 | An explanation is exact, and ranks contributors by points and then by number | `analysts`, for every term and contributor |
| 27 | Each crossing of a threshold is told once, in order, or covered by a gap, and the feed resumes on any gateway | `alerts`. `previous_score` is only checked to lie across the threshold. Gaps are counted, and their causes not judged |
| 28 | A read that cannot be served is a 503, and every refusal says why | `refusals` |
| 29 | Scores and rings are served during a recovery, unless both copies are lost | Counted, not judged: the campaign does lose both |
| 30 | `cdlp`, `pagerank` and one's own programs are exact too | Not checked: the documents do not define them to the bit |

## Operating

| | Promise | Checked by |
|---|---|---|
| 31 | Workers, coordinators and gateways may be killed, frozen or cut off at any moment, and come back with an empty or old disk | Campaign |
| 32 | Workers can be added and retired under load | Campaign |
| 33 | A broker or controller can be lost, and replaced as `kafka.md` says | Campaign |
| 34 | Supersteps go on without the store, and a lost checkpoint costs only time | Campaign, for the store's processes and machines. No object is deleted |
| 35 | After faults, the cluster goes on by itself | `progress`: within two minutes, every batch is taken, every gateway exports all of them, a checkpoint holds them, and the alert feed gets that far |
| 36 | Vertices move while it computes, and no move changes a result | All checks. The verdict counts the moves. How good the cut is, is a benchmark |
| 37 | `tidewater verify` agrees with a sound cluster | Run amid the faults, and at the campaign's end |
| 38 | `up` restarts nodes, resumes from its folder, and looks after Kafka's disks | Local, where `up` is killed with all its nodes too. No disk of Kafka's is lost |
| 39 | Kafka feeds apply each record once, keep dead letters, and deliver alerts at least once | Not checked: it takes a Kafka client. Both are clients of 3 and 27 |
| 40 | Backup and restore; trimming; spares; pausing migration | Backups made amid the faults were compared with the log. The rest is not exercised |
| 41 | Badly configured topics, a wiped or rolled-back log, and unknown formats are refused | Not exercised |
| 42 | TLS; each role may do only what is listed for it; a bad line or an unreadable file of tokens admits nobody | Local uses tokens without TLS. `tokens`: a reader cannot write. The rest is not checked |
| 43 | Upgrades within one format need no outage | Cannot be checked: there is one release |
| 44 | Tidewater's own clients pass `min_superstep` unasked | Not checked: the recorder speaks plain HTTP |
| 45 | A worker that keeps failing or cannot be reached, or a leader that cannot reach the logs, is left out and taken in again | `progress` shows that the cluster goes on. Local adds workers that are stopped nine tenths of the time. Who is left out, and for how long, is not judged |
| 46 | A silent or slow endpoint of the store is passed over | Campaign, which names several. Only `progress` would show a breach |
| 47 | Migration keeps to its quotas and its cap, nothing herds or oscillates, and `hash` and `frozen` stay put | Not checked: migration steps cannot be seen from outside, and the campaign runs only `adaptive` |
| 48 | Parquet and `raw=true` give the same results; an unused pin lapses; `/readyz`, `/metrics` and `/v1/timeline` tell the truth | Not checked |
| 49 | A download of the log can be resumed with `after`, on any gateway, and what is in the log never changes | `log`: stretches copied amid the faults must make up, byte for byte, the whole log at the end, with a record for each acknowledgement. Ranges are read again slowly, and must be the same. `breaks`: one that is cut is a prefix. The records are not decoded |
| 50 | Every flag, clear, unflag and export is in the gateway's audit log, or else is refused | `audit_log`, through crashes and full disks. Retirements are not judged, nor is the order of line and deed |
| 51 | No other log holds a subscriber's number | The nodes' logs are searched at the campaign's end |
| 52 | With a full disk under a worker, a node's output, a gateway's audit log or a broker, nothing is lost, and the cluster goes on by itself | Campaign, which also restarts nodes while their disks are full. `audit_log` and `progress`. Kafka as a whole is never full |
| 53 | While the store refuses checkpoints, writes and reads go on, and `checkpoints_failing` says so | Campaign. `progress` shows that it is lowered again. That it rises is counted and not judged, since no document says how soon |
| 54 | Everything stored has a version and a checksum, so a damaged checkpoint costs only time | Campaign, for workers' disks: flipped bits, short files and swapped ones. Not for the store's objects |
| 55 | With a `memory_limit`, a bulk import waits while it could take workers past it, through whichever gateway it comes | Not in the campaign, whose limit is never reached. [A trial by hand](black-box.md#on-six-machines) went past the limit |
| 56 | A store in a folder counts as full with a twentieth of its disk left, and a worker caches nothing in the last tenth of its own | Not checked: the campaign's store is S3, and clients cannot see a cache |
| 57 | The window ignores the cluster's clock unless memory is full, so history can be replayed | `graph`: stream time is a day behind |
| 58 | An alert feed ends after five minutes; a 429 has `Retry-After`; a halted cluster says why | `budgets`, for the 429 of a pin. The rest is not checked |
| 59 | No one node's clock can empty the graph or move the present, and `wrong_clocks` names it | `clocks`, `refusals` and `graph`. Local has a worker or a gateway two days ahead or behind, but no coordinator. Namings are counted |
| 60 | A gateway that cannot find two clocks that agree refuses writes; no clock shortens the wait before trimming | Not checked |
| 61 | What a node with another store saves does not count as saved: a worker falls silent, a gateway refuses bulk imports, and each comes back by itself | Local, with empty and stale stores. A lost import would show in `graph` or `progress`. No coordinator is given another store, and nodes are never evenly split |
| 62 | A store that comes and goes costs only time | Local. `progress` and `graph` |
| 63 | The cluster halts rather than answer wrongly, and `skip` passes only the record that it halted on | Not exercised |
| 64 | The health is the same everywhere, and changes within 4 s; the feed of alerts says `delayed` when results are held up | Not checked, but for the order of `delayed` in `alerts` |
| 65 | Files are private to their user; a gateway without tokens keeps web pages out; the audit log can be rotated, and counts other requests | Not checked |

## Sources, tokens and budgets

| | Promise | Checked by |
|---|---|---|
| 66 | Every `seq` below a closing counts as seen for good, and no other does | `graph` and `scores`. The ids on both sides of each closing are sent through any gateway, amid recoveries, and lower closings follow. `ids`: a closing gets a new position |
| 67 | Reserved ids are ones that nothing else has had, and can be used | `ids`: no two ranges overlap, across gateways and epochs. `graph` and `scores`: both ends of a range apply, however late they are used. No restore is tried |
| 68 | The list of sources is right as of `min_cutoff` | `ids`, for `lowest_open` and `highest`. Not `gaps` or `repeats` |
| 69 | A source belongs to the first token that writes it, and others get 403, admins too | `tokens`, for writes and closings, and `graph` for their effect. Handovers and races for a new source are not tried |
| 70 | Too many gaps or sources get a 422 before anything is acknowledged; at least 100,000 and 1,000 are allowed | `refusals` shows only that a few thousand gaps are allowed |
| 71 | Deleting its line revokes a token within two seconds, with its waiting requests, feeds, downloads and pins | `tokens`: any answer after that is a 401, and a feed does not last. Downloads and pins are not checked |
| 72 | A token can hold only its share of a gateway, so no client can harm the rest | `budgets`: a greedy token holds two pins at most, and a modest one beside it never gets 429. Its waiting reads, feeds and exports are only load. Rates, bodies and the gateway's totals are not checked |
| 73 | A query parameter that the route does not know is refused | Not checked |
| 74 | Kafka feeds resume where the cluster says, claim their sources and close their gaps | Not checked. They are clients of 66, 68 and 69 |
