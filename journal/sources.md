# Sources: bounded ids, budgets and owners

Ids with gaps grew for ever, and the lead encoded all of them inside a superstep at every cut. Any writer could use up another's
future ids, and nothing counted what was skipped. The audits missed it because they ran for minutes, under one token.

## What the lead keeps

The Roaring bitmaps of [ids](ids.md) were small for dense ids, but could not say how many gaps they held, and so had nothing
to put a budget on. A map of runs costs memory exactly by its gaps, and a source with one run needs no map at all.
A batch is cut into runs of consecutive ids first, so the usual batch is one lookup. The table is copied on write: a cut takes a pointer, and
the background task encodes it. If the next superstep comes first, it copies the table's entries and the runs of the sources that it changes.

Forgetting old ids would have been simpler, and would apply a late retry twice. Closing gaps by age would drop a late new id.
Only the sender knows which ids will never come, so it says so, and is refused if it does not.

## Refusing before acknowledging

The fold refuses nothing, since whatever is in the log may have been acknowledged. So owners and budgets are a matter for gateways,
which see the lead's state late. These were weighed, and only the last was built.

| Option | |
|---|---|
| Ask the lead about every write | Exact, but every write gains a round trip, and none is taken during a recovery |
| Every gateway folds the log itself | Each reads the whole stream, needs a checkpoint to start from, and still has to read its own write back to be exact |
| Owners in the control log | Quick, and independent of workers. But a backup holds only the update log, and every snapshot would carry every source |
| Gateways borrow an allowance of gaps | The tightest bound, but an honest writer that shuffles its ids would keep waiting for a new one |
| **A permit for each source, until a superstep casts doubt on it** | Chosen |

Each superstep's summary lists the sources that are over budget, as a rule none, and counts handovers. A gateway with no doubt
appends at once. With any, it asks the lead, and unless that says yes, it logs a claim and asks again as of that position.
So a yes may be a superstep old, but a no is never stale: a writer that has just closed its gaps through one gateway is not refused by another.
The order of the log settles a race for a source, and the budget of sources is exact for tokens.

A token's first write of a source therefore needs the lead, and so does its first through a restarted gateway.
Without tokens there is no owner to settle, so a gateway takes new sources unasked while a tenth of the budget is not yet used.

## Writers that keep no count

`tidewater flag`, the console and the Python client made up a source for every run, which a budget of sources turns into a date of failure.
Random ids under one source would use up its gaps instead, and ids from the clock would need closing by age. Now they reserve ids.
The block follows from the position of the reservation, so the gateway need not wait for the lead, and the fold marks
everything between two blocks as seen. It costs such a write one more append.

A restore uses positions again, so at first it gave the same ids out twice, and the second writer's updates were skipped. The source's
name now has a digest of the epoch's nonce. An identity for the whole cluster would take fewer sources, but a cold copy keeps it, and
goes back in the same way. One for each run of a gateway would take more. The price is a source for each token in each epoch
in which it reserves: at ten recoveries a day, the default budget lasts 27 years.

Imports are the exception. To know a file again however late, something must be kept for each file, so each takes one source of
the 100,000. Its name holds the hash of the first row, the number of rows and the hash of them all, so the list of sources shows whether a
file is an earlier one that has grown, with no other state.

A chunk's key in the store used to rest on a 64-bit xxh3. Swapping two bytes of a crafted chunk keeps that, as a test shows, so one writer could
have replaced another's acknowledged rows. The key is now the SHA-256 of the chunk. Refusing to overwrite would have needed a
conditional write from every store, and a lost object could still have been replaced by a forged one.

## The feed

At first it resumed from its group's offsets, and closed everything below them. After a restore, that closed for good the ids that the
backup lacked. Now it resumes from each partition's lowest open id, and closes only as far as it has read. The highest id seen would
save reading a few records again, but hides a hole below it, such as a feed leaves if it runs on into a restored cluster. So that little is read again,
it closes every ten seconds as well as after 1,000 gaps, and goes back instead if the cluster lacks ids that it had acknowledged.
That still lost calls. With a gap open, the lowest open id is the same in a cluster and in a backup taken since, so a feed that ran
across the restore noticed nothing, and closed everything that it had read. A condition on the closing, such as a count of ids or of gaps,
can be met by accident, when a missing call lies next to a gap or a twin has closed some. So the feed now names the runs that hold no call,
which is right in any cluster. What the backup lacks stays open, and the next check finds it.
Closing gives up a convenience: what a wrong mapping turned away must be fed from the dead letters.
A record can be there twice, and a mended feed can read it again while its id is open. So `--recover` reads the letters from their start, skips repeats,
and closes the original ids. Having every feed search the dead letters as it resumes would need no order of steps, but a cluster rebuilt
with the mended mapping would then skip sound calls.

It claims every partition's source when it starts. Owning a whole prefix would cover future partitions too, but is a second kind of
ownership, and an admin can already hand over a source that does not exist yet.

The least budget was 1,000 at first, and the feed's test stopped with a 422. A feed had been killed with 1,099 gaps above its last
committed offset. Its successor could close only below that offset, and its first batch opened more. One feed leaves at most its own
1,000 and a batch's 10,000, so the least budget is now two batches.

## What it costs

These are from a development build on a machine that others kept busy, so they are sizes and not times.

| | |
|---|---|
| A gap, in the lead's resident memory | 36 bytes if ids ascend and 28 if they are random, over a million of each |
| A source without gaps | 181 bytes resident, over 90,000 with names of 12 characters; under 30 in a checkpoint, before compression |
| Random ids, waiting for each superstep | Refused after 110,000, with a budget of 100,000 |
| Four sources with a gap at nearly every id, not waiting | Refused after 590,000 in all. The lead had 63 MiB, and the store's largest file 1.2 MiB |

The budgets bound each source and not their sum, so a token that fills the gaps of many sources can still fill the lead's memory.
`tidewater_source_gaps` shows that coming, and `tidewater sources list` shows whose they are.

Both audits left gaps on purpose, and would have passed the budget. They now close them and then send a closed id, which must have no
effect. Ids that count down from 2^64 cannot be closed, so the audits leave only so many gaps there.
