# `--if-ambiguous national` flagged the foreign number

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. With the option, 6598765432 in `US` flagged a subscriber in Singapore.

## Cause

Digits that are an id in the graph won unless a list's own convention had settled them.

## Fix

`Numbering::read` gives no second reading for digits that a preference has settled, in lists and on the command line.

## Test

`awkward_values::digits_with_two_readings_are_flagged_as_the_option_says_though_the_graph_has_the_other`, in `api`, fails on the earlier binary.
