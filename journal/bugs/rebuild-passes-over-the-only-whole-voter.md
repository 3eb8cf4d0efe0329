# A rebuild passed over the only whole copy

## How it showed

A tester's script, `rebuild_passes_over_the_only_whole_voter`. Given five disks, of which one had all 3,000 calls, `rebuild` refused, and with `--accept-loss` kept 1,000.

## Cause

It took the copy with the latest term, and the old disks had held an election.

## Fix

It takes the control log that has the anchors, and the update log that has what that one served and what was anchored. Terms only break ties. Other copies fill in only as far as their terms agree. It may read each copy's control log.

## Test

`the_one_whole_copy_is_taken_though_the_others_have_held_elections_since_they_went_back`.
