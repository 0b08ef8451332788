// What a request of Ganesha's has found under a name stays the same file, and can be opened, until that request ends.
#pragma once

#include <fcntl.h>
#include <stdbool.h>

// Takes over the walks of the library in which this address lies, if it can.
bool keep_finds_of(const void *backend);

// For the end of a request.
void forget_found(void);

// For the close of any descriptor.
void forget_directory(int fd);

// open_by_handle_at. The node refuses the handle of a file that has been replaced, but this request may just have found it.
int open_handle(int mount, struct file_handle *handle, int flags);
