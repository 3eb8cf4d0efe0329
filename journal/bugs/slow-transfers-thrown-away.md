# Transfers that shared a slow link were thrown away before they ended, for ever

## How it showed

`shared_link_to_the_store_stops_a_recovery`: the store sent 395 MB in 101 s, only 51 MB of it in downloads that were finished. `shared_link_to_the_store_stops_supersteps` has the same cause,
though it passed before the fix, since chunks are now compressed.

## Cause

Each transfer had 5 s and a second for each 2 MB, and then began again from its first byte.

## Fix

A download fails only on 5 s of silence, and asks for the rest if it had brought anything (`storage/src/store/transfer.rs`). The library does not show an upload's progress, so an upload goes on while its endpoint
answers look-ups, up to a limit that doubles whenever it is reached. A very slow upload can therefore be begun again a few times, but not for ever. A transfer that nobody waits for is stopped.

## Test

`a_slow_download_is_not_given_up`, `a_stalled_download_goes_on_from_where_it_was` and `a_slow_upload_is_not_given_up`. All failed without the fix.

## Cost

An upload that a live endpoint has lost is waited for at least four times as long as before. A slow upload adds a look-up about every second. A slow endpoint is no longer left for a quicker one in the middle of a download.
