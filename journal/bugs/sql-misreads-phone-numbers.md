# SQL found no rows for a number that was written as dialled

Found by an independent tester (a model), asking what an analyst would.

## How it showed

With a region, `id = 07400123456` and `neighbours(2025550100)` had no rows. `202-555-1234` and `2030-01-01` were subtractions, and `500 <= score <= 1000` held for everyone.

## Cause

SQL had a reader of numbers of its own, and no type for an id.

## Fix

Columns of ids have a type. A literal that is compared with one, or given to a walk, goes through the routes' reader (`crates/serve/query/src/literal.rs`). Digits with two readings are looked up in the pinned graph, and the
query is planned again if any is absent. Absence does not settle the end of a range, so such a one gets 400, as do a prefix that begins with 0, grouped digits without quotes, and chained comparisons.

The first fix refused every doubtful end of a range. An independent tester (a model), reading the change, showed that this broke paging by `id > LAST`, and with it the catch-up of a rule's feed.

A national prefix without a zero, such as `'202555'` in the US, cannot be told from a country's code, and is taken for one.

## Test

`a_query_means_the_subscriber_that_a_route_means` fails on the release. `crates/serve/query/src/tests/literals.rs` ranges over the forms and the places.

## Cost

A query with doubtful digits makes one more lookup.
