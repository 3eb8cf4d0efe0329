# Imports, `run` and `verify` on all cores

`benchmarks/machine/files.py` writes the same calls in eight forms. Checking 2.25M rows with `import --dry-run` showed where the gaps were.
These are seconds, in one run each on 12 cores of a crowded machine, before as a release build and after as a development build.

| | CSV | gzip | Parquet | JSON | With fields | `+447…` | `07…` | `447…` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `b8781cd1` | 0.75 | 1.03 | 0.67 | 1.69 | 1.22 | 32.8 | 28.1 | 73.7 |
| After | 0.15 | 0.38 | 0.28 | 0.36 | 0.51 | 1.22 | 0.81 | 1.12 |

For every form, `run` wrote the same bytes as `b8781cd1` and an import gave the same checksum, on 37,699 rows.

## Phone numbers

- The release profile built `regex-automata` unoptimised, as code that runs only at start-up. 200,000 rows of bare numbers took 5.0 s of CPU, and 1.5 s in the development build, which optimises it.
- Each way of writing a number is now parsed once, and kept in a cache of 7M numbers at most. A file of calls names a subscriber many times, and an import reads it twice.
- **A cache by prefix** would serve files whose numbers never repeat. But a few of the library's patterns depend on the last digits, so it would not be exact. **Building numbers without the library's parser** has the same flaw: which prefix it strips cannot be asked.

## Reading

One thread decompresses a file and cuts it into blocks of 4,096 records, a pool decodes them, and the caller takes the rows in order. So ids, rejects and hashes needed no change.
Splitting a file by offsets would remove that thread too, but serves only uncompressed text. When the first ambiguous number settles the file's convention, the blocks ahead are decoded again.

## Sending

Batches go one at a time, because resuming relies on the applied rows being a prefix. That is 10,000 rows for each acknowledgement. Chunks have the same ids, so a first import of 250,000 rows now goes in chunks unasked.

## `run` and `verify`

The reference keeps calls and activities in 128 shards by caller. Ids, leaps and stream time are still judged in sequence, and each edit carries the window as it was then.

## What is left

The cluster's own part of a first import is unchanged: previewing, planning, loading and the full run. Its profile is flat. The largest entry is `unmoved_row_of`, at 6% of the computing threads.
A gateway unpacks each chunk again as it logs it, and chunks are logged one at a time.

## Against the release

Release builds of 0.1.0 and of `fe344fe6`, which has other changes too, took turns on 32 cores, with the local log. The host starved the first run of 0.1.0, which is left out, and slowed the last of `fe344fe6`. Both gave the same checksums.

```sh
benchmarks/machine/files.py BINARY large --seed 8812 --subscribers 1500000 --forms ids.csv --commands run import verify
benchmarks/machine/files.py BINARY small --seed 8813 --subscribers 50000 --workers 8 --forms ids.csv.gz ids.parquet bare.csv
```

| Seconds | 0.1.0 | `fe344fe6` |
|---|---|---|
| Large: an import, until it is durable | 15.6, 15.2 | 4.4, 4.8, 5.2 |
| Until reads show it, against a target of a third | 22.2, 21.4 | 8.6, 9.4, 10.2 |
| `run` | 6.9, 7.5 | 4.2, 4.3, 6.2 |
| `verify` | 12.5, 10.3 | 6.4, 7.1, 7.2 |
| `verify --full-run`, against a target of a quarter | 1.07, 1.16 | 0.72, 0.85, 0.78 |
| Small, bare numbers: an import, until reads show it | 37.7, 36.2 | 1.05, 1.14, 1.25 |
| `run` | 12.0, 11.7 | 0.41, 0.46, 0.46 |
| Small, gzip: an import | 0.97, 0.98 | 1.01, 1.22, 1.03 |
| Small, Parquet: an import | 0.96, 0.89 | 1.05, 1.05, 1.10 |

Both targets are missed, except for phone numbers. Small files of plain ids are shown about a tenth later than before, and `run` takes 0.3 to 0.4 s on them in both builds. None of these changes touches the full run.
