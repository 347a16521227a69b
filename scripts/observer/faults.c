/* Preloaded into the real program by record.py, which flips one byte of switches for each process.
 * LATE_SEND and FAINTLY_LATE_SEND are the deliberate leaks that the classifier must catch. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SLOW_WRITES = 1, STALL_READS = 2, STALL_WORK = 4, LATE_SEND = 8, FAINTLY_LATE_SEND = 16 };

static const unsigned char none;
static const volatile unsigned char *switches = &none;

#define NEXT(name)                                                                                 \
    static __typeof__(name) *next;                                                                 \
    if (!next) next = dlsym(RTLD_NEXT, #name)

/* A process's place among the switches is the number that ends its last argument: its folder. */
__attribute__((constructor)) static void attach(int argc, char **argv) {
    const char *path = getenv("OBSERVER_SWITCHES"), *folder = argv[argc - 1];
    if (!path || argc < 3 || strcmp(argv[2], "run") || !strcmp(argv[1], "steward")) return;
    int file = open(path, O_RDONLY);
    const unsigned char *all = mmap(0, 256, PROT_READ, MAP_SHARED, file, 0);
    if (all == MAP_FAILED || !strrchr(folder, '/')) abort();
    close(file);
    switches = all + (unsigned char)atoi(strrchr(folder, '/') + 1);
}

static void stall(int which) {
    while (*switches & which) usleep(10000);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    NEXT(pwrite64);
    if (*switches & SLOW_WRITES) usleep(100000);
    return next(file, bytes, count, at);
}

int fdatasync(int file) {
    NEXT(fdatasync);
    if (*switches & SLOW_WRITES) usleep(500000);
    return next(file);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
    NEXT(pread64);
    stall(STALL_READS);
    return next(file, bytes, count, at);
}

/* A test network's server works on its main thread. Its links keep their beat on another. */
int epoll_wait(int poller, struct epoll_event *events, int count, int timeout) {
    NEXT(epoll_wait);
    if ((*switches & STALL_WORK) && gettid() == getpid()) stall(STALL_WORK);
    return next(poller, events, count, timeout);
}

ssize_t writev(int socket, const struct iovec *parts, int count) {
    NEXT(writev);
    if (*switches & LATE_SEND) usleep(4000);
    if (*switches & FAINTLY_LATE_SEND) usleep(500);
    return next(socket, parts, count);
}
