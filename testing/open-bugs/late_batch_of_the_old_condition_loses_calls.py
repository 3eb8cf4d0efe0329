#!/usr/bin/env python3
# It runs only with --all.
"""The old feed freezes, and its last write is held up in the network. That lands after a feed with a corrected `--where` has begun but before its first write. What the old one left out there is lost for good.

Promised in docs/tasks/topic-formats.md: a corrected condition takes what earlier ones left out.
Cause: the late write uses up those records' ids, so the new feed's calls are repeats. But `Stretches::next_segment` in crates/tools/feed/src/stretches.rs
gives offsets that two stretches share to the later one, so no second look comes, under this condition or any other.
Right: all 400 calls apply. In the control the late write lands before the new feed starts.
"""

from clients_kit import *

record = lambda it: {
    "src": f"+{phone(it)}",
    "dst": f"+{phone(it + 5000)}",
    "time": NOW,
    "type": ("MOC", "VOICE_MO")[it % 2],
}
follow = lambda name, link, condition: start(
    name, "feed", "calls", "--kafka", KAFKA, "--topic", "calls", "--url", link.url, "--where", condition
)
kafka()
up("--window", "7d", "--programs", "degrees")
produce([record(it) for it in range(200)])
old, new = Link(PORT), Link(PORT)


def hold_calls(link: Link, after: bytes = b"") -> threading.Event:
    """From the next write of calls on, this link's bytes wait."""
    is_held, seen = threading.Event(), bytearray()

    def inspect(data: bytes) -> None:
        is_due = after in seen
        seen.extend(data)
        if is_due and not is_held.is_set() and b"POST /v1/updates" in data:
            link.flowing.clear()
            is_held.set()

    link.inspect = inspect
    return is_held


feed = follow("old", old, "type = 'MOC'")
assert until(lambda: calls_in_graph() == 100, 60), log("old")
feed.send_signal(signal.SIGSTOP)
produce([[record(it) for it in range(200, 400)]])
is_held = hold_calls(old)
feed.send_signal(signal.SIGCONT)
assert is_held.wait(30)
time.sleep(0.5)
feed.send_signal(signal.SIGSTOP)
if not CONTROL:
    is_held = hold_calls(new, after=b":beg")
    follow("new", new, "type IN ('MOC', 'VOICE_MO')")
    assert is_held.wait(90), log("new")
old.flowing.set()
assert until(lambda: calls_in_graph() > 100, 20), "the late write did not land"
kill("old")
new.flowing.set()
if CONTROL:
    follow("new", new, "type IN ('MOC', 'VOICE_MO')")
until(lambda: calls_in_graph() >= 400 or "has been tried on all" in log("new"), 90)
time.sleep(3)
stop("new")
follow("third", new, "type IS NOT NULL")
until(lambda: calls_in_graph() >= 400, 15)
verdict(calls_in_graph() != 400, f"{calls_in_graph()} of 400 calls, also after a third condition that selects all")
