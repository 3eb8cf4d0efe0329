# Different calls with one id and one time passed for corrections

## Who found it

The project's own records admitted it.

## How it showed

With `--id`, such a call was left out with exit code 0, if it was alone or under one row in a hundred was like it.

## Cause

A record with corrected numbers looks just like another switch's call with the same id in the same second. Their share of the file was only a guess.

## Fix

Every such row is refused, until `--corrected-numbers` says that they are the same calls.

## Test

`whole_imports::a_field_that_different_calls_share_is_refused_as_an_id`, and `overlaps::a_record_with_an_id_counts_once_though_it_is_corrected_and_equal_calls_need_no_question`.

## Cost

A job whose exports correct numbers needs the option. Two calls with one id between the same two numbers still pass for one with a corrected time.

## What no fix can reach

Such rows are the same bytes as one record that was exported twice, or corrected, and leaving that out is what `--id` is for. A duration tells nothing either, since records of calls in progress come again with a longer one.
Asking would stop every overlapping export. `open_bug_two_calls_with_one_id_between_the_same_numbers_pass_for_one` is expected to fail.
