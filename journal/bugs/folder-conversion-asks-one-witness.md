# A folder was converted on the word of one witness

## How it showed

A tester's script, `folder_conversion_asks_one_witness`. The log's disk had gone back, and the coordinator that had missed the last writes started first. The upgrade kept 1,000 of 3,000 calls, and verified.

## Cause

The first coordinator read only its own note, and the others found the folder converted.

## Fix

Each coordinator shows its note in the folder, for as long as it runs, and the folder is converted once enough have to meet every quorum of the earlier release. So the first of three waits for a second.

## Test

`a_shared_folder_is_not_converted_on_the_word_of_a_coordinator_that_missed_the_last_writes`.
