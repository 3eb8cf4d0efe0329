# A cluster whose replicas differed could be neither backed up nor rebuilt

**Found by** an independent tester (a model), trying the operator's tools.

**How it showed.** Two replicas had halted, on a log that was trimmed or restored. `backup` got 410, even with `--accept-loss`, and `rebuild` said that the log ended early.

**Cause.** No checkpoint of a disputed replica was ever copied, and of two both are disputed.

**Fix.** If there is no other and the log lacks its beginning, both commands take a checkpoint from before a meeting at which its replica still agreed. Such a one has often been collected by then. A later one might make a wrong graph permanent, so it takes `--accept-loss`, or `tidewater trust` first.

**Test.** `two_that_have_halted_are_backed_up_and_rebuilt_though_the_log_lacks_its_beginning`, and `only_a_checkpoint_from_before_an_agreement_outlasts_a_dispute_undoubted`.

**Later.** Nothing kept the agreed checkpoint. That [has since been mended](../witnesses-that-cannot-know.md).
