#!/usr/bin/env python3
# It runs only with --all.
"""A producer begins to send batches, which `--where` leaves out. The feed is restarted with `--each` and a corrected condition, says that it has tried it, and takes none of their calls.

Promised in docs/tasks/topic-formats.md: a corrected condition takes what earlier ones left out, and the options can be combined.
Cause: `Retaker::rows_of` in crates/tools/feed/src/retake.rs intersects row numbers of two numberings. Without --each the record is row 0, and with it the elements have other numbers.
Right: all 300 calls apply, or the feed stops or makes letters. The control gives --each from the start.
"""

from outside_kit import *

each = ["--each", "calls", "--src", "src,calls.src", "--dst", "dst,calls.dst", "--time", "time,calls.time"]
single = lambda it: {"type": "MOC", "calls": [call(it)]} if CONTROL else call(it, type="MOC")
kafka()
cluster()
produce(
    [single(it) for it in range(100)]
    + [{"type": "BATCH", "calls": [call(100 + 4 * it + row) for row in range(4)]} for it in range(50)]
)
feed(100, *(each if CONTROL else []), "--where", "type = 'MOC'")
assert calls_applied() == 100
code, objection = feed(300, *each, "--where", "type IN ('MOC', 'BATCH')", patience=12)
verdict(
    calls_applied() != 300 and not (code or objection), f"{calls_applied()} of 300 calls; {ending(code, objection)}"
)
