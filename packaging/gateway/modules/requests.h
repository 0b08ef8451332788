// The part of Samba's module that sees which handle each request is for, and each reply.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// As Samba passes the parts of a message.
struct bytes {
    void *start;
    size_t count;
};

// Takes over those calls of the library in which the address `member` lies.
bool watch_requests_of(const void *member);

// The path in the open or rename that is under way, as the client has sent it, or NULL.
const char *sent_name(void);

// For the start of each.
void forget_sent_name(void);

// The client's process, from the record of a request that Samba passes to its file system.
uint16_t process_of(const void *details);

// For each open, with that process.
void note_opener(uint16_t process);

// Whether the client is Linux's. A process of Samba's serves one connection.
bool serves_linux(void);
