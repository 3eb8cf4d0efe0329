# Two cases that were opened on one ring at once lost a note

Found by an independent tester (a model), reading how a case's id is made.

## Cause

The id was a digest of the cluster, the superstep and the label. `case open` wrote without looking, and the route's look could race.

## Fix

The id is a digest of the whole file but its time. Different cases never share a name, so nothing needs to look, and the route's 409 is gone.

`snapshot` had the same flaw: a second one of the same superstep, with a higher `--min-score`, replaced the fuller one. Its file's name is documented, so it looks first, and refuses if the file is another cluster's, which an independent tester (a model) found the first fix to trust. Two such commands in the same instant can still race.

## Test

`a_case_that_a_gateway_opens_is_the_command_lines_too_and_no_other_replaces_its_note` fails on the release. It replaces the test that expected the 409.
