# A rule that was changed under its name went on with no gap

## How it showed

An independent tester (a model) found it, reading the clients' code. A number that matched only the new rule was never told.

## Cause

The feed's place did not say what had been watched.

## Fix

The place has a digest of the rule or threshold, and another's place counts as none.

## Test

`a_rules_feed_names_its_rule_and_sends_every_match_after_a_gap`.

## Cost

A place that an earlier release kept has no digest, and is trusted.
