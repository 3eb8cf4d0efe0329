# Imports, tried as daily jobs

This adds to [an import that never decides in silence](refusing-imports.md), and supersedes what that says of the lines that are rejected for their dates, and of a renamed correction.

Someone who had not written the importer's refusals read them for ways round, and then ran jobs on real processes with default settings. Those were daily folders, growing CSV and Parquet, rolling and cumulative exports, daily totals, killed imports, both guides' first imports, and all of that across an upgrade.

## What was wrong

| What the job did | What happened | Now |
|---|---|---|
| Exported the last days' totals again, of which one had grown | `--same-calls` dropped the new calls, with exit code 0. A corrected duration in an overlap went the same way | Exit code 3 |
| Gave `--same-calls` every day, and had a row rejected for its date | The next run took the row, beside its correction. So did a later export that still had it | It stays rejected |
| Saved a correction under a new name, with one row fewer or more | The printed `--same-calls` counted both rows | Refused as an edit |
| Exported a file again with every number changed, or in another zone and longer | Every call counted twice | Refused |
| Named a field for a file that an earlier release had imported | Exit code 0, and a note | Exit code 3 |
| Followed the advice for a second zone, with files that overlap | `--anyway` would have counted their shared rows twice | The advice is for one file alone, and is not given if it has a known file's rows |
| Followed the advice for a corrected record with an id | `--rejects` left a file that lacked a row, which was refused as an edit | It works |
| Followed the advice `--before`, for a file that begins among streamed times | No row was left | It is offered only if some would be |
| Exported the last records in the order in which their calls ended | Refused as an edit, since the rows that it had lost were not just the earliest | It may lose its first rows by their places too |
| Went on with a growing file after an upgrade, or gave a zone with `--epoch utc` | Asked about a second zone | Not asked |
| Had minutes or hours since 1970, or days under `--milliseconds` | Dated 1970, with a warning | Refused, with the unit that reads them |

## Weights and fields in an overlap

A file's hash of its contents shows a change only if the new file has all of its rows, and a rolling export never has.

| Option | Why not, or why |
|---|---|
| Put the weight into the key | The two rows would no longer be equal, and both would count |
| Hash only the rows that a file brought | It misses the first overlap of a job, and any file that has partly rolled off |
| Compare the sampled lines | It misses a single row, and a column that is never read would raise the alarm |
| A wider entry | A fifth more in the store, for one row in a thousand |
| **The eleven bits that a row's number leaves free** | Nothing grows. A call with fields has the weight 1, so one bit says which of the two the other ten are |

It is reported and not refused, since the cluster could not take the change anyway, and the new rows should not wait. Fields are compared only between columns of the same names, because two switches give one call different cells.

## A row that was rejected for its date

The first plan was to let `--same-calls` take it only without `--rejects`. But a job that has no `--rejects` is run once by hand with it, and then takes the row the next day. Any option may be a standing one, so none takes it, and a file that has only such rows does.
The hash is now that of the call and not of the line, since no line of Parquet survives a new export.

## Fields of an earlier release's file

Nothing was kept of them. Exit code 3 for every such file would fail each job that imports its folder again, for a whole window. So the importer reads the activities of the callers of the sampled lines. One that lacks what its call would have added proves the loss, so this raises no false alarm.

## Handsets: there is no rule by arithmetic alone

[The rule for handsets](one-handset.md) leaves out numbers that look made up, which looked like special pleading. But fifteen digits that end in 0, where the check digit is another, have two meanings. 352099001761480 is how the network sends 352099001761481. 350000000000010 is not 350000000000014 in data that counts up by one, which the released manual allowed, and whose results an upgrade must keep. Luhn's formula says the same of both pairs.

| Rule | What it breaks |
|---|---|
| Always join the spare digit | One made-up handset in ten is merged with a neighbour, in stored calls too |
| Never join it | The commonest second form of a real IMEI stays a second handset |
| Join it only in new calls | The same merging for new data, and old calls stay apart from new ones |
| Decide by the other numbers in the file | A write has no file, and one handset would depend on its company |

So only the likelihood of the other digits can decide, and the exception stays. It never merges two real handsets, since those differ in their first fourteen digits.

## The test of an import that is held back

The leader waits for an import only in a full run, which a superstep becomes if it finds over 50,000 updates. The old scene sent batches of 10,000 one at a time, and relied on six of them arriving during one superstep. Since a gateway now follows the log to learn each write's outcome, batches come more slowly.
With each superstep's updates logged, the backlog passed 50,000 in one run of three, and in all three with that wait taken out. So the scene had always been a race, and no fault of the system.
The new scene begins the full run with a chunk. With the importer's early end taken out it fails, at 1,060,000 rows, so it is as strict.

## The other tests that had changed

- The tests of stray dates in files have successors in `import_dates.rs` for each harm. One had become looser: a rejected row used to need two options, and then only `--same-calls`. That is the second fault above.
- The test of corrected records appended them, where a real export changes them in place. That hid the fault in the advice for ids.
- The others ask as much as before, or follow an intended refusal: ids in all their forms, a copy with other weights, `--until` for `run`, `--epoch` with a zone, `%Z`, and counters that look like days. The two that strip a file's provenance play an earlier release, as they should.
- The black-box recorder no longer reuses one name. `edited_files.rs` covers a reused name with rows that are equal by chance.

## What is left

- An earlier release's files have no options, rejected dates or contents. An overlap in another zone is found only by their sampled lines.
- A correction in a rolling export whose name changes looks like another switch's export, unless both have ids.
- The report of lost weights and fields comes from the run that claims those rows. If that is killed after its claim, the next does not repeat it.
- A rolling export under one name is read once more for each earlier export that it meets.
