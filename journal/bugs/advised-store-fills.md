# A store of the advised size filled under a steady stream

Found by an independent tester (a model), running a cluster on S3.

## How it showed

With `suspicion` and call fields, a store with half as much again as the guide advised refused every checkpoint.

## Cause

The guide's 30 bytes an edge were measured without fields, which more than double a base. Three or four bases are kept, each with deltas of up to its own size.

## Fix

The guide gives 100 bytes an edge and replica for fields. With 1.75M edges and 10,000 updates a second for 110 s, the store peaked at 88: 30 of bases, 46 of deltas and 12 of the import. That is one run, on a busy machine. The tester saw up to 80, and once 163 on the disk of a SeaweedFS that had yet to free what was deleted.

Whether this is why the store refused checkpoints in [the drill](../drill.md#at-the-full-size) is not shown.

## Test

None in the project. The tester's script passes with the new figure.

## Cost

None.
