// The part of Samba's module that sees which handle each request is for, and each reply.
#pragma once

#include <stdbool.h>
#include <stddef.h>

// As Samba passes the parts of a message.
struct bytes {
    void *start;
    size_t count;
};

// Takes over those calls of the library in which the address `member` lies.
bool watch_requests_of(const void *member);
