# Calls in a topic that was made anew were dropped as repeats

## How it showed

`remade_topic_drops_calls` and `regrown_topic_loses_calls_in_silence` delete a feed's topic and make it again. At 15e7778 its calls were dropped or skipped. Both exit 0 since 7669cd4.

## Cause

A call's id is its offset, and the feed compared only the topic's length with the ids that were used.

## Fix

The cluster keeps a hash of the id that Kafka gives the topic. A feed compares it when it starts, when it resumes and every five seconds, stops with status 78 if it differs, and asks for a new `--source`.

On a loaded machine the topic was once made anew between that comparison and the question for its offsets. The feed stopped, but blamed a partition that had lost its end. It now compares again after that question.

## Test

`feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `on_a_topic_that_was_made_anew`, which also follows the advice. It failed with the two comparisons taken out.

## Cost

It needs Kafka 2.8, and one question to Kafka every five seconds.
