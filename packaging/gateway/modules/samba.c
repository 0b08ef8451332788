// Loaded by `preload modules` in smb.conf. Samba takes itself for the only one that changes the files, and so:
//
// - It deletes and renames an open file by the name that it remembers. Here it first tells the node which file it means, and the
//   node compares that under the directory's lock (crates/fuse/src/calls/compat/nfs/servers.rs).
// - It looks whether a new name is free, and then renames onto it. Here that is one call.
// - It takes a file for absent that is replaced just after it has found it. Here the open goes on, as any program's would.
//
// The Makefile lists the other parts. All rely on the arguments of the functions of Samba's that they name. With a release for which
// those have not been checked the module does nothing, and an exported node then lets Samba neither delete nor rename.

#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "births.h"
#include "descriptors.h"
#include "flushes.h"
#include "opens.h"
#include "ranges.h"
#include "rebind.h"
#include "requests.h"
#include "stand_ins.h"
#include "times.h"

#define MEANT_ATTRIBUTE "system.allmend.meant"
#define STATUS_REVISION_MISMATCH 0xC0000059

// A node that takes over between our two calls has not heard the first.
#define TRIES_MAX 8

static uint32_t (*their_close)(void *request, void *file, int kind);
static uint32_t (*their_rename)(void *share, void *file, void *, void *, const char *, uint32_t, bool may_replace);
static uint32_t (*their_open)(void *request);
static bool (*is_in_chain)(const void *request);
static int (*descriptor_of)(const void *file);

// The client's open that is under way.
static __thread void *opening;

// The client's close or rename that is under way.
static __thread struct call {
    void *file;
    bool is_close, must_not_replace;
    // Whether the file has lost its name by now.
    bool is_done;
} current;

// What is to become of a name. Without a `new_name` it is removed.
struct change {
    int dir;
    const char *name;
    int new_dir;
    const char *new_name;
    int flags;
};

// Samba's descriptor of a stream is a pipe.
static bool is_stream(const struct stat *file)
{
    return S_ISFIFO(file->st_mode);
}

// Samba follows a symbolic link when it opens a name, and removes the link.
static bool leads_to(int dir, const char *name, const struct stat *file)
{
    struct stat found;
    return fstatat(dir, name, &found, AT_EMPTY_PATH) == 0 && is_same(&found, file);
}

// Whether `dir` is the directory `top`, or lies below it.
static bool is_within(int dir, const struct stat *top)
{
    if (leads_to(dir, "", top))
        return true;
    struct stat above;
    int parent = openat(dir, "..", O_PATH | O_CLOEXEC);
    bool is = parent >= 0 && fstat(parent, &above) == 0 && !leads_to(dir, "", &above) && is_within(parent, top);
    close_quietly(parent);
    return is;
}

// Whether the name goes along with the client's `file`: it is that of its resource fork, or a hidden one within it.
static bool accompanies(const struct change *change, const struct stat *file)
{
    bool is_fork = strncmp(change->name, "._", 2) == 0;
    if (is_fork && (current.is_done || is_stream(file) || leads_to(change->dir, change->name + 2, file)))
        return true;
    return S_ISDIR(file->st_mode) && is_within(change->dir, file);
}

// Makes the change if the name stands for the file of `fd`, and fails with EBUSY if not.
static int change_only(int fd, const struct change *change, int flags)
{
    // An older node does not know the attribute, nor does another file system.
    if (getxattr(path_of(fd).text, MEANT_ATTRIBUTE, NULL, 0) < 0 && errno != ENODATA && errno != EOPNOTSUPP)
        return -1;
    if (!change->new_name)
        return unlinkat(change->dir, change->name, flags);
    return renameat2(change->dir, change->name, change->new_dir, change->new_name, flags);
}

// One try. `own` is the descriptor of the client's file, if this is for one.
static int try_change(int own, const struct change *change)
{
    struct stat file, named;
    int result = -1, fd = openat(change->dir, change->name, O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (fd < 0 || fstat(fd, &named) != 0 || (current.file && fstat(own, &file) != 0)) {
        result = -1;
    } else if (!current.file) {
        result = change_only(fd, change, change->flags);
    } else if (is_same(&named, &file) || (S_ISLNK(named.st_mode) && leads_to(change->dir, change->name, &file))) {
        int flags = change->new_name && current.must_not_replace ? RENAME_NOREPLACE : change->flags;
        result = change_only(S_ISLNK(named.st_mode) ? fd : own, change, flags);
        current.is_done = result == 0;
    } else if (accompanies(change, &file)) {
        result = change_only(fd, change, change->flags);
    } else {
        errno = EBUSY;
    }
    close_quietly(fd);
    return result;
}

static int carry_out(const struct change *change)
{
    int own = current.file ? descriptor_of(current.file) : -1;
    for (int tries = 1; try_change(own, change) != 0; tries++) {
        int error = errno;
        struct stat file;
        // Somebody else has deleted or replaced it, so nothing is left to do.
        if (!change->new_name && error == EBUSY && (fstat(own, &file) == 0 ? file.st_nlink == 0 : errno == ESTALE))
            return 0;
        errno = error;
        if (error != EBUSY || tries == TRIES_MAX)
            return -1;
    }
    return 0;
}

static int our_unlinkat(int dir, const char *name, int flags)
{
    return carry_out(&(struct change){.dir = dir, .name = name, .flags = flags});
}

static int our_renameat2(int dir, const char *name, int new_dir, const char *new_name, unsigned flags)
{
    return carry_out(&(struct change){.dir = dir, .name = name, .new_dir = new_dir, .new_name = new_name, .flags = flags});
}

static int our_renameat(int dir, const char *name, int new_dir, const char *new_name)
{
    return our_renameat2(dir, name, new_dir, new_name, 0);
}

// Before it deletes a file, Samba removes its streams from whatever has the name. Says whether `other` is such a stranger.
static bool is_stranger(const struct stat *other)
{
    struct stat file;
    if (!current.file)
        return false;
    if (fstat(descriptor_of(current.file), &file) != 0)
        return true;
    return !is_stream(&file) && !is_same(&file, other);
}

static int our_fremovexattr(int fd, const char *name)
{
    struct stat other;
    return fstat(fd, &other) != 0 ? -1 : is_stranger(&other) ? 0 : fremovexattr(fd, name);
}

// The path is one in /proc.
static int our_removexattr(const char *path, const char *name)
{
    struct stat other;
    return stat(path, &other) != 0 ? -1 : is_stranger(&other) ? 0 : removexattr(path, name);
}

bool is_opening_in_chain(void)
{
    return opening && is_in_chain(opening);
}

const void *current_file(void)
{
    return current.file;
}

bool is_closing(void)
{
    return current.is_close;
}

// Samba also looks for the opens of the new directory before it renames, and for those of the renamed file afterwards.
bool is_being_replaced(const void *file)
{
    struct stat other;
    if (!current.file || current.is_close || current.is_done)
        return false;
    return fstat(descriptor_of(file), &other) == 0 && S_ISREG(other.st_mode) && !leads_to(descriptor_of(current.file), "", &other);
}

static uint32_t our_close(void *request, void *file, int kind)
{
    struct call outer = current;
    current = (struct call){.file = file, .is_close = true};
    end_flushes(file);
    uint32_t status = their_close(request, file, kind);
    forget_open(file);
    current = outer;
    return status;
}

static uint32_t our_rename(void *share, void *file, void *other, void *path, const char *name, uint32_t attributes, bool may_replace)
{
    struct call outer = current;
    current = (struct call){.file = file, .must_not_replace = !may_replace};
    uint32_t status = their_rename(share, file, other, path, name, attributes, may_replace);
    current = outer;
    return status_of_rename(file, status);
}

static uint32_t our_open(void *request)
{
    void *outer = opening;
    opening = request;
    forget_sent_name();
    uint32_t status = their_open(request);
    opening = outer;
    return status;
}

// To Samba, attributes with no link stand for no file.
static int our_fstat(int fd, struct stat *attributes)
{
    int result = fstat_or_stand_in(fd, attributes);
    if (result == 0 && opening && S_ISREG(attributes->st_mode) && attributes->st_nlink == 0)
        attributes->st_nlink = 1;
    return result;
}

static bool is_release(const char *start)
{
    const char *(*release)(void) = dlsym(RTLD_DEFAULT, "samba_version_string");
    return release && strncmp(release(), start, strlen(start)) == 0;
}

EXPORTED uint32_t samba_init_module(void *context)
{
    (void)context;
    bool is_older = is_release("4.17.");
    const struct rebinding calls[] = {
        {"close_file_smb", our_close, &their_close},
        {"rename_internals_fsp", our_rename, &their_rename},
        {"smbd_smb2_request_process_create", our_open, &their_open},
        {"unlinkat", our_unlinkat, NULL},
        is_older ? (struct rebinding){"renameat", our_renameat, NULL} : (struct rebinding){"renameat2", our_renameat2, NULL},
        {"fremovexattr", our_fremovexattr, NULL},
        {"removexattr", our_removexattr, NULL},
    };
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_pathref_fd");
    is_in_chain = dlsym(RTLD_DEFAULT, "smbd_smb2_is_compound");
    bool is_known = (is_older || is_release("4.22.")) && descriptor_of && is_in_chain;
    const void *server = dlsym(RTLD_DEFAULT, "close_file_smb"), *basics = dlsym(RTLD_DEFAULT, "sys_fstat");
    bool is_bound = is_known && rebind(basics, &(struct rebinding){"fstat", our_fstat, NULL}, 1) && watch_entries_of(server, basics)
        && watch_opens_of(server) && watch_requests_of(server) && watch_locks_of(server) && watch_flushes_of(server)
        && watch_times_of(server) && watch_births_of(server) && rebind(server, calls, sizeof calls / sizeof *calls);
    return is_bound ? 0 : STATUS_REVISION_MISMATCH;
}
