# Supersteps went back when the control log had lost them and no witness was left

## How it showed

The independent check's `superstep_known_only_to_lost_disks`. Supersteps were shown while the store was out. Then every node stopped, the control log was put back to an earlier state, and the workers lost their disks.
A gateway that had shown superstep 110 showed 10, and superstep 14 had two cutoffs. No update was lost.

## Cause

Nothing was left by which to [refuse that log](last-moment-lost-while-the-store-is-out.md), and the next leader counted on from its last number.

## Fix

The log cannot be refused, but to go on above whatever it may have lost does a sound cluster no harm. A leader does so if it does not remember the control log's last completed superstep, or, among replicas, if it remembers none (`leader/doubt.rs`).
Its first superstep takes the update log to its proven end, so no lost superstep had a later cutoff. A lone replica then leaves out a million numbers, and a thousand for each record since the last declared cutoff.
Among replicas the number follows from the cutoff, so the leader takes that cutoff's last turn.

The first version asked the log for its end, which may be out of date. Two of the test's 30 seeds then gave a lower cutoff.
The second appended its empty record in the place of a lost write, which `the_loss_of_a_write_is_noticed_though_the_store_took_no_receipt` caught. The append is now fenced.

The leap also took away a guard. A cold copy that starts on empty disks now has greater numbers than its original, so a client that kept only the last superstep took its older answers, and `a_client_refuses_an_answer_from_before_one_that_it_has_had` failed.
The Rust client and the console now keep the last cutoff too, as the Python client always has.

## What was tried

`control_log_goes_back_twice` shows what is left. If the same state of the control log comes back a second time, with no witness again and no write in between, the second leader finds every byte as the first did, and takes the same number.
Only a clock could tell the two apart. A leap to the present time was weighed and not built: one wrong clock would then put the numbers beyond the leap that a restore makes, so that those went back instead.

`control_log_goes_back_with_a_disk` shows that once is enough if the leader's disk goes back to the same moment: superstep 15 was followed by 5. That leader too finds every byte as the one before it did.
To leap at every restart would help only where there had been a write in between, and would add an append to every start, so it was not built. By reading, a leader has no doubt either if the control log
has gone back to before its first completed superstep, or if it is one of several replicas' and remembers any superstep at all.

By reading, the leap is also too short if more supersteps than it leaves out were lost, and the cutoff may be too low if the update log takes no appends just then and gives an old end, or is silent for 30 s.

## Test

`supersteps_never_go_back_though_no_witness_of_the_last_is_left`, in the simulator, with one replica and with two. With the doubt switched off, 26 of its 30 seeds fail. The check's script exits with 0.

## Cost

A lone replica's superstep numbers leap by a million or more whenever a spare, or a worker with an empty or stale disk, becomes the leader. Such a leader appends one empty record to a Kafka log, and shows nothing until it has read that far.
Among replicas it uses up its cutoff's numbers, so every replica's next superstep, even one for an export or a checkpoint, waits until the update log takes a record.
No format changed.

## How the rest was closed

[Anchors](../anchors.md) replaced the mechanisms above. The script became `numbers_rise_though_the_control_log_and_every_disk_go_back_to_one_moment_twice`, in `crates/tidewater/tests/operations/witnesses.rs`.
