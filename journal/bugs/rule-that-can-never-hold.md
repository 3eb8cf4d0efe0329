# A rule that could never hold was stored

**Found by** a tester. `hour_prefix_seconds >= 3000` was accepted though `recent` had no prefixes, and its feed was silent.

**Cause.** The planner did not know which columns are always 0: that one, and all of `activity` and `recent` without a window.

**Fix.** It does, and refuses a rule that no row could meet with those at 0. One that may hold by another column is still taken.

**Test.** `rules::proof::a_rule_is_refused_if_it_can_never_hold_and_is_otherwise_followed`.

**Cost.** A feed of such a rule now ends with the reason, and `rule list` shows it.
