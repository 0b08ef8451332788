// The part of Samba's module that keeps one program's close from ending another's flock.
#pragma once

#include <stdbool.h>
#include <stdint.h>

// Linux's client has opened this handle for that process.
void note_first_user(const void *file, uint16_t process);

// A process has queried the handle, as each open that is given it does.
void note_user(const void *file, uint16_t process);

// A process has been granted a lock through it.
void note_holder(const void *file, uint16_t process);

// Whether that process's unlock of the handle's exclusive flock comes of closing a file that it has opened for itself.
bool is_strangers_unlock(const void *file, uint16_t process);

// For the end of a close.
void forget_users(const void *file);
