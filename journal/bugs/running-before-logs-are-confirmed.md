# A gateway said that it was running before its logs were confirmed

## How it showed

`every_report_says_that_results_have_stopped_though_no_coordinator_does` failed once on an overloaded machine. It froze the coordinators as soon as a new gateway said `running`, and a later status without a floor had no `health`.

## Cause

The test did not keep the answer, so this cause was found by reading. A gateway takes no write, and answers no read without a floor, until the witnesses have read its greeting. Its health ignored that.

## Fix

A gateway that would be `running` or `unstable` is `starting` until then. One that finds the witnesses down is still `degraded`, since it answers reads that bring a floor.

## Test

`a_gateway_is_not_running_until_the_witnesses_have_confirmed_its_logs`.
