# Half of the edges ending at once could cost an epoch

Found by an independent tester (a model), adapting the script of an earlier bug.

## How it showed

In `mass_expiry_costs_an_epoch`, a worker at about 105 of 150 MiB peaked at 162 to 182, a second or so after the expiry's full run. In about half of the first runs it gave up its epoch as out of memory, and the cluster recovered by itself.

## Cause

The journal of changes since the last checkpoint could grow to 32 MiB whatever the limit, and with fields to the size of all activities. The expiry nearly filled it. At the next barrier it was saved as a delta, which joins its parts into a second copy and compresses them into a third.

## What was tried

Compaction was blamed at first, but none was under way. Turning repairs off changed nothing.

The peak came with a base and with migration steps, which would make the base's pages exist twice. So migration was made to wait for bases while memory is full. The peak stayed, and came even while no superstep ran, which left only the delta. That change was dropped.

## Fix

A journal may take 5% of `memory_limit`. One that outgrows that gives way to a base, as it always has, and a base is saved a part at a time. In four runs the script's worker then peaked at 113 to 128 MiB, and kept its epoch.

## Test

`changes_that_would_take_much_of_the_memory_limit_give_way_to_a_base`.

## Cost

Under a small limit, a burst of changes takes a base sooner.
