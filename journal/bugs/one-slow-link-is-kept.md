# One slow link between two workers is never noticed

## How it showed

The documents admitted it. In `one_slow_link_is_kept`, what the leader sends to one worker takes 200 ms. An update then showed after 2.4 s, where it had taken 0.03, and after 40 s nobody had been left out.

## Cause

A worker times its calls to several others, and the quickest counts, [so that one slow peer does not make it look slow](../sick-workers.md). So does the slow link between just two machines pass, since all workers share it.
A processor that is under about five times slower than the rest passes too.

## What was tried

Nothing was built. A coordinator would need the time of every pair, which grows with the square of the workers, and would then leave out a worker that is well. Only time is lost, and `tidewater retire` ends it.

## Test

The script exits 1, and its control 0.

## Cost

None.
