# A chosen chain or clique stalled every program through `wcc` or `lcc`

**Found by** the project's own records.

**How it showed.** A chain of 4,000 in the order of its hashes took `wcc` 9 s and 200 MiB, and a clique of 1,000 took `lcc` 20 s. The fraud score waited.

**Cause.** Programs share their supersteps, and these two have costs that grow faster than the calls.

**Fix.** Beside a program with a score, a program is switched off when one superstep takes it far more counted work than ordinary calls do: in triangles looked for, in growth of its histories, or in exchanges. Counts do not depend on how slow a machine is.

A full run is never cut short, or a dense graph could not be imported and the program could not be switched on again. So such calls still delay an import or a recovery that contains them. A secret hash would change every stored label.

The first version checked only after the score's own rounds, in whose exchanges `lcc` had already done all its work. Smaller slices were tried first, and did not help. It now checks before every exchange, and a slice ends at the budget.

**Test.** `a_program_that_chosen_calls_would_keep_busy_is_switched_off_beside_a_score`.

**Cost.** Whoever can place such calls can now switch that program off, which costs the score one recovery. It cannot be repeated until an operator switches it on.
For one small clique that is the worse deal: in the test's scene the score waited 11.8 s, against 5.6 s without the budget (one run each, on a busy machine).
