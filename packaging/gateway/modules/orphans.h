// The part of Samba's module that ends a handle which Linux's client would take for a newer file.
#pragma once

#include <stdbool.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_orphans_of(const void *member);

// The handle is one that Linux's client has opened for a program.
void note_linuxs(const void *file);

// The client that has this handle has asked to delete or replace its file.
void note_orphan(const void *file);

// For the end of a close.
void forget_orphan(const void *file);
