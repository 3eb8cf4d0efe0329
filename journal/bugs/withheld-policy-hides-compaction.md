# A feed that might not read its topic's settings still passed over calls that compaction had removed

## How it showed

It was found by reading [the fix that stops a feed on a compacted topic](compaction-removes-calls-unnoticed.md). In a real Kafka with an authorizer, a feed was allowed only to read a topic from which
compaction had removed one of three calls. Kafka named no policy for it, which that fix took to mean that the topic was not compacted. A build from before that fix closed the call's id there, and said nothing.

## Cause

`Read` on a topic does not bring `DescribeConfigs`. The Rust binding shows any refusal to describe a topic as a topic without settings, so a passing error of one broker's looks the same.

## Fix

A feed that gets no policy asks again each second, closes nothing meanwhile, and logs which right it needs. It waits rather than stops, since it cannot tell a missing right from a passing error.

## Test

`a_policy_that_kafka_withholds_is_waited_for_and_never_guessed` failed with the guess put back. In the run with Kafka the feed now left the id open, and once it had been given the right it stopped with status 78.

## Cost

A feed of a topic that is written in transactions now needs `DescribeConfigs` on it. The wait at first [blamed that right for a deleted topic too](deleted-topic-is-blamed-on-a-right.md).
