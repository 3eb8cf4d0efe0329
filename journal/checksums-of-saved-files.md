# Checksums of snapshots and cases

## The problem

Of 400 single changed bits in a snapshot, 12 changed what `history` printed, with exit code 0. One made a score of 1000 into 1002. A case could be edited as freely.
For the same reason `backup --overwrite` had to guess which of two copies was sound. It compared rows, took a lower `min_score` for a snapshot that had been taken again, and [so preferred a damaged one](bugs/overwrite-prefers-a-damaged-snapshot.md). What it could not judge it kept under `rivals/`.

## Where the checksum goes

| Option | Why not |
|---|---|
| Parquet's own checksums of pages | They leave out the footer, which has `min_score`, and the statistics by which a row is found |
| A second file beside each | Two files cannot be written at once, and a lost one turns the check off |
| The digest in the file's name | The names are documented, and a case's id is printed on tickets |
| A trailer after the file | It would no longer be Parquet or JSON |
| **An entry in the file, over all other bytes** | Chosen. pandas, DuckDB and `jq` read the file as before |

The digits are found by their place, not by parsing, so no parser sees a damaged file that has them. The digest covers the file's key too, because a snapshot's time is only in its name: one that was copied over another would otherwise be sound.

Every reader takes a `SavedFile`, which only the check makes.

## Files of earlier releases

They have no checksum, and must open. Refusing them until a command has run was rejected, since it would break every saved case at the upgrade, and a checksum that is added late proves nothing about the time before.
So they are read as they are, and `tidewater checksum` adds one. Adding it at the first read was rejected too: a reader may have no right to write, and nobody expects it to.

The danger is that damage makes a new file pass for an old one. That takes the loss of both the entry's name and its `sha256:`, with the file still well formed.

## What became of the rivals

With checksums one of two copies always wins: the sound one, or of two sound snapshots the one with the lower `min_score`. The comparison of rows and all of `rivals/` are deleted.

Nothing can judge two readable copies without checksums, but for a case whose id is the digest of its contents. There `--overwrite` now refuses and names both, and a restore leaves the place's copy and says so. Neither loses a copy.
[An earlier fix](bugs/overwrite-prefers-a-damaged-case.md) rejected refusing, because one changed byte would stop every nightly backup. That now holds only for files from before the upgrade, until a backup has them with their checksums.

The first design let a copy with a checksum beat any copy without. But a file that is damaged and *then* given its checksum would replace the sound one in the backup. So it wins only if adding a checksum to the other gives the same bytes.

## Tests

`every_changed_bit_every_other_length_and_another_name_are_refused_and_lose_to_the_sound_copy` ranges over all bits of a snapshot and of both kinds of case.
`released_files_say_the_same_once_they_have_checksums_and_then_every_reader_refuses_a_changed_bit` takes files that the last release wrote through every command and route.
`the_sound_copy_of_a_case_or_a_snapshot_wins_whichever_side_has_it` and `of_two_copies_that_no_checksum_can_judge_neither_is_lost` cover backups and restores.
