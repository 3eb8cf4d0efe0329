// Prints the path of every file and folder that the process syncs.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    if (length > 0) dprintf(STDERR_FILENO, "synced %.*s\n", (int)length, path);
    return syscall(SYS_fsync, descriptor);
}
