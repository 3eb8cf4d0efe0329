# A writer with a feed's token, or with none, could use up the feed's ids

## How it showed

It was found by reading. In the test below, with the fix taken out, a plain client closed ids of a topic that a feed had claimed, and was acknowledged. A feed takes closed ids for records that it
has applied. A script that closes the gaps of all its token's sources, as the refusal for too many gaps advises, would so give up every dead letter.

## Cause

Only ownership kept writers apart, and it knows nothing but a token's name.

## Fix

A feed says that it is one, in the header `Tidewater-Feed`. Once a topic's first partition has its `:read` mark, every other write, closing or import under that topic's sources gets 403, in partitions
that are yet to be added too. `tidewater sources close` sends the header for a `:read` mark alone, since that is how an operator has a feed pass over records.

At first a plain writer could still claim that mark. With tokens it was then refused for the very mark that its claim had made, which stayed. From then on every plain writer of that topic got 403,
even another token that owned its source, though no feed had ever run. So that one name is now refused before it is claimed.

Refusing every name that begins with `kafka:` would have needed no question to the leader, but the contract lets any writer use them.

## What was tried

Whoever has the feed's token can send the header, and no cluster could tell that from the feed. Nor could the feed by checking its marks, since that writer can forge those too, and closing `:read` is how an operator skips history. A secret of the feed's own would be a second token. [A write on its way as a topic's first feed starts](write-on-its-way-takes-a-new-feeds-ids.md) was mended later.

The fix brought a bug of its own, which was [mended too](false-feed-shuts-out-a-writer.md).

## A second fix

Who sends a request cannot be told, but whether a feed could have sent it can. A feed notes each record in its marks before it uses or closes any id up to there. So the leader now refuses, with 409, a closing that goes beyond the marks.
A write beyond them must be taken, since dead letters are applied so after a restore. But the feed notices such ids whenever it resumes or settles, and stops unless a letter lies that far, or an operator has accepted them by closing the mark `:used`. It also logs what a `:read` mark has it pass over.

What is left is a writer that does all that a feed does: one that forges the marks too, or uses ids that a running feed passes within the five seconds before it settles. That writer could as well expire the edges.

## Why no gateway can mend the rest

Take two runs. In one, a feed notes a record in its marks, applies it, and dies. In the other, a holder of its token sends the same requests with another call under that id. A gateway sees nothing but requests, and does not read the topic, so whatever rule admits the first run admits the second.
The next feed keeps nothing outside the cluster, and the cluster keeps no call by its id. That feed must skip the record in the first run, and so skips it in the second.

Two narrower rules would turn `open_bug_a_holder_of_a_feeds_token_that_forges_its_marks_makes_it_drop_a_call` green: only inserts under a partition's ids, and only an admin for `:used`. Neither was built, since the forger would send an insert and close `:read`, as a feed does.
The defence is a token that only the feed has.

## Test

`admission::a_feeds_ids_are_its_own_though_another_writer_has_its_token_or_nobody_has_one`, which was seen to fail without the first fix, and again without the refusal of the mark.
For the second, `feed_ids::not_even_a_feeds_own_token_closes_ids_that_the_feed_has_not_passed` and `feeds::foreign_ids`.

## Cost

Each write of another writer under a name that begins with `kafka:` waits for the leader, and so gets 503 in a recovery. So does a feed's closing of a partition's ids.
Feeds must be upgraded before gateways. Requests and responses between nodes have a new version.
