# A feed and an import can miss each other's calls

An independent tester (a model) found three ways past the check that a call is not both fed and imported, by reading it. Each doubled 100 of 100 calls. **All are open,** and none has a test yet.

| Scene | Cause |
|---|---|
| A feed with `--same-calls` gets calls while a large file that has them is being imported | The importer looks for streamed calls once, before its first claim, and the feed sees only claimed rows |
| A file is imported beside an idle feed, and the worker pauses for a second at the feed's next batch | `is_out_of_date` in the feed takes silence for no new files |
| Calls wait for a leap of stream time, and a file with the same calls is imported | A waiting call has no edge yet. This scene had no valid control |
