# A store that blinks, and an import that is in no checkpoint

Both made a recovery replay far more of the log than it had to. The fault tests had asked only that it finish, and their logs were short.

## A store that blinks

A recovery waited ten seconds for the store, gave up every checkpoint, and replayed the log from its start, however soon the store came back.

| Option | |
|---|---|
| Wait for ever | A store that is really gone stops a cluster whose log has everything |
| Wait for as long as the replay would take, and then replay | It needs an estimate before anything is measured, and doubles the time when the store is gone |
| Replay while waiting, and go back to the checkpoint if that becomes quicker | Chosen. The waiting is put to use, and the replay measures its own pace |

Only the last was built. Each worker that failed keeps asking for the very object that it lacked, so a store that answers for some objects
and not for others cannot cause a loop. Once all have theirs, the lead ends the epoch if what is left of the replay exceeds a second
plus a quarter of the whole. The quarter is a cautious guess at the cost of loading, which is far less where calls repeat. With 60M updates in the
log, a recovery took 0.3 s, and 13.3 s through an outage of 12 s.

Setting `trim_after` used to mean waiting for ever. Now the workers look whether the log still has its first record.

## An import that is in no checkpoint

With 40M subscribers on 56 workers, an import was in no checkpoint after nearly three minutes. Reading the code gave five causes.

1. The import overflows every journal, but the lead heard of that only after it had chosen a cut without a base.
2. The next cut waited until the cluster had caught up with the stream.
3. The base was then paced, with rests of up to four seconds after each 2 MiB.
4. Placement began meanwhile, and its moves overflowed the journals again. That threw away the base on its way, though it was still a sound
   checkpoint of its own moment. The next began only when the useless one had been saved, and could meet the same end.
5. A journal was bounded by the size of the last base, which was the empty graph's, or not yet known.

Now a superstep that applies more than one update for every four edges takes a base itself, and that base does not rest. Any base
counts as far as the first overflow after it, and journals are bounded by the size of the graph.

Seconds from the import's results to a checkpoint that holds it, with 5M subscribers (38M edges) on 8 workers and the store in a folder. One run
each, on a machine of 32 cores whose load average was between 96 and 166:

| | Before | After |
|---|--:|--:|
| In chunks, followed at once by 100,000 updates a second | 18.1 | 1.9 |
| Checkpoints in the 40 s after those results | 2 or 3 | 12 |
| Through the log, with no stream | 16.1 | 1.0 |

These runs show the first cause in their logs, but I did not time the causes apart, and the fourth is shown only by a unit test. The large
case has not been run again. There, an unpaced base will fill the links for some seconds, as [it once did after building](stalls.md#the-full-size-again).
That is accepted only here, where the import has just held results back for longer.
