// The part of Samba's module that keeps Linux's client from giving up the files' numbers.
#pragma once

#include <stdbool.h>

// Takes over those calls of the library in which the address `member` lies.
bool watch_births_of(const void *member);
