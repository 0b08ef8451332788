// The part of Samba's module that keeps clients' open files from outweighing what happens to their names.
#pragma once

#include <stdbool.h>
#include <stdint.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_opens_of(const void *member);

// For the end of a close.
void forget_open(const void *file);

// What to tell the client whose rename of `file` has ended with `status`.
uint32_t status_of_rename(const void *file, uint32_t status);

// What samba.c knows of the call that is under way: that it is an open which came in one message with other requests, that it is
// a close, or that it is a rename which is about to replace the regular file that `file` has open.
bool is_opening_in_chain(void);
bool is_closing(void);
bool is_being_replaced(const void *file);

// The handle that is being closed or renamed.
const void *current_file(void);
