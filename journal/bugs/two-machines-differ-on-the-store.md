# Of two machines, one with a copy of the store is not left out

## How it showed

The documents admitted it. In `two_machines_differ_on_the_store`, one of two machines is restarted with a copy of the store. Supersteps went on, but for 45 s no checkpoint was saved and nobody was left out.
With a third machine, the one on the copy was left out within seconds.

## Cause

[Each machine has one vote](one-machine-outvotes-the-store.md), and a fresh copy has the same mark and checkpoints as the original.

## Fix

It was first argued that neither store has anything that the other lacks. But a copy's objects were written at another time, or to other inodes. So the cluster *seals* its mark, with an empty object that is named after the mark's time and tag. In a tie, stores without that seal do not vote, unless one has a newer checkpoint.

A store that all nodes have moved to is sealed anew. A copy of a whole disk keeps its seal, so that tie remains, and nothing is saved until the mount is corrected.

## Test

`of_two_machines_the_one_with_a_copy_of_the_store_is_left_out`, and `a_tie_goes_to_the_only_sealed_store_unless_that_is_behind`.

## Cost

One more object, two more looks at the store as a node saves its first, and a second round of questions in a tie.
