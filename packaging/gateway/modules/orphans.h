// The part of Samba's module that ends a handle which Linux's client would take for a newer file.
#pragma once

#include <stdbool.h>

// Finds the functions of Samba's that this needs.
bool prepare_orphans(void);

// The handle is one that Linux's client has opened for a program, by the name that it has `sent`. `is_new` says that this has made the file.
void note_linuxs(const void *file, const char *sent, bool can_read, bool is_new);

// What a query through the handle may say of its name. One that cannot be looked up counts as taken by another file.
enum standing { AS_KNOWN, ABSENT, TAKEN };
enum standing standing_of(const void *file);

// Whether queries of this name would fail after a new open.
bool would_fail_queries(const char *sent);

// Whether the handle may be used to read or change its file.
bool may_access(const void *file);

// For before a request that may be a rename, and after it. The `old` name is NULL if it is not known, and the new one that it has `sent` if it was none.
void note_names(const char *old);
void follow_renames(const char *sent);

// The client that has this handle has asked to delete or replace its file, by the name that it has `sent`.
void note_orphan(const void *file, const char *sent);

// For the end of a close.
void forget_orphan(const void *file);
