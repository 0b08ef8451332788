// Taking over a library's calls of a function. Neither server has a hook where we need one, nor ships the headers for its own modules.
#pragma once

#include <stdbool.h>
#include <stddef.h>

#define EXPORTED __attribute__((visibility("default")))

struct rebinding {
    const char *name;
    void *ours;
    // Gets the function that the library has called so far, unless it is NULL.
    void *theirs;
};

// Changes the calls of the library in which the address `member` lies. If that makes any of them without the dynamic linker,
// or not at all, this changes none and returns false. No other thread may be running in it.
bool rebind(const void *member, const struct rebinding *all, size_t count);
