// Linux's client cannot have one directory under two names, as it would through a link or after a job's rename. It then makes up
// all numbers on that mount, so that `cp` takes one file for two, and empties it. But it tells directories apart by their times of
// birth too, and compares those nowhere else. So here it never hears the same fraction of that second twice.

#include "births.h"

#include <sys/stat.h>
#include <time.h>

#include "rebind.h"

// Windows and macOS send this, or 0, in place of a process.
#define NO_PROCESS 0xFEFF
#define TICK_NANOSECONDS 100
#define TICKS_A_SECOND 10000000

// The start of Samba's record of a name.
struct name {
    const char *path, *stream;
    uint32_t flags;
    dev_t device;
    ino_t number;
    mode_t mode;
};

static struct timespec (*their_birth)(void *share, void *file, const struct name *name);

// A process of Samba's serves one connection.
static bool serves_linux;
static long tick;

void note_opener(uint16_t process)
{
    if (serves_linux || process == 0 || process == NO_PROCESS)
        return;
    serves_linux = true;
    // The client remembers what an earlier connection has said.
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    tick = now.tv_nsec / TICK_NANOSECONDS;
}

static struct timespec our_birth(void *share, void *file, const struct name *name)
{
    struct timespec birth = their_birth(share, file, name);
    if (serves_linux && name && S_ISDIR(name->mode) && birth.tv_nsec != UTIME_OMIT) {
        tick = (tick + 1) % TICKS_A_SECOND;
        birth.tv_nsec = tick * TICK_NANOSECONDS;
    }
    return birth;
}

bool watch_births_of(const void *member)
{
    return rebind(member, &(struct rebinding){"get_create_timespec", our_birth, &their_birth}, 1);
}
