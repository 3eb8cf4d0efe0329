# A row that was imported and also fed or sent counted twice

**Superseded** by [spans and exact answers](../spans-and-exact-answers.md).

The developers admitted it in the manual.

## How it showed

A file of history was imported, and a new feed began at its topic's oldest record. Or a file had calls that a feed or a writer had sent. Each counted twice, and nothing said so.

## Cause

Only files have an index, and only the importer read it.

## Fix

**The feed second.** A feed holds each call that is no later than some file against that file's index. At an equal one it stops, until it is given `--same-calls` or `--anyway`.

**The file second.** The leader keeps the seconds at which it has calls from no file, as at most 1,024 spans. A row is refused if it is dated in one and the graph has its edge. No sent call passes both tests unnoticed once it counts,
and a file of other subscribers or other times needs no question. `--not-streamed` is the user's word that the calls differ.

## What was rejected

- A sample of the sent calls' keys refuses no honest file, but misses a small overlap with a large stream.
- The times alone would refuse every late file of another switch.
- Holding the API's writes against the indexes would put the store on the path of writes, and refuse two calls in one second from a writer whose ids say that they differ. So **a write that comes after the import still counts again.**

## Why a later write stays open

Two histories send the same requests: a writer repeats a call of the file, or it has a second call in the second at which the file ends. The right weights are 1 and 2, so no cluster can be right in both. It could only refuse the write and ask.
To refuse every such write, a gateway must know of every claim before it acknowledges. [A feed's way](feed-and-import-miss-each-other.md) needs a writer that sends again what the leader has voided, and an acknowledged writer does not. So each write would wait for the leader, and none would be taken in a recovery.
Refusing only what a gateway happens to know would turn away valid batches of writers that have no way to answer. That was not built.

## Test

`streamed_rows` and `feeds::imported`, in `api`, which failed without the fix. The first has the expected failure too.

## Cost

The leader compares each sent call's time with the newest span. A feed makes one more request for each batch, and reads leaves for calls as old as a file.
Beside a dense stream, a late file of the same subscribers needs `--not-streamed`. Calls that only an earlier build's checkpoint has are not compared.
