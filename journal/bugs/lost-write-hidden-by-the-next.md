# The next record took the place of a write that the log had lost, and hid the loss

## How it showed

`retry_fills_the_place_of_a_lost_write`: the update log lost a waiting write while a gateway ran. The next write was refused once, but its record took the lost one's place, and the cluster went on without that.

## Cause

A waiting write was noted by its position alone. A running gateway learns that the log is short from an append that has already landed, and trial appends do not pass the fence at all, so the log soon looked whole again.

## Fix

The note now carries the record's checksum, and the control state keeps up to 1,024 notes, since the newest may be of a write that came after the loss.

- The leader compares every record that it takes with the notes before it declares a superstep, and halts the cluster if one differs (`leader/taken_records.rs`). So it does not matter who filled the place. It remembers the last 1,024 checksums, for a note that comes late, in room that it takes at once: a first version let that grow, and failed the test of a simulated year.
- The fence looks for the last noted write, and for the node's own last record, before its first append and after anything suspicious. An append that lands behind a refused one is not acknowledged.
- A gateway whose fence has refused notes its last write even if a superstep has passed that position.

A write that is lost before it has waited a second, and whose place another node fills and a superstep takes within that second, is still never noted. That belongs to [the open bug](what-the-checks-of-the-logs-miss.md).

## Test

`a_record_in_the_place_of_a_lost_write_does_not_hide_the_loss` (the simulator's `filled-place`), which also puts the log back and has the cluster recover with no restart. That takes the write to have been noted before the halted epoch began. After a later note, restart a worker once the log is back.

## Cost

The layouts of the note and of the control state have changed, within version 12, which was never released. Each epoch's leader logs one marker while it waits for its first records.
A gateway hashes each record that it appends. A write waits for nothing new, except that a node's first append reads one more record while a noted write is waiting.
