#!/usr/bin/env python3
# It runs only with --all.
"""Promised: no graph that calls can make stops the score, and a heavy algorithm beside it is switched off.

`lcc` runs beside `suspicion`, and some numbers all ring each other in one burst of streamed calls. The backlog makes the superstep a full run, in which
`lcc` is never switched off. So the callers can choose to have every score stand still, for a time that grows with the cube of their number. The manual
excepts full runs, but does not say that a burst of calls makes one.

Cause: `Allowance::ensure_scores_go_on` in crates/engine/compute/src/rounds/open_ended.rs lets every full run pass, and `LogApplier::begin` in
crates/engine/worker/src/leader/applier.rs makes one of any large backlog.

The right result: a later flag shows within a minute, as it does with --control, where as many calls are among many numbers.
"""

from limits_kit import *

MEMBERS, STALL_S = 2400, 60


def scene():
    Cluster(2, engine='programs = ["suspicion", "lcc"]', worker="threads = 1").start()
    pairs = [(one, other) for one in range(MEMBERS) for other in range(one)]
    # The calls between the two halves come first. They close no triangle.
    pairs.sort(key=lambda pair: pair[0] % 2 == pair[1] % 2)
    if IS_CONTROL:
        pairs = [(index // 8, index // 8 + 1 + index % 8) for index in range(len(pairs))]
    batches = [
        [
            f"ring,{first + row},insert,{NUMBERS + one},{NUMBERS + other},1,\n"
            for row, (one, other) in enumerate(pairs[first : first + 10_000])
        ]
        for first in range(0, len(pairs), 10_000)
    ]
    began, is_off = time.monotonic(), lambda: any(it["switched_off"] for it in status().get("programs", []))
    for batch in batches:
        insist(batch)
    sent_at = time.monotonic()
    has_shown = shows(insist(["desk,0,flag,1,,,\n"]), STALL_S)
    words = f"{len(pairs):,} calls were taken in {sent_at - began:.0f} s, lcc is {'off' if is_off() else 'on'}, and a later flag "
    if has_shown:
        return False, words + f"showed after {time.monotonic() - sent_at:.0f} s"
    return True, words + f"had not shown after {STALL_S} s: {call('/readyz')[1].strip()}"


run(scene)
