#include "flocks.h"

#include <errno.h>
#include <sys/file.h>

#include "marks.h"

static struct marks shared = NO_MARKS, exclusive = NO_MARKS;

static int mode_of(int fd)
{
    return is_marked(&exclusive, fd) ? LOCK_EX : is_marked(&shared, fd) ? LOCK_SH : LOCK_UN;
}

static bool set_flock(int fd, int mode)
{
    bool is_set = flock(fd, mode | LOCK_NB) == 0;
    if (is_set || mode == LOCK_UN) {
        set_mark(&shared, fd, mode == LOCK_SH);
        set_mark(&exclusive, fd, mode == LOCK_EX);
    }
    return is_set;
}

bool lock_whole_file(int fd, int mode, bool (*lock_bytes)(void *), void *request)
{
    int before = mode_of(fd);
    if (set_flock(fd, mode) && lock_bytes(request))
        return true;
    // An upgrade gives the old flock up first, so a job may have come in between. Any program's flock has that gap.
    int error = errno;
    set_flock(fd, before);
    errno = error;
    return false;
}

bool has_exclusive_flock(int fd)
{
    return mode_of(fd) == LOCK_EX;
}

bool end_flock(int fd)
{
    return mode_of(fd) == LOCK_UN || set_flock(fd, LOCK_UN);
}
