# After a promotion, `up --model` went on serving the promoted model

**Found by** a tester, with `up_ignores_the_model_that_it_is_given`. An operator restarted `up` with the earlier model to go back, and nothing happened or was said.

**Cause.** Settings ask for something only if they differ from those of the last start, so that a restart cannot undo a promotion. The way back is the very same command line.

**Fix.** The line has two meanings, so `up` refuses a `--model` or `--programs` that would not be served, and says how to get either result. A coordinator that restarts by itself still keeps the promotion.

**Test.** `served::up_refuses_an_option_that_a_promotion_has_overruled_and_its_way_back_works`. Two older tests restarted `up` in that way, and now expect the refusal; one of them restarts the coordinators instead.

**Cost.** A service that runs `up` with such an option does not start after a promotion until the option is taken out.
