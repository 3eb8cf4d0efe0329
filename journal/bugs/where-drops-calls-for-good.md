# `--where` dropped calls for good

**Found by** the scripts `where_drops_calls_of_a_renamed_value`, `where_compares_times_as_text` and `protobuf_enum_alias_drops_calls`. The feed went on with no warning, and lacked 50 of 350 calls, a third of them, and half.

**Cause.** A row that was left out used up its id. And two kinds of value met the wrong conditions: a timestamp was compared as the text that the feed had spelt, and an enum's value had only its first name.

**Fix.** A changed condition [takes what the earlier ones left out](../taking-what-was-left-out.md). Times and lengths are compared as such, and a row is a dead letter if its value and the literal are of different kinds. A value carries all its names, for `--sms-values` too.

**Tests.** `a_corrected_condition_takes_what_was_left_out`, `a_record_that_was_left_out_whole_is_taken_by_any_array` and `letters_and_a_corrected_condition_take_each_row_once` in `feeds/selections.rs`; `times_and_lengths_are_compared_as_such_however_they_are_spelt`; `a_value_with_several_names_is_known_by_each`.

**Cost.** See the decision. `<` and `>` now refuse a date such as `'14/05/2026'`.
