#!/usr/bin/env python3
# It runs only with --all.
"""One changed bit in a snapshot's `min_score` lets it replace the backup's sound copy, with no word and no rival.

With --control the bit is changed in another field of its metadata, and both copies are kept.
"""

from by_hand import *


def contents(folder: Path) -> list[bytes]:
    return [path.read_bytes() for path in folder.rglob("*") if path.is_file()]


with Cluster("--workers", 1) as cluster:
    rows = [f"s,{n},insert,{n % 40},{(n * 7 + 1) % 53},1,\n" for n in range(300)] + ["s,300,flag,3,,,\n"]
    assert cluster.status(cluster.must_write(rows))
    past, backup = cluster.dir / "past", cluster.folder / "backup"
    assert cluster.run("snapshot", "--to", past, "--min-score", 30, "--url", cluster.url).returncode == 0
    assert cluster.run("backup", "--out", backup, "--url", cluster.url).returncode == 0
    snapshot = next((past / "snapshots").iterdir())
    sound = snapshot.read_bytes()
    damage = (b"rises", b"sises") if IS_CONTROL else (b"min_score\x18\x0230", b"min_score\x18\x0220")
    assert damage[0] in sound and sound in contents(backup)
    snapshot.write_bytes(sound.replace(*damage, 1))
    done = cluster.run("backup", "--out", backup, "--overwrite", "--url", cluster.url)
    is_kept = sound in contents(backup)
    verdict(
        not is_kept, f"the backup has the sound copy: {is_kept}. It gave {done.returncode}, and said {done.stderr!r}"
    )
