# After a rebuild or an upgrade, a standby's older settings ended a served program

Found by an independent tester (a model), running a rebuild and an upgrade with coordinators whose files differed.

## How it showed

A had asked for `fraud,wcc`, and B and C still had `fraud`. After a rebuild they started after A, and reads of `wcc` got 400.

## Cause

Neither rebuilt logs nor an earlier release's have the coordinators' [last starts](../who-decides-settings.md). So every first start asked, and the last won.

## Fix

The control state remembers the configuration that it had before any start. While that is in force by some coordinator's start, a listed witness's first start with another asks for nothing. Carrying the starts through a rebuild would not have helped an upgrade.

A standby that started before A still had its way until A started. So a new record, `StaleStarts`, names the coordinators that the cluster did not go by: an earlier release's standbys, or at a rebuild those whose last start differs from the settings. Their next start asks for nothing, if it lists another coordinator that is not named. `a_standby_with_older_settings_never_has_its_way_after_a_rebuild_or_an_upgrade` tests that.

A tester found that this also ignored settings that were edited at a rebuild. A rebuild now carries the real checksums, in `LastStarts`. An upgrade has none.

## Test

`inherited_settings_outlast_standbys_with_older_ones_in_any_order_of_first_starts`.

## Cost

One more field in the control log's snapshots. New settings that only a standby is given at that first start have no effect.

## Edits that were still ignored

An independent tester (a model) suspected that edits of a standby's settings are ignored after an upgrade. A unit test showed that they were after a rebuild too, which carried only the checksums that differed from the cluster's settings.
If none did, an edit counted only at the first coordinator to start. Otherwise the unchanged start of the one that the cluster had gone by undid it. Another tester saw that on real processes: a coordinator that had been down at the rebuild returned, and the served programs went back.

A rebuild now carries every checksum. An unchanged start still gives the new logs their site and supervision, unless another has done so. `one_coordinators_edit_at_a_rebuild_counts_wherever_it_comes_among_the_unchanged_starts` tests that.

After an upgrade nothing can tell. An earlier release kept a standby's settings neither in the log nor on its disk, so a file that was edited at the upgrade is the same bytes as one that has long been out of date.
Obeying it would bring back the bug above. So the changelog says to give changed settings to every coordinator. Such a standby [is now refused](../witnesses-that-cannot-know.md).
