# `backup --overwrite` refused for good once all of the old backup's snapshots had been deleted

**Found by** the author (a model) of [the fix that it came from](backups-leave-out-cases-and-snapshots.md), who put it in the manual.

**How it showed.** A weekly backup was never replaced where snapshots were kept for less than a week.

**Cause.** A place with none of its old files was taken to be lost or unmounted.

**Fix.** A gateway leaves an empty mark in the place, which backups carry. While that is there, missing snapshots have been deleted. Otherwise the new backup takes the old one's over, and says so, until they are copied back. A missing case is still refused.

**Test.** `old_snapshots_may_be_deleted_but_the_last_copy_of_a_lost_place_or_of_a_case_stays`. It used to require the refusal, and now requires that a lost place's snapshots are in every later backup.

**Cost.** After a place is lost, backups keep deleted snapshots too until its mark is back.
