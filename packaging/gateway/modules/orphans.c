// Linux's client finds its handles by their names, even after the file has been deleted or replaced. It asks through them what has
// the name, and gives them to programs that open it. Those would read the old version, and write into nothing. So while the name
// has another file, such a handle counts as closed:
//
// - For queries. That fails the name's lookup, and so its open. It goes for all handles of that file, since the client takes any.
// - For reads and changes too, if the client itself took the name, since it can trust its cache and leave the lookup out. But of two
//   files with one name it finds only the newer. So the old handle works until the one that has made the new file is closed.
//
// While the name has no file, a query says so, unless the client itself has deleted it.
//
// A handle can always be unlocked and closed. Its name is the one that the client has sent: Samba's own has its links resolved, and
// follows other clients' renames too.

#include "orphans.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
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
    // Its file, and the top of its share.
    struct stat identity, top;
    // The client asks through no other.
    bool can_read;
    // The client's name for it, and Samba's when it got that.
    char *name, *sambas_name;
    // Whether the first led anywhere then. A stream's does not, nor one that Samba translates.
    bool had_name;
    // Whether the second was still Samba's when the request began, and that is not for another path to the file.
    bool may_follow;
    // Whether the client has asked to delete or replace the file, by that name.
    bool is_orphan;
    // The first handle by which it has since made a file of that name.
    const void *cover;
    uint64_t cover_number;
};

// Only the thread that serves requests uses this tree.
static void *handles;

static struct handle *find_handle(const void *file)
{
    return find_record(&handles, file);
}

// twalk_r comes to most nodes three times. This gives each handle once, and NULL otherwise.
static struct handle *visited(const void *node, VISIT visit)
{
    return visit == postorder || visit == leaf ? *(struct handle *const *)node : NULL;
}

// It has the number 0 if it cannot be told.
static struct stat top_of_share(void)
{
    struct stat top;
    return fstatat(AT_FDCWD, "", &top, AT_EMPTY_PATH) == 0 ? top : (struct stat){0};
}

static void replace_text(char **text, const char *newer)
{
    free(*text);
    if (!(*text = strdup(newer)))
        abort();
}

// The name that was `sent` may be spelled in another case than the file's own.
static void take_name(struct handle *handle, const char *sent)
{
    struct stat named;
    bool is_usable = sent && stat(sent, &named) == 0;
    replace_text(&handle->sambas_name, name_of(handle->file));
    replace_text(&handle->name, is_usable ? sent : handle->sambas_name);
    handle->had_name = is_usable || stat(handle->name, &named) == 0;
}

static void cover_orphan(const void *node, VISIT visit, void *newer)
{
    struct handle *handle = visited(node, visit), *cover = newer;
    if (handle && handle->is_orphan && !handle->cover && strcmp(handle->name, cover->name) == 0) {
        handle->cover = cover->file;
        handle->cover_number = cover->number;
    }
}

void note_linuxs(const void *file, const char *sent, bool can_read, bool is_new)
{
    static uint64_t count;
    forget_orphan(file);
    struct handle *handle = add_record(&handles, file, sizeof *handle);
    handle->number = ++count;
    handle->can_read = can_read;
    if (fstat(descriptor_of(file), &handle->identity) != 0)
        handle->identity.st_ino = 0;
    handle->top = top_of_share();
    take_name(handle, sent);
    if (is_new)
        twalk_r(handles, cover_orphan, handle);
}

void note_orphan(const void *file, const char *sent)
{
    struct handle *handle = find_handle(file);
    if (handle && (!sent || strcasecmp(handle->name, sent) == 0))
        handle->is_orphan = true;
}

void forget_orphan(const void *file)
{
    struct handle *handle = find_handle(file);
    if (handle) {
        free(handle->name);
        free(handle->sambas_name);
        remove_record(&handles, file);
    }
}

static enum standing look_up(const struct handle *handle)
{
    struct stat named, own;
    if (stat(handle->name, &named) == 0)
        return fstat(descriptor_of(handle->file), &own) == 0 && is_same(&own, &named) ? AS_KNOWN : TAKEN;
    if (errno != ENOENT && errno != ENOTDIR)
        return TAKEN;
    // Programs delete their scratch files as soon as they have opened them.
    return handle->is_orphan || !handle->had_name ? AS_KNOWN : ABSENT;
}

// What has become of the names under which the client has one file open.
struct survey {
    const struct stat *identity;
    // A name whose other handles count too, or NULL.
    const char *name;
    struct stat top;
    bool has[TAKEN + 1];
};

static void survey_name(const void *node, VISIT visit, void *sum)
{
    struct handle *handle = visited(node, visit);
    struct survey *survey = sum;
    // Another share is another mount to the client, and its names mean nothing here.
    if (!handle || (handle->top.st_ino && survey->top.st_ino && !is_same(&handle->top, &survey->top)))
        return;
    // One whose file could not be told stands alone.
    bool has_file = &handle->identity == survey->identity || (handle->identity.st_ino && is_same(&handle->identity, survey->identity));
    if (has_file || (survey->name && handle->can_read && !handle->is_orphan && strcmp(handle->name, survey->name) == 0))
        survey->has[look_up(handle)] = true;
}

static enum standing standing_of_names(const struct stat *identity, const char *name)
{
    struct survey survey = {.identity = identity, .name = name, .top = top_of_share()};
    twalk_r(handles, survey_name, &survey);
    // If one name is gone and another is not, the query is most likely for the second.
    return survey.has[TAKEN] ? TAKEN : survey.has[ABSENT] && !survey.has[AS_KNOWN] ? ABSENT : AS_KNOWN;
}

enum standing standing_of(const void *file)
{
    struct handle *handle = find_handle(file);
    return handle ? standing_of_names(&handle->identity, NULL) : AS_KNOWN;
}

// A client that trusts its cache takes the name for its old file, and asks through a handle of that.
bool would_fail_queries(const char *sent)
{
    struct stat named;
    return handles && sent && stat(sent, &named) == 0 && standing_of_names(&named, sent) == TAKEN;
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

static bool is_agreed(const struct handle *handle)
{
    return strcmp(handle->sambas_name, name_of(handle->file)) == 0;
}

static void note_agreement(const void *node, VISIT visit, void *old)
{
    struct handle *handle = visited(node, visit);
    if (handle)
        handle->may_follow = is_agreed(handle) && (!old || strcasecmp(handle->name, old) == 0);
}

static void follow_rename(const void *node, VISIT visit, void *sent)
{
    struct handle *handle = visited(node, visit);
    if (handle && handle->may_follow && !is_agreed(handle))
        take_name(handle, sent);
}

void note_names(const char *old)
{
    twalk_r(handles, note_agreement, (void *)old);
}

void follow_renames(const char *sent)
{
    twalk_r(handles, follow_rename, (void *)sent);
}

bool prepare_orphans(void)
{
    descriptor_of = dlsym(RTLD_DEFAULT, "fsp_get_pathref_fd");
    name_of = dlsym(RTLD_DEFAULT, "fsp_str_dbg");
    return descriptor_of && name_of;
}
