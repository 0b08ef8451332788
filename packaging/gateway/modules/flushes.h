// The part of Samba's module that gets the writes which Linux's client has cached, before its lock ends.
#pragma once

#include <stdbool.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_flushes_of(const void *member);

// Linux's client has opened this handle for writing. It has no oplock, but would answer a break.
void note_cached_writes(const void *file);

// Calls `finish`, which ends a lock of that handle, once the client has sent what it wrote under it. A handle's unlocks keep their order.
void after_flush(void *file, bool guards_writes, void (*finish)(void *), void *unlock);

// The client has answered a break of this handle.
void note_flush(void *file);

// For the start of a close. The client has sent its writes by then.
void end_flushes(const void *file);
