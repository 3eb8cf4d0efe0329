# The allocator

Two things are asked of it. A thousand workers on one machine must stay small. And freed memory must leave the resident
set, because a worker near its memory limit makes the cluster refuse inserts until that figure falls.

I began with mimalloc (`79abe57`), believing that it returns memory within a second. It does so only in the course of further work. A
throwaway program allocated a 512 MB array and 50,000 blocks of 0.1 to 20 kB, freed them, and then made one small
allocation every 100 ms, as a worker that only sends heartbeats does. Resident MB, the same within 1 MB in two runs except
where shown (mimalloc 0.1.52, tikv-jemallocator 0.8.0, transparent huge pages on `madvise`):

| | At start | Peak | 3 s after freeing | 15 s after | Filling a fresh buffer of 1 to 4 MB |
|---|---|---|---|---|---|
| glibc | 2.4 | 954 | 441 | 441 | 94, 131 µs |
| mimalloc | 10.3 | 1,018 | 1,018 | 1,018 | 81, 85 µs |
| mimalloc, no huge pages | 2.8 | 997 | 997 | 997 | 83, 89 µs |
| mimalloc, purging at once | 10.4 | 1,014 | 16 | 19, 17 | 531, 538 µs |
| jemalloc | 3.3 | 1,028 | 516 | 516 | 87, 109 µs |
| **jemalloc, background thread, 2 s decay** | 3.3 | 1,029 | 11 | 11 | 85, 96 µs |
| the same with huge pages | 6.9 | 1,052 | 227, 221 | 14 | 83, 86 µs |

Only jemalloc's background thread (`bbed61c`) returns memory without making every large buffer fault its pages in again. It costs a
sleeping thread in each process, and a C build.

Workers now return large blocks at once and share an arena between threads: see [layout](layout.md).

Huge pages are off, as they double an empty process. They may pay on large workers: a dependent random read in the array took
150 ns against 218 in one run, and 228 against 270 in the other. `MALLOC_CONF=thp:always` turns them on.

## The C libraries

At first jemalloc served only Rust. A rehearsal of the soak then showed a gateway's memory stepping up after every
`tidewater verify`. Each reading of the log makes a Kafka client, whose threads allocate through glibc. Threads and files did
not leak, and `MALLOC_ARENA_MAX=1` nearly ended the growth, so it was freed memory in glibc's arenas. Resident MiB of a gateway:

| Readings of the log | 0 | 10 | 20 | 40 | 60 |
|---|---|---|---|---|---|
| glibc | 43 | 78 | 90 | 110 | 120 |
| glibc with one arena, on an earlier commit | 39 | 49 | 50 | 51 | 55 |
| **jemalloc as `malloc`** (`c19b76d`) | 43 | 57 | 59 | 61 | 62 |

One arena would have all of librdkafka's threads share a lock. With jemalloc, two gateways together hold about 3 MiB more under
load. Six pairs of runs on two cores of a very busy machine could not tell the two apart in CPU time or freshness.
