# Two requests at once could retire the last two workers

## How it showed

It was read in the code, and then reproduced by the test below.

## Cause

A request was judged by the gateway's view of the orders, and then logged on top of whatever orders had come meanwhile.

## Fix

It is judged again by the very orders that it replaces. Only the first record of a revision counts, so the loser is judged anew, and refused.

## Test

`two_requests_at_once_do_not_retire_the_last_two_workers`, which fails with the fix undone.

## Cost

The loser has a line in the audit log, which is written first, though it was refused.
