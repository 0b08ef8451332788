// The part of Samba's module that keeps clients' open files from outweighing what happens to their names.
#pragma once

#include <stdbool.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_opens_of(const void *member);

// For the end of a close.
void forget_open(const void *file);

// What samba.c knows: whether a close is under way, and whether a rename is about to replace the regular file that `file` has open.
bool is_closing(void);
bool is_being_replaced(const void *file);
