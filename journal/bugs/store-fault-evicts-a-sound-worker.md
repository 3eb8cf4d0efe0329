# A store that froze for one machine cost its replica a reload

Found by the project's own drill, and reproduced by an independent tester (a model).

## How it showed

The machine's worker was left out after 18 s, though it saved every checkpoint through a peer.

## Cause

Going through a peer passed the check only if the store had failed several machines.

## Fix

It always passes for a member. An idle worker is still kept out if only its machine has the trouble, since that costs no reload. A member whose checkpoints are not being saved is still replaced.

## Test

`a_member_that_saves_its_checkpoints_through_a_peer_stays`. The simulator's `sick-worker` required the eviction, and now requires saved checkpoints and no change of workers. `read-only-store` still requires the replacement.

## Cost

A peer carries that worker's uploads for as long as the trouble lasts.
