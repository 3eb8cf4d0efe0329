# A killed gateway spoilt the next line of the audit file

## Who found it

An independent tester (a model), reading what a crash leaves half written.

## How it showed

A gateway was killed while it wrote a batch's marks. The next flag's line was joined to half a line, and did not parse.

## Cause

Half a line was taken back only if the write returned an error.

## Fix

Each append looks at the file's last byte, under the lock, and ends that line first.

## Test

`half_a_line_that_another_gateway_has_left_does_not_spoil_the_next`.

## Cost

One small read for each append.
