# A feed and an import could miss each other's calls

Superseded by [a feed's marks](../feed-marks-with-their-calls.md): a feed no longer compares its calls with rows.

An independent tester (a model) found three ways past the check that a call is not both fed and imported, by reading it. Each doubled 100 of 100 calls.

| Scene | Cause |
|---|---|
| A feed with `--same-calls` gets calls while a large file that has them is being imported | The importer looked for streamed calls once, before its first claim, and the feed sees only claimed rows |
| A file is imported beside an idle feed, and the worker pauses for a second at the feed's next batch | The feed took silence for no new files. Even an answer could be old by the time that its batch was logged |
| Calls wait for a leap of stream time, and a file with the same calls is imported | A waiting call has no edge yet |

The same tester saw that a feed with `--same-calls` exited with 78 at a row that was claimed and not applied, and advised the option that it had.

## Fix

One rule: **of a claim and a feed's batch, whichever the log has second must have seen the first.**

- A batch names the position as of which it was held against the files. The leader gives it no effect, and uses none of its ids, if they have changed since. The feed keeps each batch until the leader has said, sends it again if need be, and moves no mark past it before. The reference has the same rule, for `verify`.
- An importer looks at the streamed calls after each claim, before it sends those rows, and so does one that finishes another's claim. If it refuses, it gives the claim up. A row that is dated among waiting calls is in doubt without an edge.
- A feed waits at a row that is claimed and not applied, until the import has sent it or given it up. It logs how to end an import that has died.

## What was rejected

- Waiting for the leader's answer before each batch leaves the time between that answer and the append, which a frozen gateway makes as long as it likes.
- Waiting for it after each batch would hold a feed to one batch for each superstep.
- A feed that revokes a silent importer's claim lacks the token as a rule, and would spoil an import that only waits for the store.

## Test

`feeds::imported::a_call_counts_once_however_the_steps_of_a_feed_and_an_import_fall`, whose six scenes all failed without the fix, and two in `streamed_rows`, for a killed importer and a waiting call, which did too.

## Cost

A feed's batch is a new kind of record. Each claim makes feeds send their last batches again, and calls of a feed that then falls idle show up to five seconds late. A feed keeps up to 250,000 calls, and letters are recovered a batch to a superstep.
An import makes one more request for each claim. Its own earlier rows' edges can put later rows in doubt, if those are dated among streamed calls and the stream goes on or the import was interrupted. It then stops part way, and needs `--not-streamed`.

Both costs proved to be stops, and were narrowed: see [the feed's](feed-stalls-beside-imports.md) and [the import's](import-stops-at-its-own-edges.md).
