# Several gateways, or heavy programs, overdrew the workers' memory

The developers admitted both.

## How it showed

A worker had room for eight batches. One gateway admitted eight and was slow to log them, and another took eight more. With seven programs, one gateway alone had two workers run out of memory.

## Cause

Gateways knew each other's writes only from the log. And every vertex was priced for one score.

## Fix

A gateway that is past what it takes on trust *books* the room with most coordinators, hears the others' bookings, and then reads the log again. A marker in the log was rejected, since a superstep could pass it before its write came.
An idle gateway's first write is still taken on trust, if it is at most a 128th of the room.

Workers report what their programs keep for each slot, from the size of their values and their rounds, and what passes one score's share is charged besides. Without `memory_limit` nothing is charged, as before.

A gateway also held any number of one superstep's alerts. Over about a million are now a gap. Pages would have changed the promise that one event has a whole superstep.

## Test

`shared_budgets::two_gateways_do_not_give_the_same_room_to_writes_that_are_on_their_way` and `reloading::workers_that_many_programs_have_filled_start_again`, which failed without the fix.
`reloading` fills workers with seven more shapes of data, restarts them, and kills one. The alerts have a unit test in `history.rs`.

## Cost

Near the limit, a write takes a call to the coordinators and one more look at the log's end. A dead gateway's booking lasts 15 s. Not timed.
