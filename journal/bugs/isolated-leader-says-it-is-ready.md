# A leader that had lost everyone said that it was ready

Suspected by a developer (a model), and reproduced by another.

## How it showed

With its only peer and the coordinator killed, an idle leader's `/readyz` was still 200 after three minutes.

## Cause

A worker was ready while it had not given up its epoch. Other workers notice a dead leader as they wait for it, but an idle leader waits for nobody, and only a coordinator would have ended its epoch.

## Fix

Unless a coordinator answers it, a worker is ready only while its check of the network reaches some peer, if it has any.

One that a coordinator answers stays ready when its peers die, as a spare is: it is on offer for the next epoch, and a rolling restart must not wait for it. The gateways say how the cluster is.

## Test

`an_idle_leader_that_hears_neither_a_peer_nor_a_coordinator_is_not_ready`.

## Cost

None.
