# A learned score

`fraud` spreads risk from flags, so it finds nothing in a ring without one. An earlier study showed that a few rounds of counted
features and boosted trees do far better, at an estimated six times the CPU. The aim here was that quality at twice the CPU.
[The definition](../docs/suspicion.md) is what came of it.

## What makes it cheap

- **Oblivious trees.** A tree asks everyone the same five questions, so it is five comparisons and one load, with no branch.
- **Most subscribers leave after round 1.** A score under 128 shows as level 0, so the values of most honest subscribers never change.
  From round 2, one at level 0 is not scored unless a repeated contact is at level 4. That is a rule of the definition and not an
  approximation of it, so a margin can rest on it exactly. A single call does not count, or every victim would be scored.
- **Only suspects have communities.** Everyone else keeps their own id, so no labels churn among the honest.

The trainer is ours, in about a hundred lines. The boosting crates that we looked at (`forust-ml`, `perpetual`, `gbdt`) are made for
ordinary trees over floating-point features, and CatBoost, which grows oblivious ones, is a large C++ build. None was tried.
