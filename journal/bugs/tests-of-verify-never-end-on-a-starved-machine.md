# A test of `verify` could go on for ever on a starved machine

## How it showed

One run in 17 of the tests that change a worker's memory took 51 s in place of about ten. With eight of them and ten busy loops on one core, `a_wrong_score_is_found_in_either_copy` had not ended after 195 s.

## Cause

They freeze the worker while they search its memory, and set their scene again if there was a recovery meanwhile. The search made a system call for every page that was mapped, and a comparison for every byte.
A freeze of over two seconds is taken for a death, so a search that slow causes the very recovery that has it repeated. That was inferred from the code and from the cure: the logs of those runs were not kept.

## Fix

The search reads the page map of a region at once, and compares only where one chosen byte matches. It changes the same bytes, and no limit or assertion was touched.

## Test

Under the same starvation that test then took 12 s, and the slowest of ten took 22 s.

## Cost

None.
