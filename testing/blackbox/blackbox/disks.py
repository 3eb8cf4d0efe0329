"""What can go wrong with a disk, short of losing it."""

import os
import random
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

BALLAST = "ballast"


def damage(folder):
    """Flips a bit in a third of the files, cuts a third short, and gives the rest the contents of another."""
    files = [file for file in Path(folder).rglob("*") if file.is_file()]
    for file in files:
        with suppress(OSError):  # the workers may be back already, and tidying up
            if content := bytearray(file.read_bytes()):
                at = random.randrange(len(content))
                content[at] ^= 1 << random.randrange(8)
                file.write_bytes(random.choice((content, content[:at], random.choice(files).read_bytes())))


@contextmanager
def full(folders):
    """Takes all the room on the folders' disks, and whatever comes free meanwhile."""
    over = threading.Event()

    def hold():
        while not over.wait(0.05):
            for folder in folders:
                _fill(Path(folder, BALLAST))

    holder = threading.Thread(target=hold)
    holder.start()
    try:
        yield
    finally:
        over.set()
        holder.join()
        make_room(folders)


def make_room(folders):
    for folder in folders:
        Path(folder, BALLAST).unlink(missing_ok=True)


def _fill(path):
    with suppress(OSError), path.open("ab") as file:
        for size in (2**power for power in range(30, 11, -3)):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), path.stat().st_size, size)
