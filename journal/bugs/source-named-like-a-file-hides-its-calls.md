# A source that was named like a file's hid its calls from imports

An independent tester (a model) found it, reading the check of streamed calls.

## How it showed

A writer sent calls as `import:march`. A file with the same calls was then imported with exit code 0, and 100 of 100 counted twice.

## Cause

The leader took every source that begins with `import:` for a file's, and so did not note its times. Nor had it an index.

## Fix

A source is a file's only if the log has described that file. Every importer does that before it sends a row.

The first version refused a file whose own rows the log had without their claim, as `commands::an_interrupted_import_may_be_finished_the_other_way` showed. A row whose id is used is now never in doubt.

## Test

`streamed_rows::a_writers_calls_do_not_pass_for_a_files_by_the_name_of_their_source`, which failed without the fix.
