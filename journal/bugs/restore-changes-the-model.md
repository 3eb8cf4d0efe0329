# A restore on several machines served another model

**Found by** a tester, with `restore_changes_the_model`. A cluster that had kept an earlier release's model was restored by the manual's steps, and 148 of 399 scores differed.

**Cause.** There were three ways to pass on what was served. A rebuild logged it, `up --restore` wrote it into files, and `tidewater restore` only printed advice.

**Fix.** Both restores now log the backup's programs and model as a rebuild does, and `up`'s file for the model is gone. A coordinator whose settings name others still asks for those.

**Test.** `restore::a_restore_for_separate_machines_succeeds_only_once_the_workers_have_found_it` compares the programs, which its coordinators are no longer told.

**Cost.** `tidewater restore` must be a build that has the backup's programs.
