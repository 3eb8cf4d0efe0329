# An import took scattered wrong dates

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

A file had a week of 200,000 calls, and 500 at random in the next nine days. The import exited 0, and left about 400 edges.

## Cause

The importer had a judge of its own, which looked for stray rows only behind an empty slice of time. A user's own loader had no judge at all.

## Fix

The importer uses the leader's rule. The same file now exits 3, and leaves 173,387 edges.

A batch with `import=` may wait as any other does, and the gateway judges a chunk as the importer judges a file. `trust_times=true` turns both off.

## Test

`leap_guard::patterns` and `wrong_dates::random_patterns_of_wrong_dates_leave_most_of_the_graph_by_every_way_in_however_often_they_are_sent`.

## Cost

A loader that relied on never waiting must pass `trust_times=true`. Without that, a chunk whose dates are in question waits for the leader.
