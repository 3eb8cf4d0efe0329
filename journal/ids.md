# Which rows count as the same

Every way into the graph promises that a row applies once. That is only as good as the ids that the rows get.

## Bulk chunks

At first a chunk of a million rows had one id, under a source of its own, which kept the sequencer's work to one lookup.
So a file imported once plainly and once with `--bulk` counted twice. The help text warned of it, but a warning does not
make a wrong weight right, and changing method is just what someone does when a plain import turns out to be slow.

| Option | |
|---|---|
| Refuse the second method for a source | The refusal has to come from the sequencer, long after the write was acknowledged |
| The lead reads each chunk and checks its rows | One machine would read the whole import, which is what chunks exist to avoid |
| **A chunk covers a range of ids** | Chosen (`4431f95`) |

The sequencer intersects the range with the ids that it has seen, and hands what they share to the worker that reads the
chunk. Both sets are runs in a Roaring bitmap. A unit test admits 5,000 chunks of a million rows, and then all of them again,
in 0.04 s, and the saved state stays under 2 MiB.

That was too short a test. A Roaring bitmap has an entry for every 65,536 ids, so 200,000 updates a second add eight million
a month, and the lead saves them all within a superstep at every cut. Now a block that has filled up is kept only as its
number, in a second bitmap (`283998b`), and a week at that rate saves in under a kilobyte. A source with gaps in its ids still grew,
and [sources](sources.md) tells what replaced the bitmaps.

The lead must know stream time without reading the chunk, so a chunk's record gives its latest time. At first that was taken
even if the row was a repeat. The lead now [reads a chunk](bugs/repeated-row-moves-stream-time.md) of which only some rows are new.

## Kafka feeds

A record's id is its topic, partition and offset, so the feed needs no transaction: it commits offsets late, and the cluster
drops what comes twice. The weak spot is a topic that is made anew under an old name, whose offsets start again. Kafka's topic
id would tell the two apart, but it would also make a mirror that keeps offsets look new, and count every call twice.
So the name stays the id, and `--source` changes it.
