# Rows that were never applied held results back, and steered a first import

## How it showed

In `repeated_chunk_freezes_results` repeated chunks held back all results for up to five minutes. In `repeats_steer_a_first_import` rows with used ids put the whole graph
on one worker. The scripts exit 0 since 7669cd4.

## Cause

The leader and the preview both counted rows before they found which were repeats or had left the window.

## Fix

[An import is declared](../files-and-imports.md#declaring-an-import), and only rows that have an effect earn any waiting. The preview has a copy of the sequencer, and
leaves out what the second reading will skip.

## Test

`applier::tests::repeated_chunks_neither_begin_a_full_run_nor_hold_one_open` checks which supersteps are run. It was seen to fail with every row counted.

`preview::tests::rows_that_will_not_be_in_the_graph_steer_nothing` previews repeats and old calls. It was seen to fail with old calls previewed.

## Cost

The log has two new kinds of record, for an import's beginning and end.
