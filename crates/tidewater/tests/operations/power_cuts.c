// Records what a power cut would leave. For each file or folder that is synced, $SYNCED gets a file that is named by its
// inode, with its bytes, or with a line "inode kind name" for each of its entries.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int descriptor) {
    struct stat about;
    if (fstat(descriptor, &about)) return -1;
    char source[64], name[64], pin[64];
    snprintf(source, sizeof source, "/proc/self/fd/%d", descriptor);
    snprintf(name, sizeof name, "%llu", (unsigned long long)about.st_ino);
    snprintf(pin, sizeof pin, "%llu.pin", (unsigned long long)about.st_ino);

    int records = open(getenv("SYNCED"), O_RDONLY | O_CLOEXEC);
    flock(records, LOCK_EX);
    int draft = openat(records, "draft", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (S_ISDIR(about.st_mode)) {
        DIR *folder = opendir(source);
        for (struct dirent *entry; folder && (entry = readdir(folder));)
            dprintf(draft, "%llu %c %s\n", (unsigned long long)entry->d_ino, entry->d_type == DT_DIR ? 'd' : 'f', entry->d_name);
        if (folder) closedir(folder);
    } else {
        // A second link keeps the inode's number from being used again.
        linkat(AT_FDCWD, source, records, pin, AT_SYMLINK_FOLLOW);
        int file = open(source, O_RDONLY | O_CLOEXEC);
        sendfile(draft, file, NULL, about.st_size);
        close(file);
    }
    int outcome = renameat(records, "draft", records, name);
    close(draft);
    close(records);
    return outcome;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
