# Rebuilt logs could not be rebuilt again before their first epoch

**Found by** an independent tester (a model), as a misleading message.

**How it showed.** `rebuild` blamed the log, though the store had everything.

**Cause.** A restored checkpoint belongs to no replica until an epoch takes it over, so the rebuild was given none.

**Fix.** It is given that one.

**Test.** `rebuilt_logs_that_are_lost_before_their_first_epoch_are_rebuilt_again` in `operations`.

**Cost.** None.
