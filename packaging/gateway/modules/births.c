// Linux's client cannot have one directory under two names, as it would through a link or after a job's rename. It then makes up
// all numbers on that mount, so that `cp` takes one file for two, and empties it. But it tells directories apart by their times of
// birth too, and compares those nowhere else. So here it never hears the same fraction of that second twice.

#include "births.h"

#include <sys/stat.h>
#include <time.h>

#include "rebind.h"
#include "requests.h"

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

// It starts from the clock, since the client remembers what an earlier connection has said.
static long next_tick(void)
{
    static long tick = -1;
    struct timespec now;
    if (tick < 0 && clock_gettime(CLOCK_REALTIME, &now) == 0)
        tick = now.tv_nsec / TICK_NANOSECONDS;
    return tick = (tick + 1) % TICKS_A_SECOND;
}

static struct timespec our_birth(void *share, void *file, const struct name *name)
{
    struct timespec birth = their_birth(share, file, name);
    if (serves_linux() && name && S_ISDIR(name->mode) && birth.tv_nsec != UTIME_OMIT)
        birth.tv_nsec = next_tick() * TICK_NANOSECONDS;
    return birth;
}

bool watch_births_of(const void *member)
{
    return rebind(member, &(struct rebinding){"get_create_timespec", our_birth, &their_birth}, 1);
}
