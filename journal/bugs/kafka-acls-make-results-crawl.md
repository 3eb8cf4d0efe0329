# Without a permission on a consumer group, results were seconds late

## How it showed

`kafka_acls_make_results_crawl`: an idle cluster showed an update after 1.26 s at the median, against 0.07 s with the permission.

## Cause

The library looks for the coordinator of a group that the log's readers never join. A reader took the refusal for a broken log, and made a new consumer each time.

## Fix

The reader passes over that refusal. The manual says what a login needs.

## Test

`a_login_with_no_permission_on_any_group_keeps_its_consumer`, which fails with the fix undone. The script exits 0.

## Cost

None.
