# After a surge, no update seemed to show for three minutes

Found by a developer (a model), running [a surge on one machine](../drill.md#a-frozen-store-and-a-surge-on-one-machine).

## How it showed

In a fivefold surge from 40,000 updates a second, `tidewater bench` printed "In the last minute: 0 updates" three times. It did so again with 400,000 subscribers, fields, and two replicas of two workers under 512 MiB, on four busy cores.

## Cause

The report was false. The status, sampled every 5 s in that run, showed new supersteps every few seconds throughout. No epoch ended, no program was switched off, and no worker passed 342 MiB. A superstep takes no more of the backlog than the leader has read ahead, and the gateways held the writers back, so an acknowledged update waited at most 12 s.

So the backlog was the sender's, and four cores were too few to work it off within the run. The progress line counted updates by the second in which they were *due*. Once the sender was a minute behind, it counted none.

With the mended line, and `lcc` beside the score, the same cluster showed a steady 42,000 updates a second. That leaves next to nothing over a stream of 40,000, so the run still ended behind. From 14,000 a second, a fivefold surge of 25 s left results up to 15 s late, and they were fresh again about 20 s after it, with none missed. These are single runs.

The run at 40M subscribers, which never caught up, was not repeated. Its surge was twice its capacity, and its disks then filled.

## Fix

The line counts the updates that showed in the last minute, and gives their true delay.

## Test

`updates_that_show_minutes_after_they_were_due_are_progress`. `a_surge_is_held_back_and_then_results_catch_up_with_every_program_on` holds the cluster to its part, which needed no change.

## Cost

None.
