# An import beside a stream stopped at its own edges

**Superseded** by [spans and exact answers](../spans-and-exact-answers.md).

An independent tester (a model) found it by trying to break [the rule for feeds and claims](feed-and-import-miss-each-other.md). A file of 4,000,000 rows shared times, but no number, with a stream that went on. It stopped after 2,097,152 rows, and was refused when run again.

## Cause

An importer looks at all rows before its first claim, and again after each claim if anything has been streamed since. Any call counted, even one dated hours after the file's last. By the second look, the graph had the edges of the file's own first rows.

## Fix

The leader remembers the last position that had a streamed call of each minute, for up to 256 minutes, and one position for all that it has forgotten. A row is judged again only if a call of its minute may have come since the first look. This decides nothing that is applied, so no checkpoint has it. It costs the leader a comparison for each streamed call, and an insertion into a small map when the minute or the batch changes.

One position for each span of streamed times would not do, since a steady stream makes a single span of the file's times and the present.

## Test

`streamed_rows::an_import_does_not_stop_at_its_own_edges_for_a_stream_that_goes_on_at_other_times`, which failed without the fix. Another there shows that a row which is streamed after the first look is still refused.

## What stays open

The graph does not say whose call made an edge. So an import among streamed times can still stop at its own edges, and need `--not-streamed`, if it is run again after an interruption, or if meanwhile the stream sends calls of its rows' minutes or of hundreds of others, or the leader loads a newer checkpoint. Passing over the edges that the import has made would let a streamed call of such an edge count twice. `open_bug_an_import_stops_at_its_own_edges_for_a_stream_that_goes_on_at_its_times` shows it.
