// Linux's client finds its handles by their names, even after the file has been deleted or replaced. It asks through them what has
// the name, and gives them to programs that open it. Those would read the old version, and write into nothing. So while the name
// has another file, such a handle counts as closed:
//
// - For queries. That fails the name's lookup, and so its open.
// - For reads and changes too, if the client itself took the name, since it can trust its cache and leave the lookup out. But of two
//   handles with one name it finds only the newer. So the old one works until the handle that has made the new file is closed.
//
// While the name has no file, a query says so, unless the client itself has deleted it.
//
// A handle can always be unlocked and closed. Its name is the one that the client knows: Samba's own follows others' renames too.

#include "orphans.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <string.h>
#include <sys/stat.h>

#include "descriptors.h"
#include "marks.h"

static int (*descriptor_of)(const void *file);
// From the top of the share, which is the working directory.
static const char *(*name_of)(const void *file);

// A handle of Linux's client.
struct handle {
    const void *file;
    // Unlike that address, this is never used again.
    uint64_t number;
    char *name;
    // Whether that led anywhere at the open. A stream's does not, nor one that Samba translates.
    bool had_name;
    // Whether Samba still had that name for it when the request began.
    bool was_agreed;
    // Whether the client has asked to delete or replace the file.
    bool is_orphan;
    // The first handle by which it has since made a file of that name.
    const void *cover;
    uint64_t cover_number;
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

// twalk_r comes to most nodes three times. This gives each handle once, and NULL otherwise.
static struct handle *visited(const void *node, VISIT visit)
{
    return visit == postorder || visit == leaf ? *(struct handle *const *)node : NULL;
}

static void cover_orphan(const void *node, VISIT visit, void *newer)
{
    struct handle *handle = visited(node, visit), *cover = newer;
    if (handle && handle->is_orphan && !handle->cover && strcmp(handle->name, cover->name) == 0) {
        handle->cover = cover->file;
        handle->cover_number = cover->number;
    }
}

void note_linuxs(const void *file, bool is_new)
{
    static uint64_t count;
    struct stat named;
    forget_orphan(file);
    struct handle *handle = calloc(1, sizeof *handle);
    if (!handle)
        abort();
    handle->file = file;
    handle->number = ++count;
    take_sambas_name(handle);
    handle->had_name = stat(handle->name, &named) == 0;
    if (is_new)
        twalk_r(handles, cover_orphan, handle);
    if (!tsearch(handle, &handles, compare_handles))
        abort();
}

void note_orphan(const void *file)
{
    struct handle *handle = find_handle(file);
    if (handle)
        handle->is_orphan = true;
}

void forget_orphan(const void *file)
{
    struct handle *handle = find_handle(file);
    if (handle) {
        tdelete(handle, &handles, compare_handles);
        free(handle->name);
        free(handle);
    }
}

static enum standing look_up(const struct handle *handle)
{
    struct stat named, own;
    if (stat(handle->name, &named) != 0)
        return errno == ENOENT || errno == ENOTDIR ? ABSENT : TAKEN;
    return fstat(descriptor_of(handle->file), &own) == 0 && is_same(&own, &named) ? AS_KNOWN : TAKEN;
}

enum standing standing_of(const void *file)
{
    struct handle *handle = find_handle(file);
    enum standing name = handle ? look_up(handle) : AS_KNOWN;
    // Programs delete their scratch files as soon as they have opened them.
    return name == ABSENT && (handle->is_orphan || !handle->had_name) ? AS_KNOWN : name;
}

static bool is_covered(const struct handle *handle)
{
    struct handle *cover = find_handle(handle->cover);
    return cover && cover->number == handle->cover_number && strcmp(cover->name, handle->name) == 0;
}

bool may_access(const void *file)
{
    struct handle *handle = find_handle(file);
    return !handle || !handle->is_orphan || is_covered(handle) || look_up(handle) != TAKEN;
}

static void follow_rename(const void *node, VISIT visit, void *is_after)
{
    struct handle *handle = visited(node, visit);
    if (!handle)
        return;
    bool is_agreed = strcmp(handle->name, name_of(handle->file)) == 0;
    if (*(bool *)is_after && handle->was_agreed && !is_agreed)
        take_sambas_name(handle);
    handle->was_agreed = is_agreed;
}

void follow_renames(bool is_after)
{
    twalk_r(handles, follow_rename, &is_after);
}

bool prepare_orphans(void)
{
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_pathref_fd");
    name_of = dlsym(RTLD_DEFAULT, "fsp_str_dbg");
    return descriptor_of && name_of;
}
