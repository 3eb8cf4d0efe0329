# Half of the edges ending at once can cost an epoch

Found by an independent tester (a model), adapting the script of an earlier bug.

## How it showed

A worker at about 105 of 150 MiB peaked at 164 to 178. In about half of the runs it gave up its epoch as out of memory. It stayed within 1.25 times the limit, and the cluster recovered by itself.

## Cause

Samples of its memory show that the expiry and its full run fit. The peak comes a second or so later, adds 40 to 50 MiB, and ends below where it began.
That looks like the compaction which follows, for which `can_copy` would allow about 35 MiB. It is inferred, and not confirmed.

## What was tried

Turning repairs off changes nothing. No cure was built. A higher estimate alone may keep a nearly full worker from ever compacting, which would be worse than one lost epoch.

## Test

`mass_expiry_costs_an_epoch`, which fails only in some runs.

## Cost

None.
