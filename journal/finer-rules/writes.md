# The finer rules of writes, sources, time and budgets

## Writing

`POST /v1/updates` takes up to 10,000 updates (4 MiB), as that CSV or as JSON: `{"updates": [{"source": ...}]}`.

| Field | |
|---|---|
| `source`, `seq` | Together, the update's id: the sender's name, of 1 to 64 characters from `A-Za-z0-9._:-`, and a u64 that it chooses. An id applies once, for ever. Numbers may come in any order, [with gaps](#sources). |
| `op` | `insert` adds `weight` calls to the edge `src -> dst`. `expire` removes it, with all its calls. `flag` marks `src` as known fraud, and `clear` as known to be honest, which `fraud` treats as unflagged. Each replaces the other, and `unflag` removes either. With `_if_unmarked`, `_if_flagged` or `_if_cleared` at its end, each of the three applies only if `src` is in that state at that point of the log: `unflag_if_cleared` never removes a flag. The commands take that as `--only-if`. A cleared number without edges is remembered, but is no subscriber. |
| `src`, `dst` | The caller and the callee: any u64, or [a phone number](../../docs/reference/files.md#numbers), which in JSON is a string. With a region, digits that a file would read as another subscriber or a filler are refused, unless the graph has that id or it is written `id:N`. An insert with `src == dst` has no effect. |
| `weight` | For an insert only: 1 to 2^32-1, by default 1. Sums saturate. |
| `duration`, `kind`, `answered`, `imei`, `cell` | Optional, for an insert of one call. See [call fields](../../docs/tasks/call-fields.md). |
| `time` | Unix seconds below 2^32, by default now. A cluster with a window refuses times that are [too far ahead](#time). |

With `?reason=TEXT`, the [audit log](#security-and-operations) keeps that text with each flag, clear and unflag of the batch. It is one line of up to 500 bytes,
without control characters, and a batch that has a reason but no mark is refused. The commands take it as `--reason`, and the console always asks for one.

`200 {"position": N}` means that the whole batch is durable, and that anything sent afterwards gets a greater position.
After 429, 503 or no answer, send the same batch again, to any gateway.

A gateway answers 429 while a batch that it acknowledged has waited 30 s for a superstep, or 16 million updates or 1 GiB of the log are
waiting. A bulk import is counted apart, and may run ahead by 4 million rows for each worker, 16 million, or the graph's edges, whichever is most.
For a [declared import](#imports) with more rows than the graph has edges, on several workers, that is 250 million for each worker, and its batches count as chunks do,
so that a first import [can be placed as a whole](placement.md#imports-arrive-placed).
Beyond that, batches are refused too. An insert also gets 429 if it and those that wait could give one worker [more vertices and mirrors than it can number](workers.md#memory).

If workers have a `memory_limit`, every write is charged the most that it can make them hold, and gets 429 while it and those that wait in the log,
through whichever gateway they came, would not fit. A chunk that would not fit even alone gets 413, and `tidewater import` then sends its rows as batches.
Flags and clears never leave the window, so together they may take only an eighth of the limit, which is about 250,000 for each GiB. Without a limit, each worker may hold a million.
While [memory is full](workers.md#memory), inserts are refused and the rest is taken. With a window, keep retrying: each refusal
moves stream time on by the real time that has passed, never beyond the present, so that old edges go on leaving until there is room.
The status then has `stream_time_advanced`, until an insert overtakes that time. After an outage, a batch whose calls are all far ahead of stream time is taken, since they make their own room.

### Imports

`tidewater import` loads [files](../../docs/tasks/import.md). A loader of your own can use the same requests, which need the role `writer`.

| | |
|---|---|
| `POST /v1/imports/begin` with `{"sources", "rows", "latest"}` | Claims the sources, and declares about how many rows will come. `latest` is the time of the latest call, and may be left out |
| `POST /v1/updates?import=P` | A batch from one of those sources. `P` is the position that the beginning was given |
| `POST /v1/imports/chunks`, then `POST /v1/imports?import=P` | The rows go to the object store, and then into the log, which keeps a copy. A chunk takes one position for each MiB, and its rows apply at the last |
| `POST /v1/imports/end` with `{"import": P}` | Lets the cluster compute. Only the token that owns the sources may. End too if you are held back with 429 for some seconds, and declare the rest anew |
| `POST /v1/imports/files` | What `tidewater import` has the cluster remember of its files. It is listed with their sources |
| `POST /v1/imports/indexes?source=S`, `GET /v1/imports/indexes?name=N` | The objects of [a file's index](#the-index), which are stored before `/v1/imports/files` refers to them |

A declaration changes when results show, and never what they are. A full run waits for an open import until it has sent no new row for 20 s, and for at most 15 s in all.
Once the import has brought more rows than the graph had edges, that limit is five minutes, or longer while it averages 50,000 rows a second.
Repeats, and calls that are outside the window, count for nothing.

### Sources

The cluster remembers each source's ids as runs of consecutive numbers, so a source that counts upwards by one costs the
same for ever, and each gap costs about 35 bytes. An update whose id was seen is skipped, and counted in `repeats`, in the
status and the metrics.

| | Command | |
|---|---|---|
| `GET /v1/sources?prefix=&after=` | `tidewater sources list` | Each source's `owner`, `gaps`, `repeats`, `lowest_open` and `highest`, a thousand at a time |
| `POST /v1/sources/close` with `{"source", "below"}` | `tidewater sources close` | Every `seq` below that counts as seen, for good. Close only what has been acknowledged or will never be sent. With `"runs": [[first, last], ...]` in place of `below`, it closes only those ids, so it is safe even if a restore has undone what was acknowledged |
| `POST /v1/sources/reserve` with `{"count"}` | | A `source` and `first_seq` that nothing else has had, for a writer that keeps no count. `tidewater flag`, the console and the Python client use it. Ids that are left unused stay one gap. A token takes one source for this in each epoch, so that not even a restored cluster gives out an id twice |
| `POST /v1/admin/hand-over` with `{"source", "token"}` | `tidewater sources hand-over` | Gives a source to the token of that name |

**A source belongs to the first token that writes it,** and others get 403, admins too. The owner is the token's name, so a
new token of the same name carries on. A token's first write of a source waits for the workers, which takes up to a superstep.
An analyst may take only reserved sources and those named for its token, such as `rae` and `rae.desk` for the token `rae`, so that it cannot use up a switch's ids.
The sources of [a feed](../../docs/tasks/stream.md) are refused to all other writers. So each of their writes under a name that begins with `kafka:` waits for the workers, and such names are best left to feeds.

A token's sources together may have a million gaps, or `gaps_per_source` if that is more. Beyond that it gets 422 for any write that would open another.

**Two more budgets are refused with 422,** and can be set under `[engine]`. A source with more than `gaps_per_source` gaps
(100,000) may open no more, though it may still retry and fill them. A token may have `sources_per_token` sources (100,000),
and all writers without a token count as one. A source is never forgotten, since its ids must stay seen, and each distinct file that is imported takes one. A token that has used them up can still reserve ids, and so flag numbers. To give it more, raise the setting and restart the coordinators.

**Once a handover is acknowledged, every gateway refuses what the old owner sends,** whether or not supersteps are running. For that, a gateway that takes writes with tokens
reads the control log to its end once a second, and answers 503 if it cannot. A handover takes a little over a second. After it, and after any other order such as `retire`,
the next write of each source waits for the workers again. A gateway checks again after it has appended, and answers 503 to a write that was on its way through such a change.
That check rests on positions and on no clock, so it holds for a machine that was paused too. Each time a gateway reads the control log, it notes there how far it expects the update log to grow in a second, by 32 to 4,096 records, and it reads again once a write lands beyond that. Writes that wait together share one such reading. A handover fills what is left of that stretch with empty records.

**A write that is on its way takes none of the new owner's ids.** Each logged write names its token, and a handover ends with a record after which the old owner's have no effect at all. None
of those is acknowledged. So the new owner may go on above the `highest` that is listed with the handover's position as `min_cutoff`. If a handover fails, send it again before the new owner chooses its ids.

The ids that a reserved source has yet to give out can be neither closed nor used: that gets 422.

Gateways learn of gaps from supersteps. So a source can pass its budget by what it sends meanwhile, which each gateway
holds to about one more budget for each superstep.
Whatever was acknowledged is applied all the same.

## Time

What this says of leaps and waiting calls is superseded by [until](../until.md).

Stream time never goes back, so a cluster with a window guards it against wrong dates and wrong clocks.

| Symptom | Cause | Remedy |
|---|---|---|
| 422 | A time is ahead of the present by over a tenth of the window, or over an hour, or over five minutes if `recent` runs | Correct the sender's clock |
| `late` in the acknowledgement, and `tidewater_gateway_late_inserts_total` | So many inserts, at least, had already left the window, and have no effect | The same |
| `early` in the acknowledgement, and `waiting_calls` in the status and the metrics | Calls are [far ahead of stream time](#leaps), as one live call is during a replay. They are durable, but no read has them yet | None while more calls come. Otherwise run `tidewater confirm-time` if their dates are right, or expire their edges |
| `position_before_leap` in the status | A leap has ended over a third of the graph. The graph before it is kept until both stream time and real time have gone on for a window | If the dates were wrong, [restore](../../docs/operating/backups.md) `tidewater backup --up-to` that position. If not, run `tidewater confirm-time` |
| 503 for live calls, and no `present` in the status | The [clocks](#clocks) are in doubt | Correct the `wrong_clocks`, and start the workers. If the date is right, run `tidewater confirm-time` |

### Leaps

[The manual](../../docs/operating/upgrading.md#the-window-of-an-upgraded-cluster) has the rule. Calls are counted by seventieths of the window. One that is over a tenth of the window ahead is judged at the end of its batch, when waiting calls count, earliest first, for as long as the rule allows.

A call that is dated beyond the present, by clocks that have since been corrected, goes on waiting. An `expire` removes its edge's waiting calls too.

No call waits once stream time has been within a tenth of the window, or a minute, of the present (`stream_time_live`). So a live stream never waits, even after an outage.

Nor does an import. Instead `tidewater import` takes the rows that would wait for bad ones, if they would end over a third of the graph. `--trust-times` overrides that.

### Clocks

The *present* dates an insert that has no time. Each of the workers' machines has one vote, and the status lists under `wrong_clocks` the nodes that are three seconds off or more.

| The workers are on | The present is |
|---|---|
| Three machines or more | The median of their clocks |
| Two | What both say, or what they last agreed on. If they never have, the clocks are in doubt |
| One | What it, the gateway and the active coordinator all say, or last agreed on. If the others are gone for good, lower the coordinators' `workers` |

Clocks that agree are doubted too if they are over a tenth of the window from the last time that the cluster knew, unless one of them has neither booted nor been set since. A bad time server and a long outage look the same.
**So after every machine has been off for that long, or a backup as old is restored on others, live calls need `tidewater confirm-time`,** or a backlog that brings stream time near the present.
Two machines outvote a lone one that they join and that is behind, but their calls then [wait for evidence](#leaps).

In doubt, a gateway takes marks, expiries, and inserts that are punctual by stream time or by the earliest clock. Other inserts, and bulk imports, get 503.

## Budgets

Each token has a share of each gateway, so that no client can harm the rest. Tokens with the same name share one budget, so give each
client a name of its own. A request that would pass the token's share or the gateway's total gets a 429 that says which.

| Held at once | One token | The gateway | For at most |
|---|---|---|---|
| Connections | 2,048 | 16,384 | 30 s without a request, or without taking any of an answer |
| Reads that wait for a superstep | 256 | 4,096 | `wait_ms` |
| Bodies of batches; of chunks | 128 MiB each | 256 MiB each | 10 s; 60 s to arrive |
| Other bodies | 8 MiB | 64 MiB | 10 s to arrive |
| Answers and alerts that have not been read | 64 MiB | 512 MiB | 2 minutes, for an answer |
| Inquiries, and ring lists over 1,000 | 4 | 64 | 30 s of work. Further ones queue for up to 5 s |
| Of those, evidence, which can take 300 MiB for a very dense ring | 1 | 2 | Further ones wait within their 30 s |
| Exports, of the log too | 4 | 16 | 6 hours |
| Pins | 2 | 8 | 6 hours |
| Feeds of alerts, even while they wait to begin | 16 | 64 | 5 minutes |
| Chunks that are stored and not logged | 64, over all gateways | | 24 hours |

A token that asks too quickly is slowed down:

- It may make 12,000 requests a second on each gateway, or as many as the gateway's `token_request_rate` says. Each 4 KiB of an answer that is
  not a stream counts as one more, and a 403 or 429 as sixty.
- Its inquiries and exports together get one second of work each second. A new pin counts as 20 ms, and opening a feed as 50 ms.
- It may upload 512 MiB a second to each gateway, whether that is taken or refused. Having the workers check 10,000 sources counts as 50 ms of that.

An analyst may add 128 MiB to the update log at once, and then 16 KiB a second. Ends of imports, handovers and the markers of backups are taken however far supersteps lag, and so
any token may send only 8,192 of them at once, and then one a second. A write that is refused adds nothing to the log, except for a claim
to new sources that loses a race, and the pieces of a chunk that were on their way when the store or the log failed. Requests for `/healthz` and `/readyz` never wait for a budget.

Work stops when its client hangs up, on the workers too. A pin costs a worker the pages that change while it is held, so pins give way
when a worker passes three quarters of its `memory_limit` and has grown by 16 MiB since, or after 30 s while inserts are refused. That ends
the exports that use them. If updates are few or paused, even a full cluster can be exported. Without a `memory_limit`, nothing gives way.

Connections that have shown no token have 4,096 places of their own. When those are taken, the oldest from the address that has most is
closed. Each such address may make 2,000 requests a second.

A TLS handshake comes before any token. A gateway answers 500 a second for each of its cores, and addresses take turns at those. An address from which no token is connected gets 500 a second at most.
Further ones wait, and open connections do not. A caller's first TLS message may have 32 KiB at most. Callers that share an address share its turns, for probes of health too, so a load balancer that hides addresses must itself limit new connections.
A flood of packets has to be stopped in front of the gateway.

A gateway without tokens cannot tell its clients apart and trusts them all, so only its totals apply, and nobody is slowed down.
All these bounds are in [limits.rs](../../crates/serve/intake/src/limits.rs).

## Security and operations

To try HTTPS and tokens on one machine:

    tidewater certificates --out secrets
    export TIDEWATER_TOKEN=$(tidewater token "Rae Ortiz" --role reader --tokens secrets/tokens)
    cat > secure.toml <<END
    [gateway]
    certificate = "secrets/gateway.pem"
    key = "secrets/gateway.key"
    tokens = "secrets/tokens"
    END
    tidewater up --config secure.toml &
    tidewater rings --url https://localhost:7400 --ca secrets/authority.pem

`up` also takes these settings from the environment, as `TIDEWATER_CONFIG`, `TIDEWATER_TOKENS` and the other variables of `[security]` and `[gateway]`.
With tokens and no `[security]`, it makes keys for mutual TLS in `DIR/data`, so that the nodes' ports are closed to strangers too. With tokens, so are those of a Kafka that it starts. It notes in
`DIR/data/protections` whether the cluster has tokens, HTTPS and mutual TLS, and refuses to resume it with less until that file is deleted.
If the settings name an `audit` file, both gateways write to it.

Tidewater's clients follow no redirection, and one that is given an authority takes only `https://` URLs.

Each role may do all that those above it may.

| Role | May use |
|---|---|
| anyone | `/healthz`, `/readyz`, `/openapi.json`, and the [console](../../console/README.md)'s files |
| `monitor` | `/metrics` (Prometheus). A gateway on loopback, or with `--insecure`, serves them to anyone |
| `reader` | Read and export |
| `analyst` | Flag, clear and unflag, reserve ids for that, and list its own sources |
| `writer` | Insert, expire and import, list all sources, and close its own |
| `admin` | `POST /v1/admin/hand-over`, `POST /v1/admin/retire`, `POST /v1/admin/migration`, `POST /v1/admin/skip`, `POST /v1/admin/trust`, `POST /v1/admin/confirm-time`, `POST /v1/admin/program`, `/v1/admin/shadow` and the routes under it, `POST /v1/admin/recompute` (for `verify --full-run`), `GET /v1/log/end`, and for `tidewater verify` and `backup`: `GET /v1/log`, `POST /v1/admin/holds`, `POST /v1/admin/holds/end`, `GET /v1/admin/objects` and `GET /v1/admin/indexes` |

The file of tokens holds only hashes. Deleting a line revokes its token within two seconds: its waiting requests get 401
(a write among them may still have been applied), its feeds and downloads break off with their connections, and its pins are released. A bad line admits nobody and affects no other
line. A gateway that cannot read the file at all answers 503. `/readyz` and the metrics report both.

Without tokens a gateway trusts whoever can connect, so it keeps web pages out: it refuses requests that a browser makes
for another site and, unless given `--insecure`, any `Host` but `localhost` and loopback addresses. With tokens it needs
neither check, and works behind any proxy.

Each gateway's `--audit` file has lines of JSON, each with the `time`, the token's name (`who`) and the address that connected (`from`).

| `action` | For | When |
|---|---|---|
| `flag`, `clear`, `unflag`, `export`, `query`, `evidence`, `export_log`, `retire`, `skip`, `cap_migration` | Each of those, with its particulars, and a mark with its `reason` | Before it is done |
| `skipped` | Each `flag`, `clear` or `unflag` that had no effect, because its id had been used or closed | Once the workers have read its batch |
| `applied` | How many `marks` of a `request` took effect, at which `position` | After that request's `skipped` lines |
| `administer` | Each of an admin's other requests, with its `route` | Before it is done |
| `request` | All other requests but status, timeline, metrics and releasing a pin: how many `requests` a caller made of a `route`, and their `answer_bytes`, feeds apart | A caller's first at once, and then every ten seconds |
| `refused` | How many `requests` of a `route` got the `status` 401 or 403. `who` is null if the token was missing or unknown | The same |
| `expire` | How many `edges` a caller asked to expire. The log says which | The same |

A `flag`, `clear` or `unflag` line says only that the mark was sent. It took effect if an `applied` line has the same `request`, and no
`skipped` line of that request has its id. Of the marks that took effect on one number, the one with the highest `position` stands, and one with `only_if` counts only if the number was in that state. Without an `applied`
line the outcome is unknown, because the request failed or the gateway stopped first; the update log then tells.

While the file cannot be written, calls, imports and reads of one score go on, and their counts are kept until it can. The rest is
refused. The same holds once a write to the file has stalled for ten seconds, as it does while someone else holds a lock on it. A token may add 128 MiB at once, about a million flags without a reason, and then 16 KiB a second; beyond that, what needs a line gets 429.
Rotate the file by renaming it. The lines of marks, exports, evidence and administration are synced before their actions. A gateway that is killed loses up to ten seconds of counts, and a
power cut can also lose the last lines of the other kinds, even that of a caller's first `request`. No other log, and no metric, holds a subscriber's number or a token.

## Each row counts once

The cluster knows a file by its calls, whatever its name or format. Two rows are *equal* if they have the same caller, callee and time. They may be one call that was exported twice
or two calls in one second, and only you can say which.

| The file | The import |
|---|---|
| Was imported before, whole or in part, or has grown at its end | Sends what is missing |
| Has no row equal to one of another file | Sends all rows |
| Has even one such row | Is refused, with the line, the other file and how many rows |
| Has a known file's lines, and reads other numbers, times or ids from them | Is refused. Use the options of the first time |

| Option | |
|---|---|
| `--same-calls` | Equal rows are the same calls, and are left out whatever their weights. If the file has a row three times and the cluster twice, one goes in |
| `--anyway` | They are different calls, and every row counts |
| `--id FIELD` | Each record has an id that no other call has, in any file. One whose id was imported is left out, and equal rows need no question. A file that was imported without `--id` is still compared by its calls |

The command says how many rows it left out. Files that are given together are compared with each other too. Only rows that were applied count: if an unfinished import
has some of yours still to send, yours waits for it. After ten silent seconds that import loses its turn, or, if it is another token's, yours is refused until it is run again.

**Two things are not found:** calls that also came by a feed or the API, and rows that are read as other numbers or times than before, unless one of them is among the other file's
sampled lines. Those are its first, its last and 64 more, or six more once 1,000 files have come after it.

Each file takes one [source](#sources), however often it grows, and holds up to 8.5 billion rows. A token's files may hold about 500 billion. Its first version and its last seven are known, and any other needs `--same-calls`.

### The index

The object store keeps a 128-bit key of each row under `indexes/`, in 20 bytes, or 40 with `--id`. Backups copy it, and it is deleted as its calls leave the window, ids included.
An import reads only the parts that have its own times. With `--id` it reads those that have its range of ids, which is all of them unless ids are numbers that count up.
It takes about 600 MB of memory for a large file, and 32 bytes in `TMPDIR` for each row that it compares.

| If | Then |
|---|---|
| The store is down | The import waits up to 15 minutes, and then exits with 1. No row is sent before its index is stored |
| An index that is needed is lost or damaged | The import is refused, with that file's name. Give that file to the command too, or import it with `--reindex`, with the token that imported it. No row counts twice |
| A row may be in a file that release 0.1.0 imported | The import is refused, since that index is not exact. Import that file again as it was, which makes it so |
| That other file is gone | Give `--anyway`, which reads no index but that of ids. Or an admin can [take its source over](#sources), and send its `file` from `/v1/sources` to `/v1/imports/files` with `"index": null`. It is then known by its sampled lines alone |
