# Replacing a file in one step

## The problem

`--replaces` logged an undo, and then imported the new file as any other. Whatever came between left the cluster with neither: a kill, a store without room, or a stream that wrote into the span just freed, after which the new file was refused for good. Testers showed the last two on real processes.

## Options

| Option | Why, or why not |
|---|---|
| Make more checks before the undo | Mends the store's room, but no kill and no race |
| One record for the undo and the new file's first claim | Holds the span. A kill before the last row still leaves neither file |
| Import the new file first, and then undo the old | A kill leaves both, and shared calls count twice |
| One record that names all the new chunks | The leader, the read-ahead, backups and the copy of the log all take one chunk a record. Small files would need the store too |
| **Log the new rows first, to count for nothing, and let the undo's replay take them in** | Chosen. An undo replays from before the old file, and so passes the new rows anyway |

Only the last was built. The others fail on paper.

## How it works

The rows go under the source `staged:` and the new file's source. Such inserts are withheld unless a later record ends that stage. The record `Replace` undoes the old files, ends the stages, makes the new files known, and moves the span. It is conditional, as a claim and an undo are.

The rule needs no state: it depends on the source's name and on the undos ahead. So checkpoints and the control log keep their layouts, and to the control log an ended stage is one more undone source. An abandoned stage stays in the log, and never counts.

Each attempt has a source of its own, since a second one may leave out other rows. Its name also has the file's hash and the options that decide which rows count. A repeat is known by that, and by the old file having gone at the very position at which the new one came.

An importer that finds a file changed at the swap compares again, and stages again only if other rows are then to be left out.

## What it costs

- An interrupted replacement starts from its first row.
- The index of all new rows is stored before any is claimed, so it must fit the token's budget of 2 GiB.
- Nothing can hold a replay back as a writer is held back. So the gateway refuses a swap if the new rows might not fit the workers' memory beside the old. Charging only the rows beyond the old file's number failed: a file that was read with the wrong `--dst` has as many rows on far fewer edges, and mending it left the workers out of memory. The price is that a nearly full cluster must undo first.
- The new rows apply where they were staged. An expiry or a forget between that and the swap acts on them.

## The horizon of comparisons

Rows that had left the window were not compared, and their indexes were deleted. But an undo can take stream time back. The *settled time* is the latest time of any stream's call or any file that can no longer be undone, and indexes, spans and comparisons now go by that.

To compare everything since the settled time would have made a replay of a year's files read every earlier file's ids for each new one, and refuse ids that are used again a month later. So an import lowers its horizon only as far as its own span. The cost is that indexes stay for up to `undo_for` longer.

The leader keeps the runs of only the latest 1,000 files, and earlier releases have deleted theirs. The first version refused any file that met one of those, and a tester showed that one late row then shut a good file out of a long replay. Now a missing index refuses a file only if a single file has ended its times. If two wrong files have, and an index is missing too, an overlap can still count twice after their undo.

## What else testers found

- A new file inherited the rows of a file that it began with, though that one had left them out for the file being replaced. It now inherits nothing from a file that relies on an undone one, and its rows are compared one by one. `a_file_inherits_no_row_that_was_left_out_for_the_one_that_it_replaces` shows it.
- Of three cumulative files the second was replaced, and the first could then be undone, with the third's calls. Listing every ancestor would pass the limit of 16 within a month, so an undone file keeps its list, which the gateway follows. `a_file_goes_on_relying_on_the_first_when_the_one_between_them_is_replaced` shows it.
- A repeat ignored other options if the new file had another name, and brought that file back once it had been replaced in turn. `a_repeat_takes_other_options_and_brings_no_superseded_file_back` shows both.
- The guard against stray dates went by the old file's stream time, so one overlooked row emptied a replay. `a_stray_date_in_a_replacement_is_judged_without_the_old_file` shows it.
