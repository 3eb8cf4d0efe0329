#!/usr/bin/env python3
"""Promised: a backup can be taken of a halted cluster, and passes over a damaged checkpoint.

An undo halts the cluster, because the checkpoint that was kept for it is damaged. The manual says "Take a backup first".
Plain `backup`, `--accept-loss` and `--up-to` the position before the undo all fail with "the log no longer holds position
1", though the store has sound, recent checkpoints with every call, from which the cluster goes on after `skip`.

Cause: `checkpoints_to_hold` in crates/state/protocol/src/control/backups.rs drops each checkpoint that has the undone
file (`without_outdated`), even for a backup that ends before the undo or accepts its loss. Only the damaged one is left.

Right: one of the three gives a backup that has all of the stream's calls.
The control takes its backup with the same damage, but without the undo.
"""

from operator_kit import Scene, Up, last_line, main
from undo_kit import halted_undo, with_damaged_undo_point


def play(scene: Scene, is_control: bool) -> tuple[bool, str]:
    up, sent = with_damaged_undo_point(scene)
    ways: list[list[str]] = [[], ["--accept-loss"]]
    if not is_control:
        up.run("imports", "undo", "f.csv", "--no-wait")
        ways.append(["--up-to", str(int(halted_undo(up)) - 1)])
    for options in ways:
        done = up.run("backup", "--out", "backup", *options, check=False)
        if done.returncode == 0:
            up.stop()
            edges = Up(scene, "restored").start("--restore", "backup").api.edges()
            found = sum(dst >= 1_000_000 for _, dst in edges)
            return found != sent, f"the backup with {options} has {found} of the stream's {sent} calls"
    return True, f"no backup can be taken of the halted cluster, with any of {ways}: {last_line(done.stderr)}"


main(play)
