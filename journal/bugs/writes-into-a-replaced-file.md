# Writes went into a deleted file after the local log was put back

## How it showed

`writes_vanish_after_the_log_is_put_back`: two gateways both gave out the positions 51 to 60, and 6,000 of 7,000 edges were served.

## Cause

Writers and readers kept a segment open, and never asked whether its name still led to it.

## Fix

A writer compares its descriptor with the path before it writes and after it has synced. A reader does so whenever it is at the end, opens the new file, and checks that the last record which it read is still there.

## Test

`writers_and_readers_move_to_a_file_that_is_put_back_by_renaming` and `a_reader_notices_that_its_file_has_been_replaced_by_a_shorter_or_a_different_one`.

## Cost

Four more calls of `stat` for each group of appends, and a copy of the last record of each read. Neither was measured.
