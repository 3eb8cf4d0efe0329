# A log that several processes share through a folder

**Superseded by [one-kind-of-log](one-kind-of-log.md).**

**The problem.** `tidewater up` must work with nothing installed, so its default log is a folder. Two gateways append
updates; the lead worker, the coordinators and the gateways append control records; others follow both. Any of them may be
killed or frozen at any moment, and the fault tests do exactly that.

**Options.** Only the last was built, so only it has figures.

| Option | Why not |
|---|---|
| A log server process | One more node whose freeze stops everything, and a network hop on every append |
| SQLite | Its write lock is held over the sync, so a frozen writer nearly always holds it; readers must poll |
| `O_APPEND` with no lock | A writer killed inside `write` leaves half a record with whole ones after it, which looks like damage |
| A lock around write and sync | A busy writer holds it almost all the time |
| **A lock around the write, none around the sync, and a mark** | Chosen |

The mark says how far the file is known to be synced. It lives in the segment's own header, so the next sync carries it
to disk at no extra sync, and after a power cut it is at most one sync behind. Whole records above it are adopted and a
broken one is cut off; anything broken below it is damage. Readers stop at the mark and sleep on a file-system watch.

**Measured** with `cargo run --release -p tidewater-storage --example log_speed -- FOLDER`: closed-loop writers over two
handles in one process, 24 bytes an update, on a 32-core machine that was busy with other work.

| Writers | Updates a record | Updates/s | Acknowledged, p50 / p99 ms | Read, p50 / p99 ms |
|---|---|---|---|---|
| 1 | 1 | 3,071 | 0.30 / 0.69 | 0.38 / 2.16 |
| 1 | 1,000 | 1.8M | 0.46 / 4.00 | 0.53 / 4.10 |
| 8 | 1,000 | 5.8M | 1.05 / 7.72 | 1.11 / 7.58 |
| 8 | 10,000 | 18.5M | 3.43 / 13.91 | 3.58 / 13.39 |

At the median a reader has a record 0.06 to 0.15 ms after its writer hears of it.

**Limits, as first built.** A writer frozen during its copy into the page cache does hold the lock; the others' appends then failed as
unavailable until it thawed or died. That happened in 88 of 1,519 freezes (6%) of a writer that did nothing but append,
and is rarer in proportion as a writer is idle. A power cut *and* damage to the very last synced group look like a torn tail. Deleting
the newest segment is noticed only by someone who remembers a later position.

That limit turned out to matter: a test froze a gateway just as a write reached it, and the other could not write for three
minutes. The first remedy had `up` kill a node of its own that was stopped while others waited for its lock (`77e9f44`).

## Leaving a frozen holder behind

Killing the holder was not enough. With two replicas, a frozen leader stopped the other replica's results until `up` noticed, up to two seconds later.
A node that `up` had not started stopped all writes for as long as it was frozen. And the tests had come to avoid the case, by thawing any node that they caught with the lock.

| Option | Why not, or why |
|---|---|
| Let any waiter kill a stopped holder | It cannot see into another container, and a log should not kill processes |
| Take the lock from a holder after a time | The holder thaws and writes over what others have acknowledged since |
| Append with no lock, each record naming the offset at which it expects to land | Losers leave junk that readers must scan past, and two busy writers can keep each other losing |
| Copy the segment to a new file, with a new lock | Up to 32 MiB to copy, and a second waiter can rename its older copy over the first's |
| **Seal the segment, and start the next** | Chosen. The usual path costs one more read of the header |

A waiter that has had no lock for 100 ms changes one byte of the segment's header, syncs, and makes the next segment start after the last whole record.
Every writer looks at that byte after it has written. If it sees no seal, any later one will find its records whole and keep them. If it sees one, it
reads where the next segment starts, which tells it whether its records count. So the time limit decides nothing but when a new file is made.

Two waiters can find different ends, if the holder thaws between their looks. Segments used to be named for their first position, so both would have made
one. They are now numbered, and only one file can get the next number.
