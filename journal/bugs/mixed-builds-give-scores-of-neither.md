# Workers of two builds shared an epoch, and gave the scores of neither

## How it showed

`mixed_builds_give_scores_of_neither` runs one worker from a copy of the binary whose built-in model differs. The scores were those of neither build.

## Cause

Programs were matched by name. An epoch has since come to carry every parameter and model, which mended the script's case. But nothing compared the workers' code, so a release with a mended program still mixed with the old one.

## Fix

A worker takes a checksum of its own executable when it starts, and sends it with every heartbeat. The coordinator fills an epoch from one build: that which gives the most workers, and in a draw that of the replica's own workers, and then the one at work.
The others are listed as `other_build`. A member is one run of a process, so the epoch need not name the build.

A digest of each program's results on a sample graph was the other option. It would let harmless differences through, but also any change that the sample does not reach.

## Test

- `a_worker_of_another_build_is_left_out_and_the_status_says_why` in `crates/tidewater/tests/api/builds.rs`.
- `an_epoch_has_one_build_while_its_workers_are_upgraded_one_at_a_time` and `a_spare_of_another_build_takes_nobodys_place` in `crates/engine/src/coordinator/membership/tests.rs`.
- `a_model_goes_to_the_one_program_that_takes_one` in `crates/engine/src/compute/catalog.rs` holds that a built-in model is written into the settings.

## Cost

The workers of a replica need the same binary byte for byte, and so one processor architecture. One whose workers are replaced a few at a time runs on as few as half of them meanwhile, and waits if those cannot hold the graph.
A spare stands in only for its own build. A worker reads its executable once as it starts. Heartbeats and workers' statuses have new formats.
