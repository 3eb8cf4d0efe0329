// Stands for a thread of a Kafka client that is using OpenSSL when that frees its state. That crashes rarely, and this always.
#include <stdlib.h>

// A build that has its own copy of OpenSSL does not export it.
__attribute__((weak)) int OPENSSL_atexit(void (*handler)(void));

__attribute__((constructor)) static void crash_at_cleanup(void) {
    if (OPENSSL_atexit) OPENSSL_atexit(abort);
}
