# Ids were closed without a line in the audit file

**Found by** a tester, with `ids_are_closed_while_the_audit_file_fails`. Closing cannot be undone, and drops every later call under those ids.

**Cause.** Every writer's route was only counted, since calls must flow whatever becomes of the file.

**Fix.** A closing gets a line `close_ids` with its source and extent, and is refused while that cannot be written. The runs that a feed closes in its own sources as it reads are still only counted.

**Test.** `security::only_the_audit_log_names_a_subscriber`.

**Cost.** One sync of the audit file for each closing.
