# A feed stalled for minutes while it looked through its dead letters

## How it showed

`feeds::stops::a_feed_stops_rather_than_drop_a_call` failed in one of three whole runs of the suite. In its scene `on_more_letters_than_can_stay_open`, 127,237 of 270,000 calls had arrived after three minutes.
The feed's log showed it standing aside from its group, and joining that 115 s later.

## A wrong guess

The group got the blame, and closing the old consumer was the first suspect. The count refuted that. The 70,437 recovered letters left only 56,800 for both feeds, which is about what the first one's budget of gaps allows. So the second had applied nothing in either group.

## The cause

Recovered letters can use ids beyond the feed's mark. Before it resumes, a feed then makes sure that some letter has those ids, by reading all of them with a probe, once for each partition.
A probe's queue holds 1,000 records, and whenever a fetch fills a queue, Kafka's library rests for `fetch.queue.backoff.ms`, which is a second. So it read about one batch a second.
Whether the scene met this depended on where the first feed's last batch had ended.

Two other consumers had already been given a short rest, each by itself.

## The fix

Every consumer of a feed rests for 5 ms, in the one list that all share.

`on_used_ids_without_a_pause_for_each_batch_of_letters` has 200 such batches. Before the fix it gave up after three minutes, and in that run the old scene failed too, at 128,852 calls.
