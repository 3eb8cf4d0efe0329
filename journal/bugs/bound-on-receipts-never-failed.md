# The simulator's bound on littered receipts had never been seen to fail

## How it showed

With a gateway that was changed to delete no receipt, 40 seeds each of `calm` and `store-outage` still passed.

## Cause

The bound counts receipts for writes that no checkpoint has, and was looked at only in a healed, idle cluster. By then a checkpoint has every write, and the coordinator has collected whatever the gateways left.

## Fix

The scenario `waiting-receipts` applies the same bound after twenty writes while the workers are away. The change to the gateway is now one of the planted bugs.

## Test

`each_gateway_leaves_only_its_last_receipt`. With that bug planted, all ten of its seeds fail `collected`.

## Cost

None.
