// Linux's client keeps writes in its cache though it has no oplock, and sends an unlock without them. But it does send them when it
// is told that an oplock is broken, and answers once they are written. So here an unlock is followed by a break, and the node keeps
// the lock until the answer or the close. The unlock's reply cannot wait for that, since the client answers only after it.
//
// The client's next locks of that file wait meanwhile. And since it sends cached writes through whichever handle it likes, one
// handle's lock does not keep the others from reading and writing.

#include "flushes.h"

#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/time.h>

#include "descriptors.h"
#include "rebind.h"

// The protocol has two levels to break to. The client does not answer "none", and the other lets it cache reads. This one grants
// nothing, and is answered.
#define NO_LEVEL 0x10

// A break that overtakes the end of the program's unlock sleeps for 10 ms in the client. It keeps the handle open meanwhile, even
// past the program's close, and an old handle gets in the way of a save (orphans.c).
#define PAUSE_MICROSECONDS 5000

#define STATUS_RETRY 0xC000022D
// In place of the owner who is in the way, this has Samba try again by a timer too.
#define UNKNOWN_OWNER UINT64_MAX

static uint32_t (*their_break)(void *client, void *open, uint8_t level);
static uint32_t (*their_lock)(void *locks, uint64_t *owner);
static bool (*their_check)(void *layer, void *file, void *range);
static void (*send_break)(void *file, uint32_t from, uint32_t to);
static uint32_t (*unlock_ranges)(void *request, void *file, uint16_t count, void *ranges);
static void *(*file_of)(void *locks);
static int (*descriptor_of)(const void *file);
static bool (*has_leases)(void);
static void *(*main_loop)(void);
static void *(*add_timer)(void *loop, void *parent, struct timeval, void (*)(void *, void *, struct timeval, void *), void *, const char *,
                          const char *);

// The handles that may have writes in the client's cache. Only the thread that serves requests uses these lists.
static struct writer {
    const void *file;
    // With those whose unlock waits.
    size_t locks;
    struct writer *next;
} *writers;

// The unlocks that wait, oldest first.
static struct waiter {
    uintptr_t number;
    void *file;
    void (*finish)(void *);
    void *unlock;
    // Whether its pause is over, and whether a break has been sent since it came.
    bool is_due, is_asked;
    struct waiter *next;
} *waiters;

static bool is_asking;

void note_cached_writes(const void *file)
{
    // A server that offers leases is answered by a lease's key, and not by the handle.
    if (has_leases())
        return;
    struct writer *writer = malloc(sizeof *writer);
    if (!writer)
        abort();
    *writer = (struct writer){.file = file, .next = writers};
    writers = writer;
}

static struct writer **link_to_writer(const void *file)
{
    struct writer **link = &writers;
    while (*link && (*link)->file != file)
        link = &(*link)->next;
    return link;
}

static void count_locks(const void *file, int change)
{
    struct writer *writer = *link_to_writer(file);
    if (writer)
        writer->locks += change;
}

static struct waiter *first_waiter(const void *file)
{
    struct waiter *waiter = waiters;
    while (waiter && waiter->file != file)
        waiter = waiter->next;
    return waiter;
}

// A handle has one break at a time: if the client gets a second before it has begun on the first, it never closes that handle.
static void ask_for_flushes(void)
{
    for (struct waiter *waiter = waiters; waiter; waiter = waiter->next) {
        if (!waiter->is_due || waiter->is_asked || waiter != first_waiter(waiter->file))
            continue;
        for (struct waiter *later = waiter; later; later = later->next)
            later->is_asked |= later->file == waiter->file;
        is_asking = true;
        send_break(waiter->file, 0, 0);
        is_asking = false;
    }
}

static void on_time(void *loop, void *timer, struct timeval now, void *number)
{
    (void)loop, (void)timer, (void)now;
    for (struct waiter *waiter = waiters; waiter; waiter = waiter->next)
        waiter->is_due |= waiter->number == (uintptr_t)number;
    ask_for_flushes();
}

static void ask_in(long microseconds, const struct waiter *waiter)
{
    struct timeval now, then;
    gettimeofday(&now, NULL);
    timeradd(&now, &(struct timeval){.tv_usec = microseconds}, &then);
    if (!add_timer(main_loop(), main_loop(), then, on_time, (void *)waiter->number, "on_time", __FILE__))
        abort();
}

void after_flush(void *file, bool guards_writes, void (*finish)(void *), void *unlock)
{
    static uintptr_t count;
    if (!*link_to_writer(file) || !(guards_writes || first_waiter(file))) {
        count_locks(file, -1);
        finish(unlock);
        return;
    }
    struct waiter **last = &waiters;
    while (*last)
        last = &(*last)->next;
    if (!(*last = malloc(sizeof **last)))
        abort();
    **last = (struct waiter){.number = ++count, .file = file, .finish = finish, .unlock = unlock};
    ask_in(PAUSE_MICROSECONDS, *last);
}

static uint32_t our_break(void *client, void *open, uint8_t level)
{
    return their_break(client, open, is_asking ? NO_LEVEL : level);
}

static void finish_unlocks(const void *file, bool only_asked)
{
    for (struct waiter **link = &waiters, *waiter; (waiter = *link);) {
        if (waiter->file != file || (only_asked && !waiter->is_asked)) {
            link = &waiter->next;
            continue;
        }
        *link = waiter->next;
        count_locks(file, -1);
        waiter->finish(waiter->unlock);
        free(waiter);
    }
}

void note_flush(void *file)
{
    if (!first_waiter(file))
        return;
    finish_unlocks(file, true);
    ask_for_flushes();
    // With no ranges, this only wakes the clients that wait for a lock of that file.
    unlock_ranges(NULL, file, 0, NULL);
}

void end_flushes(const void *file)
{
    struct writer **link = link_to_writer(file), *writer = *link;
    finish_unlocks(file, false);
    if (writer)
        *link = writer->next;
    free(writer);
}

static bool have_one_file(const void *one, const void *other)
{
    struct stat first, second;
    return one == other || (fstat(descriptor_of(one), &first) == 0 && fstat(descriptor_of(other), &second) == 0 && is_same(&first, &second));
}

static uint32_t our_lock(void *locks, uint64_t *owner)
{
    void *file = file_of(locks);
    for (struct waiter *waiter = waiters; waiter; waiter = waiter->next) {
        if (have_one_file(file, waiter->file)) {
            ask_in(0, waiter);
            *owner = UNKNOWN_OWNER;
            return STATUS_RETRY;
        }
    }
    uint32_t status = their_lock(locks, owner);
    count_locks(file, status == 0);
    return status;
}

// Samba asks before each read and write whether the locks allow it.
static bool our_check(void *layer, void *file, void *range)
{
    if (their_check(layer, file, range))
        return true;
    for (struct writer *writer = writers; writer; writer = writer->next)
        if (writer->locks && writer->file != file && have_one_file(file, writer->file))
            return true;
    return false;
}

bool watch_flushes_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"smbd_smb2_send_oplock_break", our_break, &their_break},
        {"brl_lock_windows_default", our_lock, &their_lock},
        {"smb_vfs_call_strict_lock_check", our_check, &their_check},
    };
    send_break = dlsym(RTLD_DEFAULT, "send_break_message_smb2");
    unlock_ranges = dlsym(RTLD_DEFAULT, "smbd_do_unlocking");
    file_of = dlsym(RTLD_DEFAULT, "brl_fsp");
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_pathref_fd");
    has_leases = dlsym(RTLD_DEFAULT, "lp_smb2_leases");
    main_loop = dlsym(RTLD_DEFAULT, "global_event_context");
    add_timer = dlsym(RTLD_DEFAULT, "_tevent_add_timer");
    return send_break && unlock_ranges && file_of && descriptor_of && has_leases && main_loop && add_timer
        && rebind(member, calls, sizeof calls / sizeof *calls);
}
