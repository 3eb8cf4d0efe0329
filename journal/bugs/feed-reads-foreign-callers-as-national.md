# A feed booked a foreign caller's calls to a domestic subscriber

## How it showed

It comes from the project's own records, and an independent tester (a model) showed it. In `US`, 20 calls of Singapore's 6598765432 went to 16598765432.

## Cause

A record has no file whose other numbers could settle a tie, so a feed guessed.

## Fix

Such a record is a dead letter until the feed has `--if-ambiguous`. No letter is given up while any is of that kind.

## What was tried

Judging by the record's other number would spare most feeds the option. But a switch that writes its own numbers nationally, and foreign ones without a plus, would still be misread.

## Test

`in_a_topic_they_are_refused_unless_a_reading_is_given`, and `feeds::remedies`, in the scene `for_ambiguous_numbers_which_are_never_given_up`.

## Cost

A feed of bare national numbers needs `--if-ambiguous national`, or sets up to a tenth of its calls aside.
