/* An LD_PRELOAD shim that makes a peer's disk and clocks misbehave. rig_disks.py builds it.
 *
 * $FAULTS names a file of rules, which is read at each call, so a test can change them while the peer runs:
 *
 *     CALLS TEXT ACTION NUMBER SKIP TIMES
 *
 * CALLS is a comma-separated list of open, create, read, write, sync, rename and unlink. The rule holds for paths that
 * contain TEXT. The first SKIP such calls pass, and the next TIMES (-1 is all) are subject to ACTION:
 *
 *     fail N   fails with errno N        slow N   takes N ms more        rate N   moves N bytes a second
 *     late N   fails with EIO after N ms  hang 0   waits while the rule is there       kill 0   SIGKILL
 *
 * $FAULTS.clock, if it is there at the start, holds three int64: nanoseconds added to the wall, monotonic and boot clocks.
 * The host name swarm.test stands for the address in the file `name`, in the working directory.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *f; f ? f : (f = dlsym(RTLD_NEXT, #name)); })
static const char *file;
static volatile long *shift;
static char seen[2048];
static long counts[32];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    char name[4096];
    if (!(file = getenv("FAULTS"))) return;
    snprintf(name, sizeof name, "%s.clock", file);
    int fd = syscall(SYS_openat, AT_FDCWD, name, O_RDONLY);
    if (fd >= 0) shift = mmap(0, 24, PROT_READ, MAP_SHARED, fd, 0), close(fd);
}

static long rules(char *text) {
    int fd = file ? syscall(SYS_openat, AT_FDCWD, file, O_RDONLY) : -1;
    long n = fd < 0 ? 0 : syscall(SYS_read, fd, text, sizeof seen - 1);
    if (fd >= 0) close(fd);
    text[n < 0 ? 0 : n] = 0;
    return n;
}

static int fault(const char *call, const char *path, int fd, long bytes) {
    char text[sizeof seen], link[64], name[4096], calls[64], part[256], action[16], *rest;
    long number, skip, times, index = 0, before = errno;
    if (rules(text) <= 0) return errno = before, 0;
    if (!path) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        long n = readlink(link, name, sizeof name - 1);
        name[n < 0 ? 0 : n] = 0, path = name;
    }
    pthread_mutex_lock(&mutex);
    if (strcmp(seen, text)) strcpy(seen, text), memset(counts, 0, sizeof counts);
    pthread_mutex_unlock(&mutex);
    for (char *line = strtok_r(text, "\n", &rest); line; line = strtok_r(0, "\n", &rest), index++) {
        if (sscanf(line, "%63s %255s %15s %ld %ld %ld", calls, part, action, &number, &skip, &times) != 6) continue;
        if (!strstr(calls, call) || !strstr(path, part)) continue;
        long nth = __atomic_fetch_add(&counts[index], 1, __ATOMIC_SEQ_CST);
        if (nth < skip || (times >= 0 && nth >= skip + times)) continue;
        if (!strcmp(action, "fail")) return errno = number, 1;
        if (!strcmp(action, "slow")) usleep(number * 1000);
        if (!strcmp(action, "late")) return usleep(number * 1000), errno = EIO, 1;
        if (!strcmp(action, "rate")) usleep(bytes * 1000000 / number);
        if (!strcmp(action, "kill")) dprintf(2, "killed at %s %s\n", call, path), kill(getpid(), SIGKILL), pause();
        for (char now[sizeof seen]; !strcmp(action, "hang") && rules(now) > 0 && strstr(now, line);) usleep(100000);
    }
    return errno = before, 0;
}

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    return fault(flags & O_CREAT ? "create" : "open", path, -1, 0) ? -1 : REAL(open64)(path, flags, mode);
}
ssize_t read(int fd, void *to, size_t n) { return fault("read", 0, fd, n) ? -1 : REAL(read)(fd, to, n); }
ssize_t write(int fd, const void *from, size_t n) { return fault("write", 0, fd, n) ? -1 : REAL(write)(fd, from, n); }
int fsync(int fd) { return fault("sync", 0, fd, 0) ? -1 : REAL(fsync)(fd); }
int fdatasync(int fd) { return fault("sync", 0, fd, 0) ? -1 : REAL(fdatasync)(fd); }
int rename(const char *from, const char *to) { return fault("rename", to, -1, 0) ? -1 : REAL(rename)(from, to); }
int unlink(const char *path) { return fault("unlink", path, -1, 0) ? -1 : REAL(unlink)(path); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    int which = clock == CLOCK_REALTIME ? 0 : clock == CLOCK_MONOTONIC ? 1 : clock == CLOCK_BOOTTIME ? 2 : -1;
    if (shift && which >= 0 && !result) {
        long ns = time->tv_sec * 1000000000L + time->tv_nsec + shift[which];
        time->tv_sec = ns / 1000000000L, time->tv_nsec = ns % 1000000000L;
    }
    return result;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    long ns = time->tv_sec * 1000000000L + time->tv_nsec - (shift && flags && clock == CLOCK_MONOTONIC ? shift[1] : 0);
    return REAL(clock_nanosleep)(clock, flags, &(struct timespec){ns / 1000000000L, ns % 1000000000L}, left);
}

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    char address[64];
    FILE *name = host && !strcmp(host, "swarm.test") ? fopen("name", "r") : 0;
    if (name && fscanf(name, "%63s", address) == 1) host = address;
    if (name) fclose(name);
    return REAL(getaddrinfo)(host, service, hints, found);
}
