# A backup through a gateway that was cut off with the log's leader lacked acknowledged writes

## How it showed

An independent tester (a model) found it, recording a whole cluster under faults. One machine with a gateway and the leading broker was cut off. A backup through it exited 0, and restored 1 of 51 calls.

## Cause

If the backup's marker could not be appended, the gateway took its broker's word for the log's end, on the argument that a log which takes no record acknowledges none. It took none only from that gateway.

## Fix

[Most witnesses say where the log ends](../who-says-where-the-log-ends.md). The gateway grants a backup's hold only once it can read both logs that far, and otherwise answers 503 within seconds.

## Test

`witnesses::stale_logs::a_gateway_whose_update_log_stands_still_says_nothing_final_on_its_word`

## Cost

A backup needs most coordinators, unless it is given `--accept-loss` or `--up-to`.
