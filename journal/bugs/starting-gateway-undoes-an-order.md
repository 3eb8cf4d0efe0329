# An order that waited in a starting gateway undid a later one

**Found by** an independent tester (a model), reading [the fix for frozen gateways](thawed-gateway-undoes-a-handover.md).

**How it showed.** A gateway was frozen just after it began to listen, with `program off` waiting in it. Another acknowledged `off` and then `on`. After the thaw the old order got 200, and scores got 409.

**Cause.** A gateway noted arrivals only once it had joined, and an order without such a note passed for a new one.

**Fix.** The notes begin before the gateway listens, and until it has joined they say that it knows of no order. Every order has one.

**Test.** `starting_gateways::an_order_without_a_condition_that_lay_in_a_gateway_frozen_as_it_started_undoes_no_later_one`.

**Cost.** An order without a condition that waits half a second for a gateway to join gets 503, unless the cluster has never had one.
