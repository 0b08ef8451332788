/* read_held_half_way READERS_MOUNT WRITERS_MOUNT
 *
 * A read of a file without write permission is held up half way, by a page of its own buffer, as the scheduler could hold
 * it. Root overwrites the file meanwhile. Exit 1 if the read is torn or short, or if the writer waits over 100 ms. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SIZE = 512 << 10, HELD_AT = 64 << 10 };
static char bytes[SIZE], *buffer;
static int reader;
static long got;

static void *read_all(void *unused) { return got = pread(reader, buffer, SIZE, 0), unused; }

int main(int argc, char **argv) {
    char paths[2][4096];
    if (argc < 3) return 2;
    for (int i = 0; i < 2; i++) snprintf(paths[i], sizeof *paths, "%s/held.%d", argv[1 + i], getpid());
    int writer = open(paths[1], O_WRONLY | O_CREAT, 0444), faults = syscall(SYS_userfaultfd, 0);
    if (write(writer, memset(bytes, 'o', SIZE), SIZE) != SIZE || fsync(writer)) return 2;
    if (pread(reader = open(paths[0], O_RDONLY), bytes, SIZE, 0) != SIZE) return 2;

    buffer = memset(mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 0, SIZE);
    struct uffdio_range held = {(long)buffer + HELD_AT, 4096};
    madvise(buffer + HELD_AT, 4096, MADV_DONTNEED);
    if (ioctl(faults, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API}) ||
        ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){held, UFFDIO_REGISTER_MODE_MISSING, 0}))
        return 2;
    pthread_t thread;
    struct timespec began, ended;
    pthread_create(&thread, NULL, read_all, NULL);
    if (read(faults, &(struct uffd_msg){0}, sizeof(struct uffd_msg)) < 0) return 2;
    alarm(20), clock_gettime(CLOCK_MONOTONIC, &began);
    if (pwrite(writer, memset(bytes, 'n', SIZE), SIZE, 0) != SIZE) return 2;
    clock_gettime(CLOCK_MONOTONIC, &ended);
    ioctl(faults, UFFDIO_ZEROPAGE, &(struct uffdio_zeropage){.range = held});
    pthread_join(thread, NULL);

    long old = 0, waited_ms = (ended.tv_sec - began.tv_sec) * 1000 + (ended.tv_nsec - began.tv_nsec) / 1000000;
    for (long at = 0; at < got; at++) old += buffer[at] == 'o';
    printf("%ld bytes, %ld of them old; the writer took %ld ms\n", got, old, waited_ms);
    return got != SIZE || (old && old != SIZE) || waited_ms > 100;
}
