# A change of a rule that arrived late undid a later one

**Found by** a tester, with `short_freeze_lets_an_old_rule_order_win` and `rule_order_delayed_on_its_way_undoes_a_later_one`. A client left a gateway that had paused or been cut off, finished its change through another, and made a second. The abandoned request then arrived, and dropped or replaced the newer rule.

**Cause.** Only an admin could read the revision that guards orders, so no client sent it with a rule. The gateway fell back on timing, which assumes that no client gives up within 0.5 s and cannot see a delay in the network. The Python client gives up after 0.2 s.

**Fix.** `GET /v1/rules` gives the revision, and both clients and the console send it. On 412 they read the rules again, and repeat the order unless that rule is now neither as they saw it nor as they want it. After an attempt that may have applied, only the latter will do, since a tester showed that a colleague may have put the old rule back. An order that changes nothing is now logged too, so that it voids an earlier record which is still on its way to the log.

A revision for each rule would have spared the second reading, but needs a new format of the control log. Lowering the 0.5 s would have mended only the first script.

**Tests.** `orders::a_change_of_a_rule_that_is_delayed_on_its_way_undoes_no_later_one`, and its namesake in Python's `test_rules.py`. Both fail on the last release.

**Cost.** A change takes one more request. Of two people who replace one rule at the same moment, one is now refused. A request without the header, as from an earlier client, still has only the guard by timing.
