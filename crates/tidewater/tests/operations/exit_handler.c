// Stands for a C library whose exit handler frees what another thread is using. That crashes rarely, and this always.
#include <stdlib.h>

__attribute__((constructor)) static void crash_at_exit(void) { atexit(abort); }
