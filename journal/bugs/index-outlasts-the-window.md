# The index of imported calls outlasted the window

Found by a model, reading `SECURITY.md` against the manual.

## How it showed

A month's file went into a cluster with a week's window. The keys of its first three weeks stayed in the store, where any writer could test a guess against them. The leader kept the file's runs for good, each with two real keys.

## Cause

A leaf is deleted once its latest call has left, and leaves were cut only by size. Nothing expired the runs.

## Fix

The importer also cuts leaves at each step of the window. At each step the leader drops the runs of the files that have wholly left, and lists them as empty, so that such a file is still known and may grow.
Taking the file's index away would have had the next import build it again.

Sources are still never forgotten, since an id applies once for ever. The control log's snapshot was looked at too. It grows with the workers and not with age, and 40,960 of them fit, so it was left as it is.

## Test

`indexes::no_key_of_a_call_outlasts_it_by_more_than_a_step_in_the_store_or_by_a_window_in_the_leader`, which failed at its first half without the fix.

## Cost

A run has up to ten more leaves. An earlier build's `import` takes one with over 64 for damaged.
