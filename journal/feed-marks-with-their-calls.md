# A feed's marks travel with their calls, and a record has one id

## The problem

Four ways remained in which a feed lost or doubled a call.

1. With `--same-calls`, it kept in memory which rows of files it had matched, and after a restart left out two equal calls for one row.
2. It closed its mark `:last` in one request and wrote the batch in the next. A cold copy from between them, put back before the next round, had the mark without the calls, and the round then marked them as read.
3. A letter that was recovered while a new source was behind it got the old source's id, and its record the new one's.
4. History that an operator had skipped came back after a restore, if Kafka had forgotten the group.

## Files

The first and the last come from comparing calls with rows. Now a file holds its span of times, and the log refuses a streamed call within it. The answer is exact when it comes, so the feed's index reader, its tally of
matched rows and its queue of unconfirmed batches are gone. A restore brings the spans back with the files, so skipped history that a file has stops the feed, whatever the group remembers.

It was also proposed that a ledger of 0.1.0 with open ids stop once, and ask whether they were skipped. Every feed with one dead letter would have stopped at its upgrade, and a ledger that a later release has run cannot be told
from a new one. The span already stops any such call that a file has. One that no file has counts once, though the operator had chosen to go without it.

## Marks

| Option | Why not, or why |
|---|---|
| Write the batch first, and the mark after it | The cluster can go back between the two, and the mark then lands without its batch |
| Only `:last` in the batch's record | A round looks at `:last` and then closes `:read`. The cluster can go back between those two as well |
| A self-call in the batch, under `:read` at the batch's first offset, which no round closes | It needs no new record. But a successor does not know its predecessor's, and must close over them |
| **Each batch closes its own offsets in `:read`, and `:last`, in its own record** | Chosen. A round closes only the offsets that had no record |

So `:read` is the union of what has been dealt with. A lost batch leaves a gap in it that nothing else closes, and the feed resumes there. The letters of a batch now go to Kafka before it, since the mark vouches for them.
A batch also takes one request, where it took one more for each partition.

One closing is not of that kind. A ledger of an earlier release, or one whose letters were recovered ahead of its feed, has `:read` below the calls' own ids. The first round after a batch closes that stretch, having just seen the calls there.

## Letters

A feed with a predecessor now always reads the letters first, and a record that has one takes its id. Before, it did so only if the predecessor's ids were already ahead.

If the new source cannot read the record either, there are two letters. The first idea was to let the earlier of them decide. But letters expire, and a letter that an earlier release had applied under its own source would have
been applied again under the other. So each letter now states its record's source in a header, and its id never changes. Letters without the header keep the old rule.

Reading the code for this showed that a pointer never matched its record, since it has no timestamp. It now matches by offset, as it does when it is tried.
