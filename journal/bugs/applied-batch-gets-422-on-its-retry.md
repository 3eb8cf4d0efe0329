# An applied batch got 422 on its retry

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. A batch expired the last edge of a doubtful id, and its retry was told that nothing had been applied.

## Cause

A doubtful id was judged by the present graph alone.

## Fix

Before it refuses, the gateway asks the leader whether that update's id has been seen. Not doubting `expire` and `unflag` would have let a national number pass without effect, and missed inserts that have left the window.

## Test

`awkward_values::a_mobile_without_its_zero_is_refused_but_the_retry_of_an_applied_update_is_not`, in `api`, fails on the earlier binary.

## Cost

One more request to the leader, only for a batch that would be refused.
