// Ganesha takes a file's attributes, its handle and its target by a walk each, and then opens the handle. Meanwhile a job may give the
// name to another file. Here the first walk opens the file, and the later steps go by that descriptor.
//
// The kernel makes handles of its inodes, and has one for each name of a file. Ganesha would take those for several files, so it is
// given the one handle that the node names.
//
// If a name of a listing is gone at its walk, Ganesha fails the listing with ENOENT. Programs take that for the directory's end.
// Here the client is told to ask again.

#include "found.h"

#include <limits.h>
#include <stdarg.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "descriptors.h"
#include "rebind.h"

#define HANDLE_ATTRIBUTE "system.allmend.handle"
#define HANDLE_BYTES 12

// A file that is freed while it is looked at has lost the name, so the next walk finds another or none.
#define WALKS_MAX 3

// The thread's last find. Its name counts for as long as `dir` is open.
static __thread struct {
    int fd, dir;
    char name[NAME_MAX + 1];
    struct stat64 attributes;
    char target[PATH_MAX];
    ssize_t target_bytes;
    bool has_handle;
    unsigned char handle[HANDLE_BYTES];
} found = {.fd = -1, .dir = -1};

// The directory whose names the thread has read, for as long as that is open.
static __thread int listed = -1;

static int (*their_read)(int dir, char *entries, unsigned room, off_t *position);

static int our_read(int dir, char *entries, unsigned room, off_t *position)
{
    listed = dir;
    return their_read(dir, entries, room, position);
}

void forget_found(void)
{
    close_quietly(found.fd);
    found.fd = found.dir = -1;
    found.has_handle = false;
}

static bool is_one_name(int dir, const char *name)
{
    return dir >= 0 && *name && strlen(name) <= NAME_MAX && !strchr(name, '/');
}

static bool is_found(int dir, const char *name)
{
    return found.fd >= 0 && found.dir == dir && strcmp(found.name, name) == 0;
}

// Notes that `name` has led to `fd`, which is an O_PATH or an error.
static bool keep(int dir, const char *name, int fd)
{
    forget_found();
    bool is_whole = fd >= 0 && fstat64(fd, &found.attributes) == 0;
    if (is_whole && S_ISLNK(found.attributes.st_mode))
        is_whole = (found.target_bytes = readlinkat(fd, "", found.target, sizeof found.target)) >= 0;
    if (!is_whole) {
        close_quietly(fd);
        return false;
    }
    found.fd = fd;
    found.dir = dir;
    strcpy(found.name, name);
    return true;
}

static bool find(int dir, const char *name)
{
    for (int walks = 0; !is_found(dir, name); walks++) {
        if (walks == WALKS_MAX) {
            // On this error the client asks again.
            errno = EBUSY;
            return false;
        }
        int fd = openat(dir, name, O_PATH | O_NOFOLLOW | O_CLOEXEC);
        if (fd < 0 && dir == listed && (errno == ENOENT || errno == ESTALE))
            errno = EBUSY;
        if (fd < 0 || (!keep(dir, name, fd) && errno != ESTALE && errno != ENOENT))
            return false;
    }
    return true;
}

static int our_fstatat(int dir, const char *name, struct stat64 *attributes, int flags)
{
    if (flags != AT_SYMLINK_NOFOLLOW || !is_one_name(dir, name))
        return fstatat64(dir, name, attributes, flags);
    if (!find(dir, name))
        return -1;
    *attributes = found.attributes;
    return 0;
}

static ssize_t our_readlinkat(int dir, const char *name, char *target, size_t room)
{
    if (!is_found(dir, name) || !S_ISLNK(found.attributes.st_mode))
        return readlinkat(dir, name, target, room);
    size_t bytes = (size_t)found.target_bytes < room ? (size_t)found.target_bytes : room;
    memcpy(target, found.target, bytes);
    return bytes;
}

// The handle of the file that `fd` has open.
static int handle_of(int fd, struct file_handle *handle, int *mount)
{
    unsigned char first[HANDLE_BYTES];
    if (name_to_handle_at(fd, "", handle, mount, AT_EMPTY_PATH) != 0)
        return -1;
    // An older node does not know the attribute, nor does another file system.
    if (handle->handle_bytes == HANDLE_BYTES && getxattr(path_of(fd).text, HANDLE_ATTRIBUTE, first, sizeof first) == HANDLE_BYTES)
        memcpy(handle->f_handle, first, HANDLE_BYTES);
    return 0;
}

static int our_name_to_handle_at(int dir, const char *name, struct file_handle *handle, int *mount, int flags)
{
    if (flags == AT_EMPTY_PATH && !*name)
        return handle_of(dir, handle, mount);
    if (flags || !is_one_name(dir, name))
        return name_to_handle_at(dir, name, handle, mount, flags);
    if (!find(dir, name) || handle_of(found.fd, handle, mount) != 0)
        return -1;
    found.has_handle = handle->handle_bytes == HANDLE_BYTES;
    if (found.has_handle)
        memcpy(found.handle, handle->f_handle, HANDLE_BYTES);
    return 0;
}

int open_handle(int mount, struct file_handle *handle, int flags)
{
    int fd = open_by_handle_at(mount, handle, flags);
    bool is_kept = found.has_handle && handle->handle_bytes == HANDLE_BYTES && memcmp(handle->f_handle, found.handle, HANDLE_BYTES) == 0;
    return fd < 0 && errno == ESTALE && is_kept ? open(path_of(found.fd).text, flags & ~O_NOFOLLOW) : fd;
}

// After a create, Ganesha asks for the handle of the name.
static int our_openat(int dir, const char *name, int flags, ...)
{
    va_list rest;
    va_start(rest, flags);
    mode_t mode = __OPEN_NEEDS_MODE(flags) ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    int fd = openat(dir, name, flags, mode);
    if (fd >= 0 && flags & O_CREAT && is_one_name(dir, name))
        keep(dir, name, open(path_of(fd).text, O_PATH | O_CLOEXEC));
    return fd;
}

void forget_directory(int fd)
{
    if (fd == found.dir)
        found.dir = -1;
    if (fd == listed)
        listed = -1;
}

bool keep_finds_of(const void *backend)
{
    static const struct rebinding calls[] = {
        {"vfs_readents", our_read, &their_read},
        {"fstatat64", our_fstatat, NULL},
        {"readlinkat", our_readlinkat, NULL},
        {"name_to_handle_at", our_name_to_handle_at, NULL},
        {"openat64", our_openat, NULL},
    };
    return rebind(backend, calls, sizeof calls / sizeof *calls);
}
