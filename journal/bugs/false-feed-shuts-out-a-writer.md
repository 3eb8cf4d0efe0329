# A writer that called itself a feed could stop another token's writes

## How it showed

In `false_feed_shuts_out_a_writer`, one token writes under `kafka:calls:0`. Another sends the header `Tidewater-Feed` and closes `kafka:calls:0:read`, and the first then gets 403 for its own source.

## Cause

It came with [the fix that keeps other writers off a feed's ids](writer-with-a-feeds-token-closes-its-ids.md). The mark makes a whole topic a feed's, and was claimed like any other source, whoever owned the rest.

## Fix

A claim to a topic's first such mark loses if another token owns any source of that topic. That is part of the fold of the log, so of two claims that race, the earlier wins. A real feed could not have used that source anyway.

To pass over another token's mark instead would have opened a real feed's ids to other writers. A token that makes the mark first still keeps others from new names of that topic, as it could by claiming them.

## Test

`no_token_makes_a_feeds_sign_over_another_tokens_source` fails without the fix. The script exits 0.

## Cost

A topic's first feed now also stops if another token owns a source of a partition that the topic does not have. It names the source, and a handover or another `--source` lets it run.
