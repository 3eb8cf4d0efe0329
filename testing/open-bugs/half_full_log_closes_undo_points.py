#!/usr/bin/env python3
# It runs only with --all.
"""A log that has merely taken half of its room closes an undo point, long before `undo_for`, `undo_size` or a full disk.

Promised: a file can be undone for `undo_for`, on a trimmed log too, while size and disks allow.
Cause: at half a voter's room the default `trim_after` is cut short, so one trim takes the whole log. `make_way_for_trim`
(crates/serve/coordinator/src/time_jump_copier.rs) copies 128 MiB in a run, and `GarbageCollector::run` (garbage_collector.rs) takes
the first run that does not finish for a copy that cannot keep up: `must_give_way` closes the oldest point at once. The next run,
5 s later, would have finished. Here the stream has even ended by then, and the disk stays a third empty.
Right result: the file can still be undone, and the streamed calls stay.
No fault is needed, and `up` has its default settings. The control gives it a disk that the same calls do not half fill.
"""

import os
import subprocess

from log_kit import HEADER, main, need, request, shell, shutil, time, until

LOGGED_MIB = 185


def scene(binary, folder, is_control):
    disk = folder / "disk"
    shell(f"mkdir {disk}; mount -t tmpfs -o size={2048 if is_control else 800}m tmpfs {disk}")
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("TIDEWATER_") and "proxy" not in name.lower()
    }
    with open(folder / "up.log", "wb") as output:
        subprocess.Popen(
            [binary, "up", f"--dir={disk}/data", f"--store={folder}/store", "--workers=2", "--programs=degrees"],
            cwd=folder,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    get = lambda path: request("127.0.0.1", 7400, "GET", path, timeout=70)
    need(until(lambda: get("/readyz?strict=true").status == 200, 60), "`up` did not start")

    def run(*command):
        done = subprocess.run(
            [binary, *command], cwd=folder, env=environment, capture_output=True, text=True, timeout=100
        )
        return done.returncode, " ".join((done.stdout + done.stderr).split())

    (folder / "monday.csv").write_text(
        "src,dst,time\n"
        + "".join(f"{447400000000 + row},{447500000000 + row},{1700000000 + row}\n" for row in range(1000))
    )
    code, said = run("import", "monday.csv", "--wait")
    need(code == 0, f"the import failed: {said}")
    segments = lambda: [path for path in disk.rglob("updates-*.segment")]
    rows = "".join(f"SOURCE,{row},insert,{2**62 + row % 100},{2**62 + 100 + row // 100},1,\n" for row in range(10_000))
    batches, least_free, batch_bytes, position = 0, 2**40, 0, 0
    while batches * batch_bytes < LOGGED_MIB << 20:
        body = HEADER + rows.replace("SOURCE", f"switch{batches}")
        send = lambda: request("127.0.0.1", 7400, "POST", "/v1/updates", body, {"Content-Type": "text/csv"})
        answer = need(
            until(lambda: (found := send()).status == 200 and found, 60, 0.5), "a batch was refused for a minute"
        )
        batches, position = batches + 1, answer.json()["position"]
        least_free = min(least_free, shutil.disk_usage(disk).free)
        # The stream slows down towards its end, so that checkpoints hold nearly all of it.
        time.sleep(0.2 if batches * batch_bytes > (LOGGED_MIB - 45) << 20 else 0)
        if batches == 20:
            batch_bytes = sum(path.stat().st_size for path in segments()) / 3 / batches
    need(get(f"/v1/status?min_cutoff={position}&wait_ms=60000").status == 200, "the calls did not show")
    is_trimmed = until(
        lambda: not any(path.name.endswith("00001.segment") for path in segments()), 20 if is_control else 60
    )
    need(is_trimmed or is_control, "the log was not trimmed")
    time.sleep(0 if is_control else 12)
    code, said = run("imports", "undo", "monday.csv")
    story = f"after {batches * 10_000} streamed calls, with never less than {least_free >> 20} MiB of the disk free"
    if code != 0:
        return True, f"{story}, the undo of a file that is a minute or two old gave {code}: {said[-260:]}"
    weights = [int(line.split(",")[2]) for line in get("/v1/export/edges?wait_ms=60000").body.decode().splitlines()[1:]]
    return sum(weights) != batches * 10_000, f"{story}, the file was undone, and {sum(weights)} calls are left"


main(scene, again_for_s=110)
