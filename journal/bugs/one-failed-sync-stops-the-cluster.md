# One failed sync of the local log stopped a process from ever appending again

## How it showed

`one_failed_sync_stops_the_cluster`: after one `ENOSPC` from a sync, the leader declared nothing more. With `--gateway`, that gateway refused every write and said that it was ready.

## Cause

After a failed sync the kernel may never write those pages, and yet call the next sync a success. So the writer called the log untrustworthy for the rest of its life. That did not even make the log safe:
another process could sync, and raise the mark over the same pages.

## Fix

A failed sync is an outage. Only what lies above the mark can have been lost, and none of that has been acknowledged. A descriptor whose last sync failed, or that has made none and so may have missed a failure,
writes the whole records above the mark again before it syncs. This relies on the kernel telling every open descriptor of a failed write, as Linux does since 4.13.

## Test

`a_failed_sync_is_an_outage_and_its_records_are_written_again_before_they_count`, which fails if the records are not written again. The script exits 0 both ways. No real power cut was tried.

## Cost

A descriptor's first commit writes others' unmarked records a second time.
