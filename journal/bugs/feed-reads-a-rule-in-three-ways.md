# A feed read its rule in three ways

**Found by** testers. A threshold on `lcc` gave 0.5 in a live alert and 500000000000 in a catch-up. One on `bfs` missed a depth that went from empty to 2. A stored rule that was nested to the limit, or overflowed, ended its feed.

**Cause.** Live alerts came from a threshold's or rule's crossings, and catch-ups from a query that the feed wrote. A query nests deeper and refuses an overflow, and a threshold's stream shows fractions and takes an empty value for the highest.

**Fix.** `POST /v1/rules/matches` runs the planned rule itself, and shows its matches as the stream does. A threshold's feed asks for its stream `as_rule`.

**Tests.** `rules::proof::a_threshold_is_read_as_a_rule_in_every_record_so_in_integers_and_with_empty_values_below_it` and `a_rule_is_refused_if_it_can_never_hold_and_is_otherwise_followed`.

**Cost.** A threshold's live alerts show fractions as integers, like its other records. A catch-up of a rule on several programs leaves out columns of ids, like its live alerts. A feed needs gateways that are as new as it is.
