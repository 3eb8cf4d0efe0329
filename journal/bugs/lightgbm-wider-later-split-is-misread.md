# An imported LightGBM tree could count two leaves

**Found by** a tester, with `lightgbm_wider_later_split_is_misread`. Scores differed from LightGBM's by more than the printed bound.

**Cause.** The import took a later question about a feature for the narrower one. To part missing values from the rest, LightGBM may ask a wider one.

**Fix.** A path keeps the narrowest bound on each side, and one that nobody can take is left out. A model that was imported before keeps its results, so import it again.

**Test.** `every_subscriber_reaches_one_leaf_whichever_threshold_is_asked_first`.

**Cost.** None.
