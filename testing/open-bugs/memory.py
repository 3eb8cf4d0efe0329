"""Stands in for a faulty machine, by changing bytes in a node's memory."""
import re
from cluster import *

PAGE = os.sysconf("SC_PAGE_SIZE")


def spoil(cluster, name, old, new):
    """Replaces the bytes wherever they are, and returns how often. A node that has just ended has none."""
    folder, count = Path(f"/proc/{cluster.node(name)['pid']}"), 0
    with suppress(OSError), open(folder / "mem", "r+b", buffering=0) as memory, open(folder / "pagemap", "rb", buffering=0) as pages:
        for span in re.findall(r"^(\w+)-(\w+) rw-p ", (folder / "maps").read_text(), re.MULTILINE):
            low, high = (int(digits, 16) for digits in span)
            # The two highest bits of each entry say whether its page has ever been used.
            flags = os.pread(pages.fileno(), (high - low) // PAGE * 8, low // PAGE * 8)[7::8]
            for used in re.finditer(rb"[\x40-\xff]+", flags):
                start = low + used.start() * PAGE
                for found in re.finditer(re.escape(old), os.pread(memory.fileno(), len(used[0]) * PAGE, start)):
                    count += bool(os.pwrite(memory.fileno(), new, start + found.start()))
    return count


def misleads(harm, is_wrong):
    """Whether a wrong answer follows the harm. A slow machine may cause a recovery, which mends it, so it is done many times."""
    harmed = 0
    for _ in range(60):
        harmed += harm()
        if is_wrong():
            return True
        time.sleep(1)
    assert harmed, "the bytes were never found"
    return False
