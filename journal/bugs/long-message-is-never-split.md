# A message between workers of over 2 GiB could never be sent

## How it showed

It was read in the code: instalments held whole messages, and the transport closes a connection on a longer frame. Every epoch would have met the same message. No cluster that large was run.

## Cause

Only an outbox was divided, and never one of its messages.

## Fix

A message of over 64 MiB goes in pieces, one to an instalment, and is joined where it arrives.

A relay could still put too many senders' instalments into one frame, which was [mended later](relay-merges-frames-past-the-limit.md).

## Test

`a_long_message_goes_in_pieces_and_arrives_whole_and_in_its_place`, which fails with the fix undone.

## Cost

Such a message is copied once more. Frames have a new version.
