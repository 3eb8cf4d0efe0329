# A thawed gateway carried out an old handover, and undid a later one

## How it showed

An independent tester (a model) found it, reading the clients' code. After two confirmed handovers, the first one's token owned the source.

## Cause

The client had left its first attempt in a frozen gateway, and a handover had no condition.

## Fix

Both clients send `as_of`, a position from before the order. A gateway refuses it if the source has gone to another token since.

A gateway can freeze after any check, so the record itself, `HandOverAsOf`, has the condition. The first version took `as_of` from the leader, and so stopped handovers while the workers were down. It is now the log's end, and the gateway reads the log from there for a rival.

Other orders bring the revision of the orders that their client has just read. A gateway logs one only from a state with that revision, and the record names that state. Otherwise it answers 412, and a client that is still waiting reads the revision again. An order that changes nothing raises the revision too, which a tester (a model) found to be missing. A deadline would not do: a client moves to another gateway within a second or two.

## Test

`a_handover_that_was_held_up_undoes_no_later_one`, and its like in Python. `a_handover_that_is_logged_after_one_that_it_did_not_know_of_does_nothing`, and `orders::every_order_that_another_has_overtaken_is_refused`.

## Cost

A handover takes one more request, and the update log has a new kind of record. Any other order takes one more request.

## Orders without a condition

Earlier clients and `curl` send none, and to refuse them would break them. So the gateway supplies one: what it knew when the order arrived. It notes that every 50 ms, and an order that is read just after a gap in those notes counts as having arrived before the gap.
The condition binds only once the order is half a second old, so orders in quick succession or at once are carried out as before. A failure is a 503, which only a client that still waits tries again.

The kernel's time of a socket's last data was not used, since it is Linux's alone and misses a frozen machine. No gateway can see a delay in a proxy or the network, so the header is still the better way.

`an_order_without_a_condition_that_lay_in_a_frozen_gateway_undoes_no_later_one` failed on the old build. It had a cost, which was [mended later](second-order-is-refused-after-a-pause.md), and [missed a gateway that is starting](starting-gateway-undoes-an-order.md).
