# Nine false statements of the console

**Found by** an independent tester (a model), who used it in Chromium as a new user would.

| What it said | Cause | Fix |
|---|---|---|
| "None of its members is in the graph any more", of members that were only cleared | A case has no label in either state | The page looks at the members' profiles |
| A report titled "Ring" on a number that scores 0 | The report had one title | It shares the screen's word |
| "Linked in 4 hops", though a busy caller linked the two in two | The walk through busy numbers was made only if the quiet one found nothing | It is always made, up to one hop fewer. If it is too large, the page says "or fewer" |
| Straight lines across an outage | The charts joined samples however far apart | A break of over three seconds is a gap |
| "worker-0 has restarted" for a whole cluster, and no row for frozen coordinators | A reason named the first lost worker, and only what a coordinator acted on had a row | Reasons name or count all, and a gateway keeps the outages that it sees |
| An alert dated by its arrival | The event's `time` was not used | It has its stream time, and its arrival too if the two differ |
| "has not been replaced", after the repair | A probe from before the repair gave up three seconds later, in the same epoch | A probe counts only in the term in which it was sent |
| "No score has crossed 500 yet", after a look at a rule | The feed began anew | Each feed keeps its alerts and its place, and "yet" is now a time |
| "0:00" for a call without a duration | That is stored as 0 | An answered call of 0 seconds has no length |

**Options that lost.** Workers could stamp each crossing with their clocks. But then two replicas would tell different events for one crossing, and a wrong clock would show. Outages could be logged, so that all gateways had the same. But the outages in question are those in which nothing can be logged.

Workers that are frozen together come back one by one, so at the moment of the claim only the last is still silent. The coordinator therefore remembers all that it has missed since the epoch was last whole. The first fix did that only for a new epoch, until a test showed a repair for the last one to thaw.

**Tests.** Each has one in `console/test/`, which failed on the release but for that of the stale probe, which depends on when a probe is sent. `a_worker_that_a_repair_has_replaced_is_not_missed` has that without a clock. On real processes the release said it after five of six repairs, and this build after none of six.
