// Preloaded into a node, this moves its time of day by CLOCK_OFFSET seconds. The C libraries inside the node take their
// deadlines from other calls, which are left alone, since the kernel would hold those deadlines against the true time.
// If CLOCK_SWITCH names a file, the time is moved only while that exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (failed || clock != CLOCK_REALTIME) return failed;
    const char *file = getenv("CLOCK_SWITCH");
    if (!file || access(file, F_OK) == 0) now->tv_sec += atol(getenv("CLOCK_OFFSET"));
    return 0;
}
