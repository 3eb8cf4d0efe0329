# Changes that went unnoticed

This closes what [imports as daily jobs](imports-as-daily-jobs.md) and [feeds on trial](feeds-on-trial.md) had left. Each case was a guess that the program made in silence. Each is now a refusal or a mark where the bytes allow one, and the rest is in [the fault model](../docs/fault-model.md#input-with-two-meanings).
The options that lost were argued, not built. Nothing here was timed.

## A producer that changes

| Option | Why not, or why |
|---|---|
| Stop after 100 calls in a row without a field | The first 99 apply, and a campaign of texts stops a sound feed |
| Hold every record that lacks a field | Many producers leave out what is null, and a quiet topic would wait for its next call |
| Judge durations by the last 20 | Eleven calls of three hours that end together are just what revenue share fraud looks like. They must not stop the feed |
| Hold every duration of hours until a short one follows | With 2% of calls left open, one batch in fifty waits |
| **Hold a streak of odd records that is over twice as long as any before** | The first wrong record is held, and a sound topic is held only a few times in its life. In the test that is under 20 of 20,000 records |

A renamed field is told from an optional one by a member that never came with it. A lagging partition's old records would end a streak, so only one that was sent later does.
The batch at which a feed stops has records with both names, so either name alone would misread some. That is why an option now takes a list.

## A rolling export under a new name

Treating it like one under the same name would refuse an export that goes by the ends of calls and is sorted by their starts, with no way out. That lacks many of the first rows, and a correction lacks one among many.
So the signs are that all shared rows have moved by as many places, or that nine tenths are there up to the one that is missing. The price is one more pass for each earlier export that a file meets.

## An earlier release's file, in another zone

A key is a time and a hash of the two numbers, so one sort by that hash and the time modulo 15 minutes tries every zone on every row. One match proves nothing, since people call each other again.
The same sort counts the matches at shifts that are seven minutes off, and a zone must beat the best of those by two and four times its root. The index of 0.1.0 hashes the time too, so only a sample is tried there.

## Streams within an old file's span

Presuming that all such seconds were streamed would refuse every growing file after an upgrade, even in a cluster whose only other writes were flags. So only rows that are new count, and only if the graph has their edge.

## Calls of over 18 hours

Refusing them breaks a released promise, a row has no column left for a mark, and stored sums never had one. So every sum of 65,535 or more is marked. That includes a week of a busy call centre, whose sum is exact.
The export of activities reads the totals twice for this, since its header comes first.
