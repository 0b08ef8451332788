// Linux's client finds its handles by their names, even after the file has been deleted or replaced. It asks through them what has
// the name, and gives them to programs that open it. Those would read the old version, and write into nothing. So while the name
// has another file, such a handle counts as closed:
//
// - For queries. That fails the name's lookup, and so its open.
// - For reads and changes too, if the client itself took the name, since it can trust its cache and leave the lookup out.
//
// It can always be unlocked and closed. The name is the one that the client knows: Samba's own follows other clients' renames too.

#include "orphans.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <string.h>
#include <sys/stat.h>

#include "marks.h"
#include "rebind.h"

typedef uint32_t serve(void *request);

static serve *their_query, *their_change, *their_read, *their_write;
static void *(*their_find)(void *request, uint64_t, uint64_t);
static int (*descriptor_of)(const void *file);
// From the top of the share, which is the working directory.
static const char *(*name_of)(const void *file);

static struct marks orphans = NO_MARKS;

// A handle of Linux's client.
struct handle {
    const void *file;
    char *name;
    // Whether Samba still had that name for it when the request began.
    bool was_agreed;
};

// Only the thread that serves requests uses this tree.
static void *handles;

static int compare_handles(const void *one, const void *other)
{
    return compare_keys(((const struct handle *)one)->file, ((const struct handle *)other)->file);
}

static struct handle *find_handle(const void *file)
{
    struct handle **found = tfind(&(struct handle){.file = file}, &handles, compare_handles);
    return found ? *found : NULL;
}

static void take_sambas_name(struct handle *handle)
{
    free(handle->name);
    if (!(handle->name = strdup(name_of(handle->file))))
        abort();
}

// The kind of request that is under way.
static __thread enum purpose { OTHER, QUERY, ACCESS } purpose;

void note_linuxs(const void *file)
{
    forget_orphan(file);
    struct handle *handle = calloc(1, sizeof *handle);
    if (!handle)
        abort();
    handle->file = file;
    take_sambas_name(handle);
    if (!tsearch(handle, &handles, compare_handles))
        abort();
}

void note_orphan(const void *file)
{
    set_mark(&orphans, (uintptr_t)file, true);
}

void forget_orphan(const void *file)
{
    struct handle *handle = find_handle(file);
    if (handle) {
        tdelete(handle, &handles, compare_handles);
        free(handle->name);
        free(handle);
    }
    set_mark(&orphans, (uintptr_t)file, false);
}

// While the name is free the handle works, since programs delete their scratch files as soon as they have opened them.
static bool has_successor(const struct handle *handle)
{
    struct stat named, own;
    if (stat(handle->name, &named) != 0)
        return errno != ENOENT && errno != ENOTDIR;
    return fstat(descriptor_of(handle->file), &own) != 0 || own.st_dev != named.st_dev || own.st_ino != named.st_ino;
}

static void *our_find(void *request, uint64_t lasting, uint64_t passing)
{
    void *file = their_find(request, lasting, passing);
    struct handle *handle = purpose == OTHER ? NULL : find_handle(file);
    if (!handle)
        return file;
    return (purpose == QUERY || is_marked(&orphans, (uintptr_t)file)) && has_successor(handle) ? NULL : file;
}

static uint32_t use(enum purpose kind, serve *theirs, void *request)
{
    enum purpose outer = purpose;
    purpose = kind;
    uint32_t status = theirs(request);
    purpose = outer;
    return status;
}

static uint32_t our_query(void *request)
{
    return use(QUERY, their_query, request);
}

// Called for each handle before a request that may be a rename, and after it.
static void follow_rename(const void *node, VISIT visit, void *is_after)
{
    struct handle *handle = *(struct handle *const *)node;
    if (visit != postorder && visit != leaf)
        return;
    bool is_agreed = strcmp(handle->name, name_of(handle->file)) == 0;
    if (is_after && handle->was_agreed && !is_agreed)
        take_sambas_name(handle);
    handle->was_agreed = is_agreed;
}

static uint32_t our_change(void *request)
{
    twalk_r(handles, follow_rename, NULL);
    uint32_t status = use(ACCESS, their_change, request);
    twalk_r(handles, follow_rename, request);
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

bool watch_orphans_of(const void *member)
{
    static const struct rebinding calls[] = {
        {"file_fsp_smb2", our_find, &their_find},
        {"smbd_smb2_request_process_getinfo", our_query, &their_query},
        {"smbd_smb2_request_process_setinfo", our_change, &their_change},
        {"smbd_smb2_request_process_read", our_read, &their_read},
        {"smbd_smb2_request_process_write", our_write, &their_write},
    };
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_pathref_fd");
    name_of = dlsym(RTLD_DEFAULT, "fsp_str_dbg");
    return descriptor_of && name_of && rebind(member, calls, sizeof calls / sizeof *calls);
}
