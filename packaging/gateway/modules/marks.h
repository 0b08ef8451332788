// A set of descriptors or addresses, for what a module notes about a server's open files. Any thread may use it.
#pragma once

#include <pthread.h>
#include <search.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>

struct marks {
    pthread_mutex_t mutex;
    void *tree;
};

#define NO_MARKS {PTHREAD_MUTEX_INITIALIZER, NULL}

static inline int compare_keys(const void *one, const void *other)
{
    return ((uintptr_t)one > (uintptr_t)other) - ((uintptr_t)one < (uintptr_t)other);
}

static inline bool is_marked(struct marks *marks, uintptr_t key)
{
    pthread_mutex_lock(&marks->mutex);
    bool is = tfind((void *)key, &marks->tree, compare_keys);
    pthread_mutex_unlock(&marks->mutex);
    return is;
}

// Out of memory it aborts, as both servers do.
static inline void set_mark(struct marks *marks, uintptr_t key, bool is_on)
{
    pthread_mutex_lock(&marks->mutex);
    if (!is_on)
        tdelete((void *)key, &marks->tree, compare_keys);
    else if (!tsearch((void *)key, &marks->tree, compare_keys))
        abort();
    pthread_mutex_unlock(&marks->mutex);
}
