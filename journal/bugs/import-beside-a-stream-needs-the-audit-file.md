# An import beside a stream waits for a failed audit file

**Superseded** by [spans and exact answers](../spans-and-exact-answers.md).

An independent tester (a model) found it, reading the check of streamed calls.

## How it showed

While no gateway could write its audit file, an import of one row waited without a word, because another writer had sent a call in the same second. The manual says that imports are served then.

## Cause

The importer asks for the contacts of a row's caller, and a gateway gives nobody's contacts unaudited.

## Why it is open

Serving that read would let any writer see contacts without a trace, and a route that only says whether an edge exists tells the same. Skipping the look would let calls count twice. No fix was built. `--not-streamed` needs no such read.

## Test

`testing/open-bugs/import_beside_a_stream_needs_the_audit_file.py`, which is expected to fail.
