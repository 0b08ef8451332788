// Samba leaves a name out of a listing if it cannot read its attributes. So a backup would miss a damaged file with no error, and
// a mirror would delete its good copy. Here Samba is given made-up ones, for that entry alone. An open of the name still fails.

#include "stand_ins.h"

#include <errno.h>
#include <fcntl.h>
#include <time.h>

#include "rebind.h"

// The entry that is being listed. Without one the mode is 0.
static __thread struct entry {
    ino_t number;
    mode_t mode;
    // Whether Samba has been given a descriptor of /dev/null for it.
    bool has_dummy;
} listed;

void note_entry(const struct dirent *entry)
{
    listed = (struct entry){0};
    if (entry)
        listed = (struct entry){.number = entry->d_ino, .mode = (entry->d_type == DT_DIR ? S_IFDIR : S_IFREG) | ACCESSPERMS};
}

static bool is_damage(int result)
{
    return result < 0 && errno == EIO && listed.mode;
}

static int make_up(struct stat *attributes)
{
    // It is neither empty nor old, since programs that copy files would then not open it.
    *attributes = (struct stat){.st_ino = listed.number, .st_mode = listed.mode, .st_nlink = 1, .st_size = 1};
    clock_gettime(CLOCK_REALTIME, &attributes->st_mtim);
    attributes->st_atim = attributes->st_ctim = attributes->st_mtim;
    return 0;
}

int fstat_or_stand_in(int fd, struct stat *attributes)
{
    int result = fstat(fd, attributes);
    return is_damage(result) || (result == 0 && listed.has_dummy && S_ISCHR(attributes->st_mode)) ? make_up(attributes) : result;
}

static int our_stat(const char *path, struct stat *attributes)
{
    int result = stat(path, attributes);
    return is_damage(result) ? make_up(attributes) : result;
}

static int our_fstatat(int dir, const char *name, struct stat *attributes, int flags)
{
    int result = fstatat(dir, name, attributes, flags);
    return is_damage(result) ? make_up(attributes) : result;
}

static int our_openat(int dir, const char *name, int flags, mode_t mode)
{
    int fd = openat(dir, name, flags, mode);
    if (!is_damage(fd) || !(flags & O_PATH))
        return fd;
    listed.has_dummy = true;
    return open("/dev/null", O_PATH | O_CLOEXEC);
}

bool watch_entries_of(const void *server, const void *basics)
{
    static const struct rebinding stats[] = {{"stat", our_stat, NULL}, {"fstatat", our_fstatat, NULL}};
    return rebind(basics, stats, sizeof stats / sizeof *stats) && rebind(server, &(struct rebinding){"openat", our_openat, NULL}, 1);
}
