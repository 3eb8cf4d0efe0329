# One slow link between two workers was never noticed

## How it showed

The documents admitted it. In `one_slow_link_is_kept`, what the leader sends to one worker takes 200 ms. An update then showed after 2.4 s, where it had taken 0.03, and after 40 s nobody had been left out.

## Cause

A worker times its calls to several others, and the quickest counts, [so that one slow peer does not make it look slow](../sick-workers.md). So does the slow link between just two machines pass, since all workers share it.
A processor that is under about five times slower than the rest passes too.

## Fix

Once a second, a worker also times the peer that it was waiting for, and asks for that peer's own checks. If both are well and their link is over four times slower than their others, and over 160 ms for two round trips,
one end reports the link as its own result. The coordinator's rules are unchanged. The end that gives way is chosen by machine, and is never the leader's. It goes on timing that link while it is out, so it returns only once that is quick.

## What was tried

A table of all pairs grows with the square of the workers, and a sweep of all peers opens as many connections. Sampling the awaited peer looks only at links that a route uses, and finds a slow one first.
Routing the pair through a third machine would keep both ends, but needs routes that differ by term. It was not built.

## Test

`one_end_of_a_slow_link_is_left_out` replaces the script. It slows a link in one direction or both, between workers or machines. An earlier test required that nobody be left out for such a link, and now has a link that is only slightly slow.

## Cost

One sound worker, or one machine's, is out for as long as the link is slow. Each worker makes three more small calls a second.
A link is not blamed while either end waits for its processor. So the old script still showed the bug at a load average of 240, and passed once its processes had priority.
