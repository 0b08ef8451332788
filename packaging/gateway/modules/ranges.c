// - Samba takes no fcntl lock on bytes that the client has locked already, even through another handle. But such a lock ends with
//   its descriptor. Here each handle has its own.
// - A lock of all bytes is an flock too: see flocks.h.

#include "ranges.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/file.h>

#include "flocks.h"
#include "rebind.h"

#define FOR_READING 0

// Samba's record of a lock. That of an owner begins in the same way.
struct record {
    uint64_t handle, rest[8];
};

struct request {
    void *file;
    uint64_t start, bytes;
    int kind;
    const struct record *owner, *held;
    int held_count;
};

static bool (*their_lock)(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count, int *error);
static bool (*their_unlock)(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count);
static int (*descriptor_of)(const void *file);

static bool is_for_whole_file(const struct request *request)
{
    return request->start == 0 && request->bytes >= INT64_MAX;
}

// Leaves only the locks of the request's own handle, in a copy that the caller must free.
static struct record *narrow(struct request *request)
{
    int count = 0;
    struct record *own = calloc(request->held_count + 1, sizeof *own);
    if (!own)
        abort();
    for (int i = 0; i < request->held_count; i++)
        if (request->held[i].handle == request->owner->handle)
            own[count++] = request->held[i];
    request->held = own;
    request->held_count = count;
    return own;
}

static bool lock_range(void *request)
{
    struct request *it = request;
    int error = 0;
    bool is_taken = their_lock(it->file, it->start, it->bytes, it->kind, it->owner, it->held, it->held_count, &error);
    errno = error;
    return is_taken;
}

static bool our_lock(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count, int *error)
{
    struct request request = {file, start, bytes, kind, owner, held, count};
    struct record *own = narrow(&request);
    int mode = kind == FOR_READING ? LOCK_SH : LOCK_EX;
    bool is_taken = is_for_whole_file(&request) ? lock_whole_file(descriptor_of(file), mode, lock_range, &request) : lock_range(&request);
    if (!is_taken)
        *error = errno;
    free(own);
    return is_taken;
}

static bool our_unlock(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count)
{
    struct request request = {file, start, bytes, kind, owner, held, count};
    struct record *own = narrow(&request);
    bool has_ended = their_unlock(file, start, bytes, kind, owner, request.held, request.held_count);
    free(own);
    return (!is_for_whole_file(&request) || end_flock(descriptor_of(file))) && has_ended;
}

bool watch_locks_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"set_posix_lock_windows_flavour", our_lock, &their_lock},
        {"release_posix_lock_windows_flavour", our_unlock, &their_unlock},
    };
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_io_fd");
    return descriptor_of && rebind(member, calls, sizeof calls / sizeof *calls);
}
