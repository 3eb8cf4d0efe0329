# `NULL` became a handset that strangers shared

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. An export with `\N` for missing IMEIs joined 38 strangers, and changed scores.

## Cause

Any text stood for its hash, and files and the gateway each had their own reader of fields.

## Fix

One list has the words for a missing value, and one reader serves files, feeds and writes. A write must still send a duration and an answer in their plain forms. `Fields::key` is unchanged, so stored links keep their meaning, and false ones leave with the window.

## Test

`awkward_values::a_field_means_the_same_in_every_format_command_and_route_or_is_refused`, in `api`, which fails on the earlier binary.

## Cost

A cell that is really named `NA` or `None` is unknown.
