# A broker that had not heard of a remade topic let a feed apply its calls under the old source

## How it showed

It was found by reading [the check of the topic's id before each batch](remade-topic-counts-calls-twice.md). Two of the library's mock clusters then stood for a stale broker and a sound one. The feed applied a call of the new topic
under the old source, where the new `--source` that it goes on to ask for would count it again.

## Cause

The library puts the question to whichever broker was last named as the controller, which Kafka picks at random. That need not be one that served the batch. Records that a pointer among the dead letters stands for were checked in the same way.

By reading, each batch could also wait for a broker that was frozen or out of reach, and had nothing to do with the topic.

## Fix

The feed notes which broker served each record, and asks those brokers, all at once. A broker takes in news of a topic before it serves the topic's records. If one does not answer in three seconds, nothing of the batch is written:
the feed resumes from what the cluster has, and so fetches the records again from whoever leads by then. A pointer's records are checked likewise.

## Test

`feeds::stale_brokers::a_stale_broker_hides_no_topic_that_was_made_anew` failed without the fix, with four calls in the cluster where there should be three. Its second half has a pointer, and failed in the same way when only that was tried by the old code.
`a_batch_is_fetched_again_if_its_broker_does_not_name_its_topic` slows the serving broker until the question is given up, and finds each call applied once. Neither starts Kafka, and the stale broker was not staged in a real one.

They were also run while the feed or the mock was frozen at random for up to 16 s, which showed two faults in their first form. The mock times out a member that waits to rejoin its group, and never answers it, so the tests' sessions are now long.
And a feed that was frozen as it asked found the slow answer there in time, so that test now sends calls until a question is given up.

## Cost

One question for each broker that served a batch, where there was one in all. They wait side by side. What a feed had fetched from a broker that then fails is fetched again.
