# A thawed gateway carried out an old handover, and undid a later one

## How it showed

An independent tester (a model) found it, reading the clients' code. After two confirmed handovers, the first one's token owned the source.

## Cause

The client had left its first attempt in a frozen gateway, and a handover had no condition.

## Fix

Both clients send `as_of`, a position from before the order. A gateway refuses it if the source has gone to another token since.

## Test

`a_handover_that_was_held_up_undoes_no_later_one`, and its like in Python.

## Cost

A handover takes two more listings. A gateway that freezes between its check and its append can still undo a later handover, which only a new kind of record could prevent. Other orders have no such condition.
