# A feed of alerts that had lost its place started at the present without a gap

## How it showed

In `alert_feed_forgets_its_place`, Kafka dropped the group's offset while the feed was down. A crossing was neither told nor covered by a gap.

## Cause

A group that Kafka has forgotten looks like a new one, and a new one started at the present.

## Fix

A feed without a place tells a gap before it keeps one, unless it is the first that its topic has had. An empty topic does not prove that, as there may have been nothing to tell.
So the first feed makes an empty topic, `TOPIC-started`. Any doubt about that ends in a gap. The script exits 0.

## Test

`feeds::odd_records::no_record_ends_a_feed_and_no_lost_place_goes_untold`, in `a_feed_of_alerts_without_its_place_tells_a_gap`. Without the fix the topic's first record was an alert.

## Cost

One more topic. A new group on an old topic begins with a gap, and so does a first feed that may not make topics.
