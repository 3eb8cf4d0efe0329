# The backup of an empty cluster replaced a good one

## How it showed

`backup` of a new cluster replaced a good backup at the same path with 22 bytes, and exited 0. That was seen at 15e7778, with no script, and was mended in 7669cd4.

Reading that fix showed a hole: with `--overwrite`, a whole backup in a format that this release cannot read was replaced, as it would be after going back a release.

## Cause

At first the command wrote over whatever was there. Then it took every manifest that it could not decode for a damaged one.

## Fix

Replacing takes `--overwrite`, and the old backup must be an earlier one of this cluster, or the one that it was restored from. A manifest whose checksum is right and
which cannot be read is refused too.

## Test

`backup::a_backup_is_replaced_only_when_that_is_asked_for_and_only_by_a_whole_one` tries an empty cluster, an earlier position and a backup that fails. It was seen to
fail without `ensure_superseded`.

`backup::a_backup_that_only_another_release_can_read_is_not_replaced_but_a_damaged_one_is` plants a manifest of another version. It was seen to fail with that taken for
damage.

## Cost

After a change to a release that cannot read the last backup, a nightly job fails until that backup is moved or deleted.
