# A cluster that was sized as advised never repaired

Found by a developer (a model), comparing two pages of the manual, and reproduced by an independent tester (a model).

## How it showed

With 100 bytes of `memory_limit` for each of 18M edges on four workers, none was protected, and a loss took a new epoch.

## Cause

Pieces were dropped from 53% of the limit, to keep room for a plan that is rarely made. The guide also left no room for them, or for the lost share.

## Fix

Pieces now stay until 75%. Admission, pins, plans and the coordinator's estimate count them as room, since they give way. A full run cannot wait for that, so above 53% a worker drops them first.

The rule alone could not be enough. These are the fullest of four workers, in MiB, in single runs. The old advice gave `fraud` 436.

| | Loaded | With most pieces | Peak of a repair |
|---|--:|--:|--:|
| `fraud`, 18.2M edges | 294 | 366 | 586 |
| `suspicion` with fields, 17.5M | 292 | 406 | 709 |

So the guide gives a limit for repairs, summed over the survivors. With 125 bytes an edge `fraud` repaired, but memory was full for a few seconds as the spare joined. It says 140, and 180 with fields. No stream ran meanwhile.

Those figures left out the 40 MiB or so that an empty worker takes, so a small cluster still never repaired. With fields, 2.2M edges and four workers of 128 MiB, none was protected, and memory was full at times. The guide now adds 100 MiB a worker.
Sized so, clusters of 1.7M and 8.8M edges with fields each repaired a kill under 2,000 updates a second, and memory was not seen full.

## Test

`workers_with_the_limit_that_is_advised_for_repairs_with_fields_repair_a_loss` reads its figures from the guide. The rule has `pieces_are_kept_with_over_half_of_the_limit_in_use` and `pieces_that_one_worker_drops_for_a_full_run_are_made_again`.

## Cost

One more field in each worker's report. A burst can find pieces in memory that it was promised, which leaves more to the worker's last defence.
