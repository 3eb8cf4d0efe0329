# An old mark closed a new alert, and a new flag closed none

**Found by** a tester, and by reading. Both needed a feed that was behind, and a rule whose first program is not `suspicion`.

**Cause.** The feed saw only the present marks, and guessed their age from whether the number still matched.

**Fix.** A gateway follows the log anyway, and now keeps its last 131,072 marks with their positions. `POST /v1/rules/check` lists them, and the feed works out the marks at an alert's cutoff. If the gateway has forgotten them, a clearance counts as old.

**Tests.** `rules::proof::a_mark_from_a_feeds_downtime_closes_an_alert_only_if_it_came_after_the_match`, and those of `alerts::marks`.

**Cost.** Up to 5 MiB in each gateway.
