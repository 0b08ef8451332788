/* One system call of i386, chosen by CALL, from descriptor 0 into a mapping of descriptor 1, or onto the end of that.
 * `GETDENTS64` lists descriptor 0 instead. It needs no library. It exits with 0 if all has succeeded, and with 1 if not. */

static long sys(long number, long a, long b, long c, long d, long e, long f) {
    long result;
#ifdef __i386__
    long first[] = {number, f};
    asm volatile("push %%ebp; mov 4(%%eax), %%ebp; mov (%%eax), %%eax; int $0x80; pop %%ebp"
                 : "=a"(result) : "a"(first), "b"(a), "c"(b), "d"(c), "S"(d), "D"(e) : "memory");
#else
    asm volatile("mov %%rbp, %%r13; mov %k7, %%ebp; int $0x80; mov %%r13, %%rbp"
                 : "=a"(result) : "a"(number), "b"(a), "c"(b), "d"(c), "S"(d), "D"(e), "r"(f)
                 : "memory", "r8", "r9", "r10", "r11", "r13");
#endif
    return result;
}

enum { EXIT = 1, READ = 3, MSYNC = 144, READV = 145, PREAD = 180, MMAP = 192, FCHOWN = 207, GETDENTS64 = 220, PREADV = 333, PWRITEV2 = 379 };
enum { WRITE = 4, LSEEK = 19 };
enum { PAGE = 4096, READ_AND_WRITE = 3, SHARED = 1, MS_SYNC = 4, RWF_APPEND = 16 };

/* Writes out each name. It fails where a C library without large files would, and comes to each name by a seek. */
static int list(void) {
    static struct { unsigned long long ino, next; unsigned short length; char kind, name[300]; } it;
    long got, length;
    while ((got = sys(CALL, 0, (long)&it, sizeof it, 0, 0, 0)) > 0 && it.ino >> 32 == 0 && it.next >> 31 == 0) {
        for (length = 0; ((volatile char *)it.name)[length]; length++) {}
        it.name[length] = '\n';
        sys(WRITE, 1, (long)it.name, length + 1, 0, 0, 0);
        sys(LSEEK, 0, it.next, 0, 0, 0, 0);
    }
    return got == 0;
}

static int work(void) {
    if (CALL == GETDENTS64) return list();
    if (CALL == EXIT) return 1;
    if (CALL == FCHOWN) return sys(CALL, 0, -1, -1, 0, 0, 0) == 0;
    if (CALL == PWRITEV2) {
        long part[] = {(long)"here", 4};
        return sys(CALL, 1, (long)part, 1, 0, 0, RWF_APPEND) == 4;
    }
    long at = sys(MMAP, 0, PAGE, READ_AND_WRITE, SHARED, 1, 0), parts[] = {at, 100, at + 100, PAGE - 100};
    int is_scattered = CALL == READV || CALL == PREADV;
    return sys(CALL, 0, is_scattered ? (long)parts : at, is_scattered ? 2 : PAGE, PAGE, 0, 0) == PAGE
        && sys(MSYNC, at, PAGE, MS_SYNC, 0, 0, 0) == 0;
}

void _start(void) { sys(EXIT, !work(), 0, 0, 0, 0, 0); }
