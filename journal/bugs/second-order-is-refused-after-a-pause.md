# An order was refused for its own client's previous one

**Found in** the project's own records, as the cost of [an earlier fix](thawed-gateway-undoes-a-handover.md).

**How it showed.** A gateway was frozen for a second. Then one client gave two orders in turn, without `Tidewater-Orders-Revision`. The second got 503: "another has come meanwhile".

**Cause.** For half a second after a pause, any order counts as having arrived before it, since it may have lain in a socket. The first order had changed the revision since then.

**Fix.** The answer to an order waits until that half second is over. Telling by its connection when a request arrived would not work for one that is kept alive.

**Test.** `orders::an_order_that_follows_the_answer_to_another_is_taken_just_after_a_pause` failed on the old build.

**Cost.** An order just after a pause takes up to half a second longer. One that follows an order through another gateway can still get 503, and is sent again.
