// - Samba shows the time of writing that a file had at its first open. Here it shows the file's own.
// - It dates a file anew 2 s after a write, at a flush and at the close, over any time that a job has set since. Here only the write does.
// - At the close it sets again a time that the client has set, which hides a job's later write. Here it does that only if
//   the client's own write has changed that time.

#include "times.h"

#include <stdint.h>
#include <sys/stat.h>
#include <time.h>

#include "marks.h"
#include "rebind.h"

static bool (*their_dating)(void *file, struct timespec time);
static void (*their_last_dating)(void *file, struct timespec time);

// The handles whose client has set a time, and has not written since.
static struct marks dated = NO_MARKS;

static struct timespec no_remembered_time(void *share_modes)
{
    (void)share_modes;
    return (struct timespec){.tv_nsec = UTIME_OMIT};
}

static void leave_time(void *file)
{
    (void)file;
}

static void note_write(void *file)
{
    set_mark(&dated, (uintptr_t)file, false);
}

static bool our_dating(void *file, struct timespec time)
{
    if (time.tv_nsec != UTIME_OMIT)
        set_mark(&dated, (uintptr_t)file, true);
    return their_dating(file, time);
}

// Samba calls this at the close of each handle that has set a time.
static void our_last_dating(void *file, struct timespec time)
{
    if (!is_marked(&dated, (uintptr_t)file))
        their_last_dating(file, time);
    set_mark(&dated, (uintptr_t)file, false);
}

bool watch_times_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"get_share_mode_write_time", no_remembered_time, NULL},
        {"trigger_write_time_update", note_write, NULL},
        {"trigger_write_time_update_immediate", leave_time, NULL},
        {"set_sticky_write_time_fsp", our_dating, &their_dating},
        {"set_close_write_time", our_last_dating, &their_last_dating},
    };
    return rebind(member, calls, sizeof calls / sizeof *calls);
}
