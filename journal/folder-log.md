# A log that several processes share through a folder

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

**Limits.** A writer frozen during its copy into the page cache does hold the lock; the others' appends then fail as
unavailable until it thaws or dies. That happened in 88 of 1,519 freezes (6%) of a writer that did nothing but append,
and is rarer in proportion as a writer is idle. A power cut *and* damage to the very last synced group look like a torn tail. Deleting
the newest segment is noticed only by someone who remembers a later position.

That limit turned out to matter: a test froze a gateway just as a write reached it, and the other could not write for three
minutes. `up` now ends a node of its own that is stopped while others wait for its lock, within two seconds, and restarts it (`77e9f44`).
Nodes that are started by hand on a shared folder still wait.
