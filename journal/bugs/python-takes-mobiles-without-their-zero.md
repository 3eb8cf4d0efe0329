# Writes took German mobiles that had lost their zero

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. With the region `DE`, a call of 17612345678 was booked to that id.

## Cause

Such digits have the length of a North American number, so they are ambiguous, and ambiguous digits in a write pass as an id.

## Fix

Those that are a valid mobile at home and no valid number abroad are doubted, and so refused unless the graph has that id. Digits that are valid both ways still pass, since programs send a foreign subscriber's id just so.

## Test

`awkward_values::a_mobile_without_its_zero_is_refused_but_the_retry_of_an_applied_update_is_not`, in `api`, fails on the earlier binary.
