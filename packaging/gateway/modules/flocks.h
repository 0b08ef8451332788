// Linux's clients send an flock as a lock of all bytes, which the servers take by fcntl. That alone would not meet a job's flock,
// so the descriptor gets an flock beside it.
#pragma once

#include <stdbool.h>

// Takes the flock of `fd` as LOCK_SH or LOCK_EX, and then has `lock_bytes` take the server's own lock. If either fails, the
// descriptor is left with what it had.
bool lock_whole_file(int fd, int mode, bool (*lock_bytes)(void *), void *request);

bool has_exclusive_flock(int fd);

// Ends the flock of `fd`, if it has one. This must come before its close.
bool end_flock(int fd);
