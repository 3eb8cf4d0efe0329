# With tokens, a node whose clock was two days behind could not join

## How it showed

In the black-box test, the worker and the gateway that are given such a clock refused every peer with `CertificateExpired`. So those faults no longer reached the code that they are meant to try.
By the same rule, keys that `up` had made under a clock that was ahead would have been refused once it was corrected.

## Cause

Certificates were valid from one day before they were made, and `up` now makes them for every cluster with tokens.

## Fix

They are valid from 1970. Their end is as it was.

## Test

`a_certificate_is_good_by_a_clock_that_is_far_behind_and_not_once_it_has_run_out` failed with the old beginning.

## Cost

None. Certificates that were made earlier keep their dates.
