// - Samba puts a delete off until the last client has closed the file. Jobs would go on using the name, and lose what they write.
//   Here the name goes when the handle that has asked for that is closed, and at no other close.
// - It refuses to rename onto a file that is open. Linux's client then deletes that file, and the program its new version.
//   Here it refuses only for a handle that does not share deletion.
// - That client takes any "access denied" of a rename for that refusal. Here it hears "read-only", and leaves the target alone.
// - After a cut, Linux's client asks for its old handles. If it hears "not found" it opens the names afresh, whichever files have
//   them and whoever has had the locks. Here it hears an error that it passes on.

#include "opens.h"

#include <dlfcn.h>
#include <stdint.h>

#include "flushes.h"
#include "marks.h"
#include "orphans.h"
#include "rebind.h"
#include "requests.h"
#include "sharers.h"

#define SHARES_DELETION 4
#define MAY_DELETE 0x10000
// Linux's client asks for these. Others spell their rights out.
#define GENERIC_READ 0x80000000
#define GENERIC_WRITE 0x40000000
#define DELETES_AT_CLOSE 0x1000
#define WAS_CREATED 2

#define STATUS_ACCESS_DENIED 0xC0000022
#define STATUS_SHARING_VIOLATION 0xC0000043
#define STATUS_FILE_INVALID 0xC0000098
#define STATUS_WRITE_PROTECTED 0xC00000A2

struct file_id {
    uint64_t parts[3];
};

static bool (*their_entry)(void *, void *file, uid_t, uint64_t, uint16_t, void *, uint32_t shared, uint32_t);
static uint32_t (*their_create)(void *, void *, void *, void *, uint32_t rights, uint32_t, uint32_t, uint32_t options, uint32_t, uint32_t,
                                void *, uint64_t, uint32_t, void *, void *, void **file, int *outcome, void *extras, void *);
static void (*their_doom)(void *file, void *, void *, void *);
static void *(*their_first_open)(void *, struct file_id, bool);
static uint32_t (*their_parse)(void *, struct bytes, void *extras);
static void *(*find_extra)(const void *extras, const char *tag);
static void *(*next_open)(void *file, bool);

// The handles that have asked for their file's deletion, those that forbid it, and those that Linux's client may have opened to rename.
static struct marks deleting = NO_MARKS, guarding = NO_MARKS, moving = NO_MARKS;

// The last handle that Samba has entered, if it has got an oplock. That takes another configuration than the shipped one.
static const void *last_with_oplock;

void forget_open(const void *file)
{
    set_mark(&deleting, (uintptr_t)file, false);
    set_mark(&guarding, (uintptr_t)file, false);
    set_mark(&moving, (uintptr_t)file, false);
    forget_orphan(file);
    forget_users(file);
}

static uint32_t as_final(uint32_t status)
{
    return status == STATUS_ACCESS_DENIED ? STATUS_WRITE_PROTECTED : status;
}

uint32_t status_of_rename(const void *file, uint32_t status)
{
    return is_marked(&moving, (uintptr_t)file) ? as_final(status) : status;
}

// Takes `file` and the client's older handles of the same file.
static void orphan_from(void *file)
{
    for (; file; file = next_open(file, true))
        note_orphan(file, sent_name());
}

// Linux's client asks for the file's number in each open. It asks for a lasting handle unless its oplocks are turned off.
static bool is_ready_for_breaks(const void *extras)
{
    return extras && find_extra(extras, "QFid") && (find_extra(extras, "DHnQ") || find_extra(extras, "DH2Q"));
}

// Linux's client sends an open with only the right to delete, the rename and the close all at once. Its delete is
// an open and a close in one message.
static uint32_t our_create(void *layer, void *request, void *dir, void *name, uint32_t rights, uint32_t shared, uint32_t how, uint32_t options,
                           uint32_t attributes, uint32_t oplock, void *lease, uint64_t size, uint32_t flags, void *acl, void *extended,
                           void **file, int *outcome, void *extras, void *answers)
{
    note_opener(process_of(request));
    // A program would empty the file, and give up at its fstat.
    if (request && rights & GENERIC_WRITE && would_fail_queries(sent_name()))
        return STATUS_SHARING_VIOLATION;
    uint32_t status = their_create(layer, request, dir, name, rights, shared, how, options, attributes, oplock, lease, size, flags, acl,
                                   extended, file, outcome, extras, answers);
    if (request && status == 0 && rights & (GENERIC_READ | GENERIC_WRITE)) {
        note_linuxs(*file, sent_name(), rights & GENERIC_READ, outcome && *outcome == WAS_CREATED);
        note_first_user(*file, process_of(request));
        if (rights & GENERIC_WRITE && is_ready_for_breaks(extras) && *file != last_with_oplock)
            note_cached_writes(*file);
    }
    if (!request || !is_opening_in_chain())
        return status;
    if (status == 0 && options & DELETES_AT_CLOSE)
        orphan_from(next_open(*file, true));
    if (rights != MAY_DELETE || options & DELETES_AT_CLOSE)
        return status;
    if (status == 0)
        set_mark(&moving, (uintptr_t)*file, true);
    return as_final(status);
}

static bool our_entry(void *modes, void *file, uid_t user, uint64_t request, uint16_t oplock, void *lease, uint32_t shared, uint32_t rights)
{
    set_mark(&guarding, (uintptr_t)file, !(shared & SHARES_DELETION));
    last_with_oplock = oplock ? file : NULL;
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
    if (!file || !is_being_replaced(file))
        return file;
    if (is_marked(&moving, (uintptr_t)current_file()))
        orphan_from(file);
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

bool watch_opens_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"smb_vfs_call_create_file", our_create, &their_create},
        {"set_share_mode", our_entry, &their_entry},
        {"set_delete_on_close_lck", our_doom, &their_doom},
        {"has_other_nonposix_opens", has_other_opens, NULL},
        {"file_find_di_first", our_first_open, &their_first_open},
        {"smb2_create_blob_parse", our_parse, &their_parse},
    };
    find_extra = dlsym(RTLD_DEFAULT, "smb2_create_blob_find");
    next_open = dlsym(RTLD_DEFAULT, "file_find_di_next");
    return find_extra && next_open && rebind(member, calls, sizeof calls / sizeof *calls);
}
