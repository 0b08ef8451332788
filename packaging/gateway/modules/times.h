// The part of Samba's module that leaves a file's time of writing to the file system.
#pragma once

#include <stdbool.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_times_of(const void *member);
