# A restore took the older of two backups after a return to an earlier release

Found by an independent tester (a model), reading two recent changes together.

## How it showed

After an upgrade, a backup, a return to the earlier release and its backup to the same place, a restore had 10 of 30 calls.

## Cause

The two releases' manifests were ranked by superstep. A restore puts those numbers far ahead of the clock, and an earlier release does not.

## Fix

A numbered manifest has in its name the digest of the unnumbered one that it replaces. Any other unnumbered one was written later, and counts.

## Test

`of_an_earlier_releases_backup_and_a_numbered_one_in_one_place_the_later_counts`, in which the later backup now has the lower superstep.

## Cost

None.
