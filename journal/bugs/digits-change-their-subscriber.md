# The same digits named one subscriber, and then another

**Found by** two testers' scripts on real processes. In `US`, `forget 6782345678` erased a number in Vanuatu, and when run again one in Atlanta. A pinned read changed to another person, and the id that `marks` printed found another's mark.

**Cause.** Digits that are also a national number name an id only while the graph has it. A forget changes just that. Routes asked the newest superstep and not their pin, and nobody asked for cleared numbers, which make no vertex.

**Fix.** `forget` and `unflag` refuse digits for which the cluster would choose between two subscribers, so a repeat never means another. Routes with a pin, SQL, writes and commands count a clearance, and the first two ask the pin that answers.
Refusing only while the cluster has both was too weak: the repeat would still forget the stranger's late calls. Refusing all digits that could be foreign would refuse a large part of North America.

**Tests.** `numbers::a_command_that_removes_never_chooses_between_two_subscribers` and `numbers::a_pin_and_a_clearance_keep_a_printed_id_its_own`.

**Cost.** Such a number needs its `+` or `id:` in those two commands. National digits cost a question to every worker, and in a command two more requests.

**Left.** Digits whose id has left the cluster are the national number, and cannot be told from one that was typed. The three routes without a pin (a subscriber, its history and `/v1/numbers`) do not see a clearance without calls, since they must answer while a worker is away.
