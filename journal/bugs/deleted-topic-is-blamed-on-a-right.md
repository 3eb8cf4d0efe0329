# A feed whose topic was deleted as it asked for the policy blamed a missing right

## How it showed

It was found by reading [the wait for a withheld policy](withheld-policy-hides-compaction.md), and was not reproduced in a real Kafka, where the topic must go between two questions.

## Cause

The Rust binding shows a deleted topic, like a refusal, as a topic without settings. The feed asked again each second, and logged that it needed `DescribeConfigs`.

## Fix

After each answer without a policy, and before it blames the right, the feed compares the topic's id. So it waits for a deleted topic as it does anywhere else, with Kafka's own reason in its log, and stops if the topic is made anew.

## Test

`no_right_is_blamed_for_the_policy_of_a_topic_that_is_gone` failed with the comparison taken out.

## Cost

One more question each second, only while the policy is withheld.
