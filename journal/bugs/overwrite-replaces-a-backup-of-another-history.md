# After a return to a cold copy, a nightly backup deleted the last copy of later updates

## How it showed

An independent tester (a model) found it, trying the operator's tools. Once the returned cluster's log was as long as the old backup's, `--overwrite` replaced it, and 0 of 20 calls were left.

## Cause

An equal identity and a position that was not lower were taken for the same history. A cold copy keeps the identity.

## Fix

A gateway leaves an empty object in the store for each backup that begins, under the number of losses accepted so far. A cold copy's store lacks the later ones. A backup without such a note is replaced only if the log leads from its running checksum to the new one's. If that part is trimmed and an earlier release made the backup, an earlier release must have made one in this history that went as far. The first attempt asked only for any backup that went as far, and a second tester unlocked it with a backup to another place.

Nor is a backup replaced by one that leaves out a record that it has, or whose indexes could not be read.

## What was weighed

Checksums alone fail on a trimmed log. Digests in the control log would need a bound, since every snapshot carries them, and hourly backups would push a yearly one out.

## Test

`overwrites::a_backup_from_after_a_cold_copy_outlasts_the_return_to_it_and_one_from_before_is_replaced`, and the others in that file.

## Cost

An empty object for each backup, which is never deleted. A backup that was made while the store was down cannot be overwritten once the log after it is trimmed.

## A second backup in the place

An independent tester (a model) upgraded, went back as the changelog says, and upgraded again. The earlier release does not see numbered manifests, and had written its nightly backup beside one. The next `--overwrite` compared only the last, and deleted both.
Now each must pass. `a_backup_beside_which_an_earlier_release_has_written_is_not_deleted_unless_it_too_may_be_replaced` tests that.
