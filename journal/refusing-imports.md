# An import that never decides in silence

This supersedes what [exact imports](exact-imports.md) says about other options and about records that come again corrected. [Imports, tried as daily jobs](imports-as-daily-jobs.md) supersedes a part of it.

## The problem

Equal rows were found exactly, and four ordinary things still went wrong with exit code 0.

| What the user did | What happened |
|---|---|
| Gave `--id` a counter that starts again | A call of two days later between the same numbers was dropped as a correction |
| Imported a file again, now with `--duration` | No hash covered fields, so none were added |
| Corrected one row of 1,000, and followed the printed advice | `--same-calls` gave 1,001 calls. With the first row changed, `--anyway` gave 2,000 |
| Read 100 shared rows in another zone | They missed the 66 sampled lines: 40,100 calls for 40,000 |

In each the importer guessed, or lacked a fact that it could have kept. Each file now has a *provenance*: its options as typed, a hash of its weights and fields, a hash of its folder, the lines rejected for their dates, and the files that it leans on.

## Other options

| Option | Why not, or why |
|---|---|
| An index of lines | It cannot be ordered by time, and one more column changes every line |
| Refuse every file whose options differ from those of a file in the window, until `--anyway` | A cluster with two zones would need `--anyway` for good, which turns the comparison off. Column names differ between honest files, so swapped ends would pass |
| Look for the same ends at a multiple of 15 minutes | Large files match by chance, so it needs a threshold. It sees only zones |
| **Read the new file again by the other file's options, and look those calls up** | Exact for any option, at one more pass for each set of options in the window |

A second reading shows nothing if one file has Unix seconds and the other local times. So the first file of another zone or region is still refused once, unless an equal row shows that the two fit. `--anyway` is harmless then, since no row is equal.

The options are taken from the parsed command line by name, and are parsed again to be used. A typed copy would have needed a stored form for zones and patterns, and a change for each option that the reader gains.

## Edits

A correction and two switches that saw nearly the same calls can be the same bytes, so no rule is exact. The first plan was that a known name with some of its rows, but not all, is an edit. It was both too narrow and too wide.

- A correction is often saved as `calls-fixed.csv`. But the index has each row's number, and an edit leaves most rows in their places, which two exports hardly do.
- `part-0.parquet` is the name of every partition, so the folder is kept too.
- A rolling export under one name is a documented use. It lacks only rows from before its own first.
- The black-box recorder reuses one name, and its random calls meet by chance. It would have been refused for ever, and so would any job like it.

An index has no entry for a row that was left out, so a correction among those shows only as a new row in an old place, in a file that has fewer of the known rows than it had. Without that count, a second late row in a sorted export passed for an edit. Under `--anyway` only files with the same path or several of the same sampled lines are compared, since large imports rely on that option to sort nothing.

An export that is made again in another zone shares no row with the first. But it has as many rows, and both of its ends have moved by the same quarters of an hour, which is cheap to see and rare enough to check against the index.

The hash of weights and fields is a sum, so that it can be compared for a copy in another order.

## Ids

An id now only tells equal calls apart. An option for corrections was planned in place of `--corrected-numbers`, but any such option drops calls whose ids were counted anew. Without one, a growing file with a single corrected record could never be imported again. So `--rejects` makes bad rows of such records. Leaving them out like equal rows was rejected, because a kill between the claim and the file of rejects would have hidden them. As bad rows they are found again by every run.

`--anyway` with a known id is refused. Counting it would have doubled the repeats of every job that gives both today.

Calls with one id were told apart by 15 bits of their time, so one reused id in 32,768 would still have passed. It is 31 bits of the whole key now.

## Dates

A file is known by its good rows, so what is good must not depend on when it is imported.

- An old row stays a good row, and is sent as a call from a number to itself. As a bad row it would have made a new file of every long one, each day.
- A file of only old rows is not claimed. Otherwise its second import would exit 0 as a repeat.
- A row after the window's end must be bad, and time makes it good. If its correction was imported meanwhile, it would count twice. The hashes of up to 64 such lines are kept, and they are rejected again. Line numbers were the first plan, but would have rejected a row that was mended in place.

## Spans

The importer no longer holds rows against the graph's edges. A file's first claim takes its span. All spans of a command are looked at before any claim, or a later file would be refused after the rows of an earlier one.

`--anyway` used to switch that check off too. It no longer does, since it is now the advice for a second zone, and following that advice must not double a feed's calls.

## What is left

Files of earlier releases have no provenance. A file in which every row has changed in some other way looks new. So does a correction that was renamed and also gained or lost rows in its middle, which `--same-calls` then takes.
