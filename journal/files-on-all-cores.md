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
