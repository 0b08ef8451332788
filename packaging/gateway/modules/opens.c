// - Samba puts a delete off until the last client has closed the file. Jobs would go on using the name, and lose what they write.
//   Here the name goes when the handle that has asked for that is closed, and at no other close.
// - It refuses to rename onto a file that is open. Linux's client then deletes that file, and the program its new version.
//   Here it refuses only for a handle that does not share deletion.
// - After a cut, Linux's client asks for its old handles. If it hears "not found" it opens the names afresh, whichever files have
//   them and whoever has had the locks. Here it hears an error that it passes on.
// - A lock of all bytes is an flock too: see flocks.h.

#include "opens.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <sys/file.h>

#include "flocks.h"
#include "marks.h"
#include "rebind.h"

#define SHARES_DELETION 4
#define FOR_READING 0
#define STATUS_FILE_INVALID 0xC0000098

struct file_id {
    uint64_t parts[3];
};

struct bytes {
    void *start;
    size_t count;
};

struct range_lock {
    void *file;
    uint64_t start, bytes;
    int kind;
    void *owner, *others;
    int other_count;
    int *error;
};

static bool (*their_entry)(void *, void *file, uid_t, uint64_t, uint16_t, void *, uint32_t shared, uint32_t);
static void (*their_doom)(void *file, void *, void *, void *);
static void *(*their_first_open)(void *, struct file_id, bool);
static bool (*their_lock)(void *file, uint64_t start, uint64_t bytes, int kind, void *, void *, int, int *error);
static bool (*their_unlock)(void *file, uint64_t start, uint64_t bytes, int kind, void *, void *, int);
static uint32_t (*their_parse)(void *, struct bytes, void *extras);
static void *(*find_extra)(const void *extras, const char *tag);
static void *(*next_open)(void *file, bool);
static int (*io_descriptor_of)(const void *file);

// The handles that have asked for their file's deletion, and those that forbid it.
static struct marks deleting = NO_MARKS, guarding = NO_MARKS;

void forget_open(const void *file)
{
    set_mark(&deleting, (uintptr_t)file, false);
    set_mark(&guarding, (uintptr_t)file, false);
}

static bool our_entry(void *modes, void *file, uid_t user, uint64_t request, uint16_t oplock, void *lease, uint32_t shared, uint32_t rights)
{
    set_mark(&guarding, (uintptr_t)file, !(shared & SHARES_DELETION));
    return their_entry(modes, file, user, request, oplock, lease, shared, rights);
}

static void our_doom(void *file, void *modes, void *token, void *user)
{
    set_mark(&deleting, (uintptr_t)file, true);
    their_doom(file, modes, token, user);
}

// A close asks this before it deletes. Samba 4.22 also asks it of a rename's target.
static bool has_other_opens(void *modes, void *file)
{
    (void)modes;
    return is_closing() && !is_marked(&deleting, (uintptr_t)file);
}

static void *our_first_open(void *connection, struct file_id id, bool is_clients)
{
    void *file = their_first_open(connection, id, is_clients);
    if (file && is_being_replaced(file))
        while (file && !is_marked(&guarding, (uintptr_t)file))
            file = next_open(file, is_clients);
    return file;
}

// Reads the extras of an open. These two ask for an old handle, and the shipped configuration keeps none beyond its connection.
static uint32_t our_parse(void *memory, struct bytes sent, void *extras)
{
    uint32_t status = their_parse(memory, sent, extras);
    return status == 0 && (find_extra(extras, "DHnC") || find_extra(extras, "DH2C")) ? STATUS_FILE_INVALID : status;
}

static bool is_whole_file(uint64_t start, uint64_t bytes)
{
    return start == 0 && bytes >= INT64_MAX;
}

static bool lock_range(void *request)
{
    struct range_lock *lock = request;
    bool is_taken = their_lock(lock->file, lock->start, lock->bytes, lock->kind, lock->owner, lock->others, lock->other_count, lock->error);
    if (!is_taken)
        errno = *lock->error;
    return is_taken;
}

static bool our_lock(void *file, uint64_t start, uint64_t bytes, int kind, void *owner, void *others, int other_count, int *error)
{
    struct range_lock lock = {file, start, bytes, kind, owner, others, other_count, error};
    if (!is_whole_file(start, bytes))
        return lock_range(&lock);
    bool is_taken = lock_whole_file(io_descriptor_of(file), kind == FOR_READING ? LOCK_SH : LOCK_EX, lock_range, &lock);
    if (!is_taken)
        *error = errno;
    return is_taken;
}

static bool our_unlock(void *file, uint64_t start, uint64_t bytes, int kind, void *owner, void *others, int other_count)
{
    bool has_ended = their_unlock(file, start, bytes, kind, owner, others, other_count);
    return (!is_whole_file(start, bytes) || end_flock(io_descriptor_of(file))) && has_ended;
}

bool watch_opens_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"set_share_mode", our_entry, &their_entry},
        {"set_delete_on_close_lck", our_doom, &their_doom},
        {"has_other_nonposix_opens", has_other_opens, NULL},
        {"file_find_di_first", our_first_open, &their_first_open},
        {"smb2_create_blob_parse", our_parse, &their_parse},
        {"set_posix_lock_windows_flavour", our_lock, &their_lock},
        {"release_posix_lock_windows_flavour", our_unlock, &their_unlock},
    };
    find_extra = dlsym(RTLD_DEFAULT, "smb2_create_blob_find");
    next_open = dlsym(RTLD_DEFAULT, "file_find_di_next");
    io_descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_io_fd");
    return find_extra && next_open && io_descriptor_of && rebind(member, calls, sizeof calls / sizeof *calls);
}
