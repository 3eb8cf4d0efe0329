# The status blamed Kafka's controllers whenever a broker was slow

**Found by** an independent tester (a model), as a lead.

**How it showed.** Under load it said of every zone that too few controllers answered elsewhere.

**Cause.** One question that took over a second counted as their absence, even if it was only for a broker.

**Fix.** They are *unjudged* until none has answered for 20 s, counted from a time when the broker did.

**Test.** `a_slow_broker_tells_nothing_of_the_controllers`.

**Cost.** The loss of most controllers is named 20 s later.
