// Linux's client finds its handles by their names, even after the file has been deleted or replaced. It asks through them what has
// the name, and gives them to programs that open it. Those would read the old version, and write into nothing. So while the name
// has another file, such a handle counts as closed:
//
// - For queries. That fails the name's lookup, and so its open.
// - For reads and changes too, if the client itself took the name, since it can trust its cache and leave the lookup out.
//
// It can always be unlocked and closed.

#include "orphans.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <sys/stat.h>

#include "marks.h"
#include "rebind.h"

typedef uint32_t serve(void *request);

static serve *their_query, *their_change, *their_read, *their_write;
static void *(*their_find)(void *request, uint64_t, uint64_t);
static int (*descriptor_of)(const void *file);
// From the top of the share, which is the working directory.
static const char *(*name_of)(const void *file);

static struct marks linuxs = NO_MARKS, orphans = NO_MARKS;

// The kind of request that is under way.
static __thread enum purpose { OTHER, QUERY, ACCESS } purpose;

void note_linuxs(const void *file)
{
    set_mark(&linuxs, (uintptr_t)file, true);
}

void note_orphan(const void *file)
{
    set_mark(&orphans, (uintptr_t)file, true);
}

void forget_orphan(const void *file)
{
    set_mark(&linuxs, (uintptr_t)file, false);
    set_mark(&orphans, (uintptr_t)file, false);
}

// While the name is free the handle works, since programs delete their scratch files as soon as they have opened them.
static bool has_successor(const void *file)
{
    struct stat named, own;
    if (stat(name_of(file), &named) != 0)
        return errno != ENOENT && errno != ENOTDIR;
    return fstat(descriptor_of(file), &own) != 0 || own.st_dev != named.st_dev || own.st_ino != named.st_ino;
}

static void *our_find(void *request, uint64_t lasting, uint64_t passing)
{
    void *file = their_find(request, lasting, passing);
    if (purpose == OTHER || !is_marked(&linuxs, (uintptr_t)file))
        return file;
    return (purpose == QUERY || is_marked(&orphans, (uintptr_t)file)) && has_successor(file) ? NULL : file;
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

static uint32_t our_change(void *request)
{
    return use(ACCESS, their_change, request);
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
