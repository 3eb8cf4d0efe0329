# A feed took a null for a value, and a missed call for a renaming

**Found by** the scripts `second_field_name_is_ignored_after_null`, `renamed_field_left_null_goes_unnoticed` and `null_record_stops_the_feed`, and by a trial in which withheld callers of a Protobuf topic all became the subscriber 0.

**Cause.** The reader asked whether a record had a member, and a record with a schema has them all. So a null hid the second name, and vouched for the first. A field within a null message was missing, as if it had been renamed. Protobuf's defaults could not be told from values.

**Fix.** A null, an empty text and a default that was not sent are no value. The first name that has one is read, and a caller that has none makes a dead letter.
A record without the field is odd if it fills a member that may have taken its place: one that a new version of the schema has added, or a later one that is named like the field. At first any later member and any other schema counted, and a tester's burst of `busy` calls and a first text message each stopped a sound feed. A restarted feed looks at the records before its place, since it would otherwise have nothing to compare.

Shapes alone cannot tell `secs: null, length: 60` from `secs: null, cause: 19`, and nor can values. So names decide where a schema has had both members from the start. A record whose member is named like the field becomes a dead letter even among ordinary ones, which were applied without the field before.

**Tests.** `the_first_name_that_has_a_value_is_read`, `a_field_that_turns_null_for_good_is_noticed`, `a_run_of_missed_calls_is_no_renaming`, `a_number_that_was_not_sent_is_no_subscriber`, and `a_field_that_has_moved_is_never_dropped` on real processes.

**Cost.** Records that rightly lack a field, and have a member such as `length`, now need `--duration secs,`.

**What is left.** A new name that says nothing, among ordinary records or in a schema that always had it, still passes for another kind of call. So do milliseconds among seconds: 7,200 is a call of two hours in one topic and of seven seconds in another, with the same bytes, and a rule that set long calls aside would hide revenue share fraud.
