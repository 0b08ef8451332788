#include "requests.h"

#include <stdint.h>

#include "flushes.h"
#include "orphans.h"
#include "rebind.h"

#define STATUS_NOT_FOUND 0xC0000034

typedef uint32_t serve(void *request);

static serve *their_query, *their_change, *their_read, *their_write, *their_answer;
static void *(*their_find)(void *request, uint64_t, uint64_t);
static uint32_t (*their_reply)(void *request, uint32_t status, struct bytes, void *, const char *);

// The request that is under way.
static __thread struct use {
    enum purpose { OTHER, QUERY, ACCESS, ANSWER } purpose;
    bool is_for_absent_name;
} current;

// Samba refuses a request whose handle is not found.
static void *our_find(void *request, uint64_t lasting, uint64_t passing)
{
    void *file = their_find(request, lasting, passing);
    if (current.purpose == ANSWER)
        note_flush(file);
    if (current.purpose == ACCESS)
        return may_access(file) ? file : NULL;
    enum standing name = current.purpose == QUERY ? standing_of(file) : AS_KNOWN;
    current.is_for_absent_name = name == ABSENT;
    return name == AS_KNOWN ? file : NULL;
}

static uint32_t our_reply(void *request, uint32_t status, struct bytes body, void *rest, const char *place)
{
    return their_reply(request, current.is_for_absent_name ? STATUS_NOT_FOUND : status, body, rest, place);
}

static uint32_t use(enum purpose purpose, serve *theirs, void *request)
{
    struct use outer = current;
    current = (struct use){.purpose = purpose};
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
    follow_renames(false);
    uint32_t status = use(ACCESS, their_change, request);
    follow_renames(true);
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
    };
    return prepare_orphans() && rebind(member, calls, sizeof calls / sizeof *calls);
}
