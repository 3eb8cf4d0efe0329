# Values in the bits that differ, and a full run in slices

**Partly superseded by [lanes-rounds](lanes-rounds.md).**

## The problem

With `fraud` and a week's window, workers took about 70 bytes an edge where 50 were wanted, and about 30 of those were for computing. A slot had six values of ten bytes, and with
1.3 mirrors for each owned vertex those alone were 18. A full run also held every vertex's lists and messages at once, on top of that.

## How it was measured

`benchmarks/machine/memory.py`, with 3M subscribers and 22.7M edges, half of which have calls on several days. On 16 workers a vertex has as many mirrors as at full size, but each
process's fixed memory adds about 5 bytes an edge. "Before" is `2c5e2cd`, except on 16 workers, where it is `d890881`. Each figure is one run, and each cluster was verified.
The machine's load average was 100 to 500 on 32 cores, so builds ran side by side, and times are user CPU.

| Resident bytes an edge | Before | After |
|---|--:|--:|
| 16 workers, after a restart | 69.5 | 55.5 to 57.3 |
| The same with `suspicion` | not measured | 53.5 |
| 4 workers, after a restart | 61.1 to 61.5 | 50.8 to 52.1 |

On 16 workers, values are now 10 bytes an edge and groups 2.4. Outcomes and margins should be under 2, of the 4.2 that are allocated for them.

## The choice: no program's layout, but the bits that differ

| Option | Bytes a slot | |
|---|--:|---|
| As it was | 60 | |
| Runs of equal values | about 30 allocated | Built in an earlier study. It saved 2.7 bytes an edge, for 28% more CPU |
| Tickets: a label in four bytes, given out by its home | 26 to 36, estimated | It needs a protocol to give them out and take them back, and a defence against chosen numbers |
| A dictionary of labels on each worker | not estimated | Mirrors come from everywhere, so there would be nearly one entry for each, with a count of its uses |
| A label as a reference to a slot | not estimated | The same for labels that have no slot here, and a second read before every vote |
| **Each word of a value in the bits in which values differ** | **31** | One type, no protocol, and every program gains |

A label was eight bytes only because it was kept as a hash. As a phone number it has 37 bits that vary. So programs now keep ids and hash them as they vote, and `SlotVec` finds the
widths by itself, a page at a time. `fraud`'s starting value has no label at all, since the first round can ask for its neighbours' ids. That leaves 10 bits for the start and 47 for each of five rounds.
Its margins stop at 15, and so take four bits.

**The gain depends on the numbers.** One number of fifteen digits on a page of 65,536 slots makes its labels 50 bits, so a graph with calls abroad will have 39 bytes a slot,
or 2.5 more for each edge. Ids of 64 random bits give 47. Whoever chooses numbers can force that much and no more, and cannot change a result.

A group's members are each kept as their difference from the one before, so the key takes one byte, and the engine need not know where it is. That took groups from 4.0 bytes an edge to 2.4.

## A full run in slices

A round reads one column and writes the next, so its vertices can be computed in any number of parts, with an exchange after each. There are at most 16. Groups take in their members slice
by slice, and write their rows only at the end, or a member's row would be written again for each slice.

**Wrong guess: that would be all.** Memory then rose smoothly while computing, but went to 72 bytes an edge as the rows were published, over a settled 57. Every row was in the outbox, twice in inboxes, and twice in tables.
With the rows delivered in slices too it reached 65, or 1.14 times. The restart as a whole still peaked at 85, later, while placement surveyed the graph and a base was written.

## CPU: no gain

Seconds of workers' user CPU, on 4 workers, in three sets of runs side by side. The stream is a million updates in 20 s.

| | Stream | Restart |
|---|---|---|
| Before | 22.0, 19.1, 19.9 | 15.2, 14.6, 13.4 |
| Packed (`615e7e7`) | 23.6, 20.3, 19.3 | not measured, 19.2, 17.0 |
| With contacts read once a round, and more fetched ahead | 20.5 in the third set | 15.6 |

Ten rounds of `cdlp`, in one pair, went from 27.3 to 26.0 for the stream and from 15.6 to 17.8 for the restart, and from 67.6 bytes an edge to 58.1.

I hoped that half the bytes would pay for the unpacking. In the stream they about do, and a full run costs a sixth more. The profile is as flat as it was: no function has a tenth, and the hottest instructions
are reads that miss the cache. Adding up `fraud`'s risk while it counts votes first made things worse (21.7 in the second set), because the chain of iterators was no longer inlined.

## What was left

- **Huge pages** (`MALLOC_CONF=thp:always`) took 21.3 s against 21.7 for the stream and 16.1 against 18.6 for the restart, but 17 more bytes an edge on workers of 750,000 vertices.
- **Outcomes without the last value's label** would save 0.6 bytes an edge. An outcome is also the record of the group that a vertex must leave, and the trait would have to split it.
- **Risk only in the rounds that change it** would save 0.6, and a vertex would have to be woken by a value of three rounds before.
- **Nothing for mirrors that only a hub is tied to** would save up to 1.1, if they had pages of their own. But they gain other neighbours all the time, and one is enough to fill a page.
