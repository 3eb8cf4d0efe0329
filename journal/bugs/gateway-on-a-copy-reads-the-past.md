# A gateway on a copy of the logs answered from an older superstep than another had shown

## How it showed

`gateway_on_a_copy_reads_the_past`: a read with no `min_superstep` was answered by a worker that had been replaced, from superstep 5, after another gateway's 12.

## Cause

Such a read takes its floor from the end of the gateway's own control log. Only writes waited for [another node to vouch for that log](gateway-on-a-copy-of-the-log.md).

## Fix

The search for the common floor waits for the same confirmation as a write, and fails where a write would. A read that brings a floor waits for nothing new.

## Test

`a_read_does_not_go_back_at_a_gateway_on_a_copy_of_the_logs` (the simulator's `read-on-a-copy`).

## Cost

A gateway that starts while no coordinator and no leader answers gives 503 to reads with no `min_superstep` until one does. That includes its status, which `min_superstep=0` still gets. Once it has been confirmed, reads wait for nothing more.
