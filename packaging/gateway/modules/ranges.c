// - Samba takes no fcntl lock on bytes that the client has locked already, even through another handle. But such a lock ends with
//   its descriptor. Here each handle has its own.
// - A lock of all bytes is an flock too: see flocks.h.
// - An unlock may have to wait for the client's writes: see flushes.c.

#include "ranges.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/file.h>

#include "flocks.h"
#include "flushes.h"
#include "orphans.h"
#include "rebind.h"

#define FOR_READING 0

// Samba's records of who has a lock, and of the lock.
struct owner {
    uint64_t handle, rest[4];
};

struct record {
    struct owner owner;
    uint64_t start, bytes, rest[2];
};

struct request {
    void *file;
    uint64_t start, bytes;
    int kind;
    const struct owner *owner;
    const struct record *held;
    int held_count;
};

static bool (*their_lock)(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count, int *error);
static bool (*their_unlock)(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count);
static int (*descriptor_of)(const void *file);

static bool is_whole_file(uint64_t start, uint64_t bytes)
{
    return start == 0 && bytes >= INT64_MAX;
}

// Programs that share a handle can each have a read lock of all bytes.
static bool holds_whole_file(const struct request *request)
{
    for (int i = 0; i < request->held_count; i++)
        if (is_whole_file(request->held[i].start, request->held[i].bytes))
            return true;
    return false;
}

// Leaves only the locks of the request's own handle, in a copy that the caller must free.
static struct record *narrow(struct request *request)
{
    int count = 0;
    struct record *own = calloc(request->held_count + 1, sizeof *own);
    if (!own)
        abort();
    for (int i = 0; i < request->held_count; i++)
        if (request->held[i].owner.handle == request->owner->handle)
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
    bool is_taken = is_whole_file(start, bytes) ? lock_whole_file(descriptor_of(file), mode, lock_range, &request) : lock_range(&request);
    if (!is_taken)
        *error = errno;
    free(own);
    return is_taken;
}

// An unlock that can outlast its request.
struct unlock {
    struct request request;
    struct owner owner;
    struct record *own;
};

static void unlock_range(void *unlock)
{
    struct unlock *it = unlock;
    struct request *request = &it->request;
    their_unlock(request->file, request->start, request->bytes, request->kind, &it->owner, it->own, request->held_count);
    if (!holds_whole_file(request))
        end_flock(descriptor_of(request->file));
    free(it->own);
    free(it);
}

// Samba does not look at the result.
static bool our_unlock(void *file, uint64_t start, uint64_t bytes, int kind, const void *owner, const void *held, int count)
{
    struct unlock *unlock = calloc(1, sizeof *unlock);
    if (!unlock)
        abort();
    unlock->request = (struct request){file, start, bytes, kind, owner, held, count};
    unlock->own = narrow(&unlock->request);
    unlock->owner = *unlock->request.owner;
    // A write that would be refused is not worth a break.
    after_flush(file, kind != FOR_READING && may_access(file), unlock_range, unlock);
    return true;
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
