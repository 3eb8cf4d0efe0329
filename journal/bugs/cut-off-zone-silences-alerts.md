# A gateway that was cut off with its replica stayed ready

Found by an independent tester (a model), cutting off a zone under clients that had both gateways.

## How it showed

Its `/readyz` stayed 200, and its feeds said only `delayed`, while the other zone had alerts.

## Cause

A gateway counted as cut off only if a worker that it reached could reach the log. Those were cut off with it.

## Fix

With several replicas, it is also cut off if it reaches neither a log, nor most coordinators, nor some other replica. With one replica, or if all replicas answer, the outage may be everyone's, and it stays ready.

## Test

The simulator's `cut-off-zone`, which also tries two shared outages.

## Cost

A gateway cannot tell that from the loss of the logs, half of the coordinators and a replica at once. It is then not ready, though no other is either.
