#!/usr/bin/env python3
# It runs only with --all.
"""A tiny backup that has 20 undos after its checkpoint is not running 30 s after `up --restore`.

Promised: once faults end, writes and fresh reads resume. Likely cause, by reading: a restore gives the control log none of the backup's
undos, so the leader meets each unforeseen (`unforeseen_undo` in leader/applier.rs), and begins an epoch for each, with a growing pause.
Right: it is up in a few seconds, as in the control, which has no undo.
"""

from clients_kit import *

OPTIONS: tuple[str, ...] = ("--programs", "degrees", "--checkpoint-interval", "1h")
up(*OPTIONS)
for number in range(20):
    must(
        "import",
        calls_file(
            f"{number}.csv",
            [(phone(number), phone(1000 + index), NOW - DAY + 100 * number + index) for index in range(5)],
        ),
    )
for number in range(0 if CONTROL else 20):
    must("imports", "undo", f"{number}.csv", "--no-wait")
said: str = must("backup", "--out", "backup")
kill("cluster")
began: float = time.time()
start("restored", "up", "--dir", "restored", "--port", PORT, "--workers", 1, "--restore", "backup")
is_up: bool = until(lambda: request("/readyz", timeout=2)[0] == 200, 30)
state = request("/v1/status?wait_ms=0", timeout=5)[1]
verdict(not is_up, f"up: {is_up}, after {time.time() - began:.0f} s. {said} {str(state)[:350]}")
