// The part of Samba's module that keeps a damaged file in its listing.
#pragma once

#include <dirent.h>
#include <stdbool.h>
#include <sys/stat.h>

// Takes over those calls of the libraries in which the addresses `server` and `basics` lie.
bool watch_entries_of(const void *server, const void *basics);

// For each `entry` that a client's listing has read, and with NULL for the end of that request.
void note_entry(const struct dirent *entry);

// fstat, as Samba is to see it.
int fstat_or_stand_in(int fd, struct stat *attributes);
