// The part of Samba's module that keeps clients' byte-range locks in the way of jobs.
#pragma once

#include <stdbool.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_locks_of(const void *member);
