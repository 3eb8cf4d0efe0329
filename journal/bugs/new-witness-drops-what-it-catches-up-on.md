# A witness kept no copy of what it caught up on

Found by an independent tester (a model), reading the code of the witnesses.

## How it showed

With 75 MiB of log after the newest checkpoint, the coordinators got new disks one at a time. Each then held 11 MiB, and `rebuild` failed.

## Cause

A witness may not sync until it has read as far as the others' anchors. It threw its records away at every 64 MiB, trusting that others had them.

## Fix

It keeps their checksums, and reads and writes the records again before its first sync (`witness/backfill.rs`). The disk's note of anchors stays as it was meanwhile: with a lower anchor, a new disk would pass for one that remembers.

A new witness also starts at the checkpoint that a rebuild would use, and not at a shadow's.

A disk that is reset for damage while its witness runs still loses its copies.

## Test

`a_witness_keeps_all_that_it_catches_up_on_with_a_new_disk_an_old_one_or_half_a_backfill`.

## Cost

A witness that is over 64 MiB behind reads that stretch twice before it votes, and holds 24 bytes for each record of it.
