#!/usr/bin/env python3
"""While each sync on all three controllers' disks takes 0.7 s, they elect no leader. If a broker is lost then, writes stop. So they do at 0.2 s."""

# Its outcome depends on timing.
from brokers import *

SLOW_SYNC = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void lag(void) { if (!access(getenv("SLOW_WHILE"), F_OK)) usleep(700000); }
int fsync(int file) { lag(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { lag(); return syscall(SYS_fdatasync, file); }
"""


class SlowKafka(Kafka):
    def start(self, id, *options):
        slow = {"LD_PRELOAD": str(library), "SLOW_WHILE": str(flag)} if id in self.controllers else {}
        os.environ.update(slow)
        super().start(id, *options)
        for key in slow:
            del os.environ[key]


with tempfile.TemporaryDirectory() as folder:
    library, flag = Path(folder) / "slow.so", Path(folder) / "slow"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNC.encode(), check=True)
    with SlowKafka() as kafka, Cluster("--workers", 1, "--log", kafka.url) as cluster:
        assert until(lambda: cluster.freshness(5) < 5, 60)
        leader = whole(kafka.ports)[CONTROL]["leader"]
        flag.touch()
        kafka.kill(leader)
        is_back = until(lambda: cluster.freshness(5) < 5, 60)
        flag.unlink()
        is_mended = until(lambda: cluster.freshness(5) < 5, 60)
        verdict(
            not is_back, f"writes resumed within a minute: {is_back}; and once the disks were quick again: {is_mended}"
        )
