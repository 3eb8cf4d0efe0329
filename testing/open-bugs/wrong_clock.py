"""What the scripts about clocks share: nodes whose time of day is moved. It needs a C compiler."""
from by_hand import *

YEAR = 365 * 86_400
SHIM = """#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && clock == CLOCK_REALTIME) now->tv_sec += atol(getenv("CLOCK_OFFSET"));
    return failed;
}"""


class Machines(ByHand):
    """A cluster with a window of a week, in which each machine runs one worker."""

    def __init__(self, workers):
        super().__init__(workers, engine='window = "7d"')
        self.shim = self.folder / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.shim], input=SHIM, text=True, check=True)

    def clock(self, ahead):
        """With --control, every clock is right."""
        return {"LD_PRELOAD": str(self.shim), "CLOCK_OFFSET": str(0 if IS_CONTROL else ahead)}

    def machine(self, name, ahead=0):
        self.launch(name, "worker", "--name", name, "--machine", name, "--dir", self.folder / "disks" / name, env=self.clock(ahead))

    def send(self, rows, limit_s):
        """Sends rows as a client would, which tries again after a 503. Returns the last reply."""
        replies = []
        until(lambda: replies.append(self.write(rows)) or replies[-1][0] not in (0, 503), limit_s, 0.3)
        return replies[-1]
