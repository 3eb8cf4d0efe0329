# One id for a call in a feed

## The problem

A record's id was its partition and offset. A record that the mapping could not read went to the dead letters, and its id was closed so that it would not
stay a gap. `--recover` then applied the letter under a second id, its offset among the letters. Each way of getting those two ids out of step was a defect:

- After a restore the cluster had forgotten both. The feed applied the record, and the next recovery applied its letter too.
- A recovery with a mapping that was still wrong closed the letters' ids, so the next one applied nothing and reported success.
- A call that was applied just before a crash, and that a successor with another mapping turned away, counted twice. The manual admitted this one.

The feed also went on after it had logged that its topic was made anew, dropping every call as a repeat, and after retention had overtaken it.

## The options

Whether a letter may still be applied is one bit for each letter. Something has to keep those bits, and must go back with the graph in a restore.

| Option | Why not, or why |
|---|---|
| Two ids, and the feed skips any record that has a letter | Kafka is not restored with the cluster, and every start would have to index all the letters first |
| Two ids, and a logged record that moves the right to count from one to the other | It needs no gaps, but it is a new kind of record for the engine, the reference and both checkers |
| One id, and a feed that always resumes at its lowest open id | One bad record would make every restart read a week of calls again |
| One id, with the place kept in the consumer group beside the cluster's id | After a restore or a new mapping it is the option above |
| **One id that stays open, and a second source that says how far the feed has read** | Chosen. Both are in the cluster, so a backup has them as of one moment |

None of the losers was built. With one id, trying a letter can do no harm, so every feed now tries all its letters, always. That replaced a procedure of three steps in a fixed
order by a restart. `--recover` is left only for a topic that needs two mappings at once.

The mark of how far the feed has read is the one thing that could hide a lost call: a batch is acknowledged, the cluster is restored, and the mark lands in the new cluster.
A client keeps to the cluster that it met first, so that request is refused, and the feed starts again from what the new cluster says.

## What it costs

Each stretch of letters is a gap, about 35 bytes in the leader, and a source may have 100,000. A topic in which one record in a thousand is junk fills that in
eight minutes if one partition carries 200,000 records a second. Before, junk never stopped a feed. But a feed cannot tell junk from the calls of a producer that has renamed a field, and giving
those up unasked loses calls. So by default it stops and says so, an alert warns of it first, and `--give-up-after` is the operator's word that they are junk.

An operator with both junk and misread calls mends the mapping and gives that option in one restart. The feed then gave the old letters up before it had tried them, and logged that they were applied.
Trying them all before following the topic would keep the scores stale for as long as a week of junk takes to read. So until they have been tried, a feed gives up only the letters that it has set aside itself.
An id that was given up looks like one that was applied, so a further source marks how far that has gone, and `--recover` no longer vouches for the calls below it.

## Knowing a topic

Offsets do not give away a topic that was made anew, once it has grown past the old one's end. A checksum of the last record read would, unless retention had taken that record.
Kafka's own id for a topic always does. The Rust binding does not show it, so the feed asks the C library, in two `unsafe` blocks. It keeps the id in the cluster, as the lowest open id of a source.

Retention is harder to see in a running feed. The library can move a consumer whose place has gone to the oldest record, but that jump looks like a transaction's marker, and the first
version asked Kafka about every gap. Now the library is told never to choose a place, and reports that it has none. The feed then asks the cluster where it stands, and Kafka what it still has.

## The test

`feeds::histories` plays random histories on a real Kafka: transactions that commit or abort, three mappings, several feeds at once, kills, recoveries, and restores from any earlier backup.
Every call has a caller of its own, so the graph is a plain count. On its first run it found a crash of the feed after a restore, in the figures that it keeps for monitors.

On an overloaded machine it found a second fault, a feed that stopped for no reason. A new group has no offsets, so the library asks for the oldest, and the feed then moved it to where the cluster stood.
If the answer came after that move, the library asked again half a second later and went back to the oldest record. That was the other reason to stop it from choosing places.

## The place of a feed of alerts

It was a bare superstep number. A restored cluster had lower numbers, so the feed waited until they caught up, and then went on without a gap. The place now names the cluster.
Refusing another cluster's place, as reads do, would have left every subscriber to write the same code for starting again. A gap is something that they must handle already.
