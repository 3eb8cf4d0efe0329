# With tokens, only the first file of a first import was placed

## How it showed

In `tokens_cut_a_first_import_short` the import stood still after its first file, until the preview took it to be over. The script exits 0 since 7669cd4.

## Cause

A token's first write of a source waits for the leader's answer to its claim, and the leader answered nothing while it previewed.

## Fix

The leader answers from the preview's copy of the sequencer.

## Test

`imports::a_first_import_shows_as_a_whole_and_holds_up_no_question_about_sources` asks about a source during the preview, and requires that no edge shows yet. It was seen
to fail with no answers during the preview.

## Cost

None.
