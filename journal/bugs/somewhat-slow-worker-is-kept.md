# A worker that is only somewhat slow is kept, and slows every superstep

Admitted in the project's own records, and checked again by a developer (a model). It is mended for processors.

## How it shows

A worker with a quarter of a processor waits 60 ms in a trial, and stays though a spare is ready. This was shown in the coordinator's rules, and not on real processes. By the same rules, [a slow link](one-slow-link-is-kept.md) is kept if it joins the only two machines, or if its ends wait for their processors.

## Cause

Any check under 80 ms passes, and a worker is judged only against the others.

## What was tried

At first nothing was built. A lower threshold is one constant, but a busy machine keeps sound workers waiting that long, and with several replicas each false verdict [reloads one](sick-worker-reloads-its-replica.md). The only [evidence on false verdicts](../sick-workers.md#false-evictions) is for 80 ms.
Between two machines both ends measure the same, and leaving either out takes half of the workers. An operator can retire the slow one.

## Fix

[A milder verdict](../ordering-refills.md#a-worker-that-is-somewhat-slow), which takes a minute of evidence and a well stand-in. Those slow links are still kept.

## Test

`a_worker_with_a_quarter_of_a_processor_is_left_out`.
