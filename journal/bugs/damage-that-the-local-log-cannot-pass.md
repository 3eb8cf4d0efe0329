# In the local log, damage stopped the cluster until an operator mended it

## How it showed

- `damage_at_a_checkpoints_cutoff_halts`: the record at the newest checkpoint's cutoff is damaged. The next recovery halts, though the checkpoint holds that record, and `skip` refuses.
- `one_bit_in_the_control_log_stops_up`: a record of the control log is damaged, and `up` ends with an error that names it.

Each flipped one bit, and passed its control. None gave a wrong answer.

## Cause

The local log has one copy. A recovery reads the last applied record again to see that the log has not been replaced, and every node needs each control record since the last snapshot.

## Fix

A reader now puts right one flipped bit in any record or header (`crates/io/storage/src/folder/frame.rs`), and warns once for each file. The checksum is not linear, so finding the bit from it alone would take
sixteen million tries for the largest record. Each record therefore has a *locator*, the exclusive or of the numbers of its payload's set bits, which names the one bit to try. The bits of the length, the checksum and the header are few
enough to try them all. A guess counts only if the 64-bit checksum then matches, and there are at most 97 for a record. The file is not written to, since a reader holds no lock and an operator may be putting a copy back.

## What was tried

Damage to more than one bit of a record still stops the cluster as before, and the two scripts now invert a byte. The second is now `damage_in_the_control_log_stops_up`. Nothing was built for that.
To step over the record at the cutoff would give up the only check that the log is the checkpoint's own. To step over a control record could give out an epoch's or a superstep's number twice.
The halt [ends when the record is put back](halt-outlasts-a-log-that-is-put-back.md).

## Test

`a_flipped_bit_anywhere_costs_no_record_and_stops_no_writer` and `one_flipped_bit_is_put_right_in_a_record_of_any_length` failed with the mending of records switched off. `two_flipped_bits_never_give_another_record` tries every pair.
With one bit flipped, both scripts exit 0.

Three tests of damage that must be refused flipped one bit, and now flip two: `any_changed_byte_is_noticed`, `damage_stops_only_the_readers_that_want_the_damaged_record` and
`a_halt_on_a_damaged_update_log_ends_when_the_log_is_put_back`. The script `halt_of_replicas_outlasts_a_restart` flips one bit too, and so can no longer set its scene. A copy that flips two exits 0.

## Cost

Four bytes a record, and one more pass over a payload when it is written. The time was not measured. Segments have format version 3, and earlier ones are refused.

## The record at a checkpoint's cutoff

A recovery now steps over that record if it is damaged, since [anchors](../anchors.md) tell whether the log is another. The script became `damage_to_the_record_at_a_checkpoints_cutoff_halts_nothing`.

## Heavier damage to the control log

Each new segment of the control log has a mirror, a second file that gets every write and is read where a record or the header fails its checksum. The format is unchanged, and a segment that 0.1.0 began has none.

- **Syncing both files** would put a second sync on each superstep's path twice. Durability needs only one, and a disk rots long after the system has written the mirror. So it is synced only by a writer's first commit,
  which also cuts off any record that a power cut left in the mirror alone.
- **Mirroring the update log too, and dropping the locator,** was the plan. It doubles the bytes of the one large log, whose damage a checkpoint soon makes harmless, and which [the witnesses can rebuild](../rebuild.md) until then.
  Segments of 0.1.0 would also have lost their only protection. So the locator stays.

`a_mirrored_log_is_read_and_written_through_damage_to_either_file_but_not_to_both`, and `damage_to_the_control_log_stops_nothing_unless_its_mirror_has_it_too_and_then_it_is_rebuilt` in `api`, which took the script's place.
