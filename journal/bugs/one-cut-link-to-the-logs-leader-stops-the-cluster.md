# One cut link to the log's leader stopped all writes, or all supersteps

**Found by** the audit and a tester, with `leader_cut_off_from_workers_stops_supersteps` and `leader_cut_off_from_gateways_stops_writes`.

**Cause.** A leader keeps its office while most voters hear it, and clients could append only by calling it themselves.

**Fix.** Any voter passes a call on for one hop. A client whose leader has not told its status within the 50 ms after which it is suspected anyway asks again through the last follower that heard the leader, and then uses whichever way answered first. Records have ids, so one that arrives twice is appended once. Moving the lead instead would help only one role at a time, and could flap.

**Test.** `a_client_that_is_cut_off_from_the_leader_alone_goes_through_any_follower`, with the link cut one way and both. In one run of each script, service was back after 2 s.

**Cost.** One more hop during such a cut, and a new version of the requests to voters.
