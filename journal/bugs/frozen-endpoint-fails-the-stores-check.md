# One frozen endpoint of the store got a worker left out

## How it showed

An independent tester (a model) found it, running a cluster on SeaweedFS behind a proxy for each endpoint. A worker whose requests took 0.25 s was left out as having no store, with no failed save.

## Cause

A worker probes with an object that does not exist, and a miss was put to every endpoint in turn. The frozen one took 5 s of the probe's 6 s, every time.

## Fix

All calls go through `store/endpoints.rs`. A read that is slow to begin is put to the next endpoint too, and after a miss to all at once. An endpoint whose last answer failed, or took over a second and three times the others' time, *lags*.
It is asked last, and a look-up that the others miss does not wait for it. A put or a delete goes to an endpoint that has answered within the last second, found by a look-up if need be.

## What else was tried

The first fix raced listings too. An independent tester (a model) showed that an endpoint which hears of objects late could win, so that `restore` silently took an older backup. A listing now comes from the endpoint that takes
the writes, unless that is silent, and writes leave an endpoint only if it takes a second over a look-up.

Two more were dropped on paper. Believing the first miss would be wrong on stores whose servers learn of objects late. Racing writes would make [late ones](thawed-endpoint-ruins-the-backup.md) common, and a late delete can remove an object that was put again.

## What is left

A listing waits for a slow endpoint until the next write has left that. A miss or a listing waits up to 5 s for an endpoint that has only just frozen, and so does a write or a download that is under way there. `get` still calls an object missing only if every endpoint says so.

## Test

`no_call_waits_for_slow_or_frozen_endpoints_while_another_answers` makes every call with every choice of slow or frozen endpoints among four, on a virtual clock.

## Cost

With several endpoints, one more look-up before a write that follows a second without reads. Look-ups and listings that take over 100 ms are repeated elsewhere.
