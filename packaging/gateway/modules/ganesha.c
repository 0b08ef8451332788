// Preloaded by start-ganesha. Ganesha checks its clients' rights itself, and then acts as root. But it empties a file before that check
// if the name has just appeared, and without one if the client has the file open already or opens it to read. Nor does it check whose
// file it links. Here it does both as its client, so that the kernel and the node judge them like any other call.
// flocks.h and found.c have the rest.
//
// This relies on the arguments of the functions of Ganesha's that it names, and on where it keeps its client's credentials. With a release for
// which they have not been checked, Ganesha does not start.

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <stdarg.h>
#include <stdint.h>
#include <string.h>
#include <sys/file.h>
#include <sysexits.h>

#include "descriptors.h"
#include "flocks.h"
#include "found.h"
#include "rebind.h"

#define LIBRARY "libganesha_nfsd.so.5."
#define BACKEND "libfsalvfs.so"

// The ways to create a file from this one on must leave alone a file that exists.
#define CREATE_GUARDED 2

// Where Ganesha's record of a file's attributes has the number that tells its versions apart.
#define CHANGE_OFFSET 0xC0

struct status {
    int major, minor;
};

// How the record of a request begins.
struct request {
    void *outer;
    char credentials[];
};

static struct status (*their_open)(void *, void *, unsigned flags, int creation, const char *, void *, void *, void *, void *);
static struct status (*their_wait)(void *descriptor, bool gives_up);
static void (*their_translation)(const struct stat64 *attributes, char *translated);
static void (*their_end)(void);
static void (*their_pause)(void);
static void (*take_credentials)(const void *credentials);
static void (*restore_credentials)(void);

// Whether the thread is at work on a client's O_EXCL.
static __thread bool wants_new_file;

static bool become_client(void)
{
    // This finds the calling thread's own variable.
    struct request *request = *(struct request **)dlsym(RTLD_DEFAULT, "op_ctx");
    if (request)
        take_credentials(request->credentials);
    else
        errno = EPERM;
    return request;
}

// Keeps errno.
static void become_server(void)
{
    int error = errno;
    restore_credentials();
    errno = error;
}

static struct status our_open(void *object, void *state, unsigned flags, int creation, const char *name, void *attributes, void *verifier,
                              void *opened, void *found)
{
    wants_new_file = creation >= CREATE_GUARDED;
    struct status status = their_open(object, state, flags, creation, name, attributes, verifier, opened, found);
    wants_new_file = false;
    return status;
}

static void our_end(void)
{
    forget_found();
    their_end();
}

// Another thread will go on with the request.
static void our_pause(void)
{
    forget_found();
    their_pause();
}

// The thread that closes idle files gives up on a busy one without waking those who have begun to wait for it. Here it waits too.
static struct status our_wait(void *descriptor, bool gives_up)
{
    (void)gives_up;
    return their_wait(descriptor, false);
}

static int our_open_by_handle_at(int mount, struct file_handle *handle, int flags)
{
    // Ganesha opens the file to see whether an earlier try of the same request has made it.
    if (wants_new_file)
        flags &= ~O_TRUNC;
    if (!(flags & O_TRUNC))
        return open_handle(mount, handle, flags);
    // Only root may open a handle.
    int fd = -1, place = open_handle(mount, handle, O_PATH | O_CLOEXEC);
    if (place >= 0 && become_client()) {
        fd = open(path_of(place).text, flags & ~O_NOFOLLOW);
        become_server();
    }
    close_quietly(place);
    return fd;
}

static int our_linkat(int dir, const char *name, int new_dir, const char *new_name, int flags)
{
    if (!(flags & AT_EMPTY_PATH) || *name)
        return linkat(dir, name, new_dir, new_name, flags);
    if (!become_client())
        return -1;
    int result = linkat(AT_FDCWD, path_of(dir).text, new_dir, new_name, AT_SYMLINK_FOLLOW);
    become_server();
    return result;
}

struct range_lock {
    int fd;
    struct flock *range;
};

static bool lock_range(void *request)
{
    struct range_lock *lock = request;
    return fcntl(lock->fd, F_OFD_SETLK, lock->range) == 0;
}

// Each owner of locks has a descriptor of its own. One that unlocks only a part has had no flock.
static int our_fcntl(int fd, int command, ...)
{
    va_list rest;
    va_start(rest, command);
    struct range_lock lock = {fd, va_arg(rest, void *)};
    va_end(rest);
    if (command == F_OFD_SETLK && lock.range->l_type == F_UNLCK) {
        bool has_ended = lock_range(&lock);
        return end_flock(fd) && has_ended ? 0 : -1;
    }
    if (command == F_OFD_SETLK && lock.range->l_start == 0 && lock.range->l_len == 0)
        return lock_whole_file(fd, lock.range->l_type == F_RDLCK ? LOCK_SH : LOCK_EX, lock_range, &lock) ? 0 : -1;
    return fcntl(fd, command, lock.range);
}

static int our_close(int fd)
{
    forget_directory(fd);
    end_flock(fd);
    return close(fd);
}

static uint64_t nanoseconds(struct timespec time)
{
    return time.tv_sec * UINT64_C(1000000000) + time.tv_nsec;
}

// Ganesha tells clients that a file has changed by the later of two times. A time of writing that lies ahead would hide every change.
static void our_translation(const struct stat64 *attributes, char *translated)
{
    their_translation(attributes, translated);
    uint64_t *change = (uint64_t *)(translated + CHANGE_OFFSET);
    if (*change == nanoseconds(attributes->st_mtim))
        *change = nanoseconds(attributes->st_ctim);
}

static void refuse(const char *library)
{
    fprintf(stderr, "Allmend's module does not fit %s; install nfs-ganesha 5 from bookworm-backports\n", library);
    _exit(EX_CONFIG);
}

// Ganesha loads its backend with RTLD_DEEPBIND, so that would not find a preloaded library's functions.
static void *our_dlopen(const char *path, int flags)
{
    static const struct rebinding calls[] = {
        {"open_by_handle_at", our_open_by_handle_at, NULL},
        {"linkat", our_linkat, NULL},
        {"fcntl64", our_fcntl, NULL},
        {"close", our_close, NULL},
        {"posix2fsal_attributes_all", our_translation, &their_translation},
    };
    struct link_map *backend;
    void *loaded = dlopen(path, flags);
    if (!loaded || !path || !strstr(path, BACKEND))
        return loaded;
    if (dlinfo(loaded, RTLD_DI_LINKMAP, &backend) != 0 || !rebind(backend->l_ld, calls, sizeof calls / sizeof *calls)
        || !keep_finds_of(backend->l_ld))
        refuse(path);
    return loaded;
}

__attribute__((constructor)) static void start(void)
{
    static const struct rebinding calls[] = {
        {"fsal_open2", our_open, &their_open},
        {"release_op_context", our_end, &their_end},
        {"suspend_op_context", our_pause, &their_pause},
        {"fsal_start_fd_work", our_wait, &their_wait},
        {"dlopen", our_dlopen, NULL},
    };
    Dl_info library;
    // The programs that Ganesha starts inherit the module.
    if (!dladdr(dlsym(RTLD_DEFAULT, "fsal_open2"), &library))
        return;
    take_credentials = dlsym(RTLD_DEFAULT, "fsal_set_credentials");
    restore_credentials = dlsym(RTLD_DEFAULT, "fsal_restore_ganesha_credentials");
    bool is_known = strstr(library.dli_fname, LIBRARY) && take_credentials && restore_credentials && dlsym(RTLD_DEFAULT, "op_ctx");
    if (!is_known || !rebind(library.dli_saddr, calls, sizeof calls / sizeof *calls))
        refuse(library.dli_fname);
}
