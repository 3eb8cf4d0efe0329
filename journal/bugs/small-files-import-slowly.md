# A folder of small files cost a gateway the square of their number

**Found by** an independent tester (a model), reading the budget of indexes.

**How it showed.** 400 files with 8,000 rows in all took 41.6 s of the gateways' processor time, where the release before took 1.8 s.

**Cause.** [The budget](false-file-keeps-imports-out.md) is counted by markers in the store, and a gateway listed all of a token's for each node that it stored.

**Fix.** A listing now pays for an eighth as many further nodes as it has shown, up to a sixteenth of the room that is left. So the cost of a node does not grow, and near the budget each is checked as before.

**Test.** `many_markers_are_not_listed_for_each_node_but_before_an_eighth_as_many_more_have_come`.

**Cost.** Each further gateway can let a token pass the budget by a sixteenth.
