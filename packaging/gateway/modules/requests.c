#include "requests.h"

#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <string.h>

#include "flocks.h"
#include "flushes.h"
#include "marks.h"
#include "orphans.h"
#include "rebind.h"
#include "sharers.h"
#include "stand_ins.h"

#define STATUS_ACCESS_DENIED 0xC0000022
#define STATUS_NOT_FOUND 0xC0000034
#define STATUS_IO_DEVICE_ERROR 0xC0000185

// Other clients than Linux's send this, or 0, in place of a process.
#define NO_PROCESS 0xFEFF

// The place of a listing's entries in its reply, a size that holds any kind of entry, and where Linux looks for a number in that.
#define ENTRIES_PLACE 72
#define ENTRY_SIZE 104
#define NUMBER_PLACE 72

typedef uint32_t serve(void *request);

static serve *their_query, *their_change, *their_read, *their_write, *their_answer, *their_lock, *their_listing;
static void *(*their_find)(void *request, uint64_t, uint64_t);
static uint32_t (*their_reply)(void *request, uint32_t status, struct bytes, struct bytes *, const char *);
static uint32_t (*their_walk)(void *, void *, const char *name, uint32_t, uint64_t, void *, void *);
static uint32_t (*their_unlock)(void *details, void *file, uint16_t count, void *ranges);
// Samba 4.17 has no second argument.
static void *(*details_of)(void *request, void *file);
static int (*descriptor_of)(const void *file);
static bool (*is_in_chain)(const void *request);
// Gives zeros that last as long as the request.
static void *(*allocate_for)(const void *request, size_t count, const char *label);

static bool has_met_linux;

// The request that is under way.
static __thread struct use {
    void *request;
    enum purpose { OTHER, QUERY, ACCESS, ANSWER, LISTING } purpose;
    bool is_for_absent_name;
} current;

static __thread char *first_path;

// The requests without a reply yet that are for a lock, and those that have failed to read a directory.
static struct marks locking = NO_MARKS, cut_short = NO_MARKS;

const char *sent_name(void)
{
    return first_path;
}

void forget_sent_name(void)
{
    free(first_path);
    first_path = NULL;
}

static uint32_t our_walk(void *memory, void *share, const char *name, uint32_t flags, uint64_t time, void *dir, void *found)
{
    if (!first_path && !(first_path = strdup(name)))
        abort();
    return their_walk(memory, share, name, flags, time, dir, found);
}

uint16_t process_of(const void *details)
{
    return details ? ((const uint16_t *)details)[2] : 0;
}

void note_opener(uint16_t process)
{
    has_met_linux |= process != 0 && process != NO_PROCESS;
}

bool serves_linux(void)
{
    return has_met_linux;
}

// Samba refuses a request whose handle is not found.
static void *our_find(void *request, uint64_t lasting, uint64_t passing)
{
    void *file = their_find(request, lasting, passing);
    if (current.purpose == ANSWER)
        note_flush(file);
    if (current.purpose == ACCESS)
        return may_access(file) ? file : NULL;
    if (current.purpose != QUERY || !file)
        return file;
    enum standing name = standing_of(file);
    current.is_for_absent_name = name == ABSENT;
    if (name != AS_KNOWN)
        return NULL;
    note_user(file, process_of(details_of(request, file)));
    return file;
}

static uint32_t our_unlock(void *details, void *file, uint16_t count, void *ranges)
{
    set_mark(&locking, (uintptr_t)current.request, false);
    if (has_exclusive_flock(descriptor_of(file)) && is_strangers_unlock(file, process_of(details)))
        return STATUS_ACCESS_DENIED;
    return their_unlock(details, file, count, ranges);
}

// Samba takes an error for the directory's end.
static struct dirent *our_readdir(DIR *dir)
{
    int before = errno;
    errno = 0;
    struct dirent *entry = readdir(dir);
    if (!entry && errno && current.purpose == LISTING)
        set_mark(&cut_short, (uintptr_t)current.request, true);
    errno = errno ? errno : before;
    note_entry(current.purpose == LISTING ? entry : NULL);
    return entry;
}

static bool take_mark(struct marks *marks, const void *request)
{
    bool was_marked = is_marked(marks, (uintptr_t)request);
    set_mark(marks, (uintptr_t)request, false);
    return was_marked;
}

// Linux takes any status for the end, unless it has sent the request along with the open. But at an entry without a name its
// program gets EIO.
static uint32_t fail_listing(void *request, struct bytes body, struct bytes *rest, const char *place)
{
    // A listing's reply without its numbers and names has the form of an error's.
    uint8_t *numbers = memset((char *)body.start + 2, 0, body.count - 2);
    uint8_t *entry = serves_linux() && !is_in_chain(request) ? allocate_for(request, ENTRY_SIZE, place) : NULL;
    if (entry) {
        numbers[0] = ENTRIES_PLACE;
        numbers[2] = ENTRY_SIZE;
        memset(entry + NUMBER_PLACE, 0x7F, sizeof(uint64_t));
        return their_reply(request, 0, body, &(struct bytes){entry, ENTRY_SIZE}, place);
    }
    if (rest && rest->count)
        rest->count = 1;
    return their_reply(request, STATUS_IO_DEVICE_ERROR, body, rest, place);
}

static uint32_t our_reply(void *request, uint32_t status, struct bytes body, struct bytes *rest, const char *place)
{
    // A request that has found its handle once is given that again.
    void *locked = take_mark(&locking, request) && status == 0 ? their_find(request, 0, 0) : NULL;
    if (locked)
        note_holder(locked, process_of(details_of(request, locked)));
    if (take_mark(&cut_short, request))
        return fail_listing(request, body, rest, place);
    return their_reply(request, current.is_for_absent_name ? STATUS_NOT_FOUND : status, body, rest, place);
}

static uint32_t use(enum purpose purpose, serve *theirs, void *request)
{
    struct use outer = current;
    current = (struct use){.request = request, .purpose = purpose};
    uint32_t status = theirs(request);
    current = outer;
    return status;
}

static uint32_t our_query(void *request)
{
    return use(QUERY, their_query, request);
}

static uint32_t our_change(void *request)
{
    // A chain has just opened the file.
    note_names(is_in_chain(request) ? sent_name() : NULL);
    forget_sent_name();
    uint32_t status = use(ACCESS, their_change, request);
    follow_renames(sent_name());
    return status;
}

static uint32_t our_read(void *request)
{
    return use(ACCESS, their_read, request);
}

static uint32_t our_write(void *request)
{
    return use(ACCESS, their_write, request);
}

static uint32_t our_answer(void *request)
{
    return use(ANSWER, their_answer, request);
}

static uint32_t our_lock(void *request)
{
    set_mark(&locking, (uintptr_t)request, true);
    return use(OTHER, their_lock, request);
}

static uint32_t our_listing(void *request)
{
    uint32_t status = use(LISTING, their_listing, request);
    note_entry(NULL);
    return status;
}

bool watch_requests_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"file_fsp_smb2", our_find, &their_find},
        {"smbd_smb2_request_done_ex", our_reply, &their_reply},
        {"smbd_smb2_request_process_getinfo", our_query, &their_query},
        {"smbd_smb2_request_process_setinfo", our_change, &their_change},
        {"smbd_smb2_request_process_read", our_read, &their_read},
        {"smbd_smb2_request_process_write", our_write, &their_write},
        {"smbd_smb2_request_process_break", our_answer, &their_answer},
        {"smbd_smb2_request_process_lock", our_lock, &their_lock},
        {"smbd_smb2_request_process_query_directory", our_listing, &their_listing},
        {"filename_convert_dirfsp", our_walk, &their_walk},
        {"smbd_do_unlocking", our_unlock, &their_unlock},
        {"readdir", our_readdir, NULL},
    };
    details_of = dlsym(RTLD_DEFAULT, "smbd_smb2_fake_smb_request");
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_pathref_fd");
    is_in_chain = dlsym(RTLD_DEFAULT, "smbd_smb2_is_compound");
    allocate_for = dlsym(RTLD_DEFAULT, "_talloc_zero");
    return details_of && descriptor_of && is_in_chain && allocate_for && prepare_orphans()
        && rebind(member, calls, sizeof calls / sizeof *calls);
}
