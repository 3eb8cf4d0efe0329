# A broker whose fast clock was put right stayed out

**Found by** an independent tester (a model), running brokers with wrong clocks.

**How it showed.** A running broker's date was set back by 30 minutes. When a controller that it had failed to reach before became active again, it sent no heartbeat and was fenced. It stayed so, and the loss of another broker then stopped all writes.

**Cause.** Kafka's clients time their reconnections by the date, so the last attempt lay in the future. That is inferred from its log. The keeper left a fenced broker alone for ever.

**Fix.** The keeper remembers the latest date that the process has lived through. While the date is over 15 s before that, it restarts a broker that has been fenced for 15 s. So it does one that has been out of sync as long and can be spared, since followers reconnect by the same rule.

Restarting at every step back was weighed. But the nodes of one machine share a date, so all would go at once, though none may be stuck.

**Test.** `a_broker_starts_again_if_it_stays_out_after_its_date_was_set_back`, and the tester's script on real nodes.

**Not tried.** A controller whose date is set back is not restarted, and may be as slow to reconnect. One that is restarted gets its vote back only from the others, so that could cost the quorum.
