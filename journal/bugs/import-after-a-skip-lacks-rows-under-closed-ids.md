# After a skip, an import exited 0 without lost rows whose ids were closed

## Who found it

An independent tester (a model), following the operator's remedies. This is what [its first fix](import-after-a-skip-exits-0-without-the-rows.md) left.

## How it showed

A file's ids were closed, as a rival importer closes them, and the file grew. One of its chunks was then lost and skipped. Importing it again sent nothing. Had it not grown, the rows after the lost ones would have counted twice.

## Cause

The closing and the next claim were logged while the chunk still counted. Read without the chunk, they claim rows that were never applied.

## Fix

The leader sees both: a gap among the rows at the closing, and a claim whose offset takes more rows for applied than were. It keeps those rows as lost, and lists them. The importer sends just those under the source `lost:import:…`, by their numbers, so that this too may be repeated. Closed ids stay closed, and every log replays to the same graph.

## What was tried

Voiding the closings that follow a skipped position was weighed. A silent importer's late rows would then count beside its successor's.

## Test

`an_importer_is_told_to_send_just_the_lost_rows_whichever_they_are_and_whenever_ids_were_closed`, over 512 histories, and `whole_imports::a_file_whose_ids_were_closed_brings_back_what_a_skip_has_lost`, which was an expected failure.

## Cost

A field at the end of the checkpoint's sequencer. A file that only 0.1.0 has imported, and whose ids an operator closed by hand, has no claim and is not covered.
