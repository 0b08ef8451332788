// Linux's client gives one handle to all programs that open a file alike, and unlocks its flock when any of them closes the file.
// If that unlock is refused, the client keeps the lock, and the close succeeds.
//
// But a lock can also be inherited, and an heir's unlock must pass, or others would wait for ever. So one is refused only if both
// processes seem to have opened the file for themselves, and only once for each time that it has been looked up.

#include "sharers.h"

#include <stddef.h>

#include "marks.h"

#define USERS_MAX 32
#define NOBODY (-1)

struct handle {
    const void *file;
    // The latest first.
    int users[USERS_MAX], holder;
    // Whether a process that had not opened the file has ever locked it, as a shell's `flock 9` does.
    bool is_inherited;
};

// Only the thread that serves requests uses this tree.
static void *handles;

static struct handle *find_handle(const void *file)
{
    return find_record(&handles, file);
}

// Takes the process out of the list, and says whether it was there.
static bool drop_user(struct handle *handle, int process)
{
    size_t kept = 0;
    for (size_t i = 0; i < USERS_MAX; i++)
        if (handle->users[i] != process)
            handle->users[kept++] = handle->users[i];
    if (kept < USERS_MAX)
        handle->users[kept] = NOBODY;
    return kept < USERS_MAX;
}

void note_first_user(const void *file, uint16_t process)
{
    forget_users(file);
    struct handle *handle = add_record(&handles, file, sizeof *handle);
    for (size_t i = 0; i < USERS_MAX; i++)
        handle->users[i] = handle->holder = NOBODY;
    note_user(file, process);
}

void note_user(const void *file, uint16_t process)
{
    struct handle *handle = find_handle(file);
    if (!handle)
        return;
    drop_user(handle, process);
    for (size_t i = USERS_MAX - 1; i > 0; i--)
        handle->users[i] = handle->users[i - 1];
    handle->users[0] = process;
}

void note_holder(const void *file, uint16_t process)
{
    struct handle *handle = find_handle(file);
    if (!handle)
        return;
    handle->is_inherited |= !drop_user(handle, process) && process != handle->holder;
    handle->holder = process;
    note_user(file, process);
}

bool is_strangers_unlock(const void *file, uint16_t process)
{
    struct handle *handle = find_handle(file);
    return handle && !handle->is_inherited && handle->holder != NOBODY && handle->holder != process && drop_user(handle, process);
}

void forget_users(const void *file)
{
    remove_record(&handles, file);
}
