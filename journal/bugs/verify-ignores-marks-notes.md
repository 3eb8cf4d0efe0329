# `verify` said "exact" without comparing who set a mark, when and why

From the project's own records. No wrong note was ever seen.

## Cause

Exports hold only integers, so none had the notes. Marks were compared only through the results of programs that read them.

## Fix

With `notes=true`, the exports of flags and clearances have a checksum of each note. `verify` holds state and checksum against the reference, which takes the notes from the checkpoint if the log is trimmed.
One request for each mark would have needed no new option, but a worker may have a million marks.

A cleared number without calls is no vertex, and is in no export. It is compared once it has a call.

## Test

`every_kind_of_fault_is_found` has three more faults. `a_note_is_of_the_write_that_took_effect_and_lasts_through_a_crash_and_a_restore` has `verify` agree with real notes, from a checkpoint.
