# A store or an audit disk that hung stopped a gateway's writes

**Found by** a tester of the operator's tools, with `hung_store_stops_writes_at_a_gateway` and `hung_audit_disk_stops_calls`. After a minute or two of either fault the gateway acknowledged no call, and still said that it was ready.

**Cause.** A call on a file cannot be cancelled. Each one that timed out kept a thread of the runtime's pool of 512, on which batches are parsed too.

**Fix.** A store in a folder has a runtime of its own, and at most 64 notes on marks are written at once.

**Tests.** `calls_on_a_folder_that_hangs_take_none_of_the_nodes_threads` and `notes_that_were_given_up_on_a_disk_that_hangs_leave_threads_for_other_work`.

**Cost.** One more thread in each process that uses such a store. The store's own pool can still fill while it hangs.
