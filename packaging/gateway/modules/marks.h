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

// A tree of records, each of which begins with the address that it is about. These take no lock.
static inline int compare_records(const void *one, const void *other)
{
    return compare_keys(*(const void *const *)one, *(const void *const *)other);
}

static inline void *find_record(void **tree, const void *key)
{
    void **found = tfind(&key, tree, compare_records);
    return found ? *found : NULL;
}

// The tree must have none for that key. The rest of the new one is zeros.
static inline void *add_record(void **tree, const void *key, size_t bytes)
{
    const void **record = calloc(1, bytes);
    if (!record)
        abort();
    *record = key;
    if (!tsearch(record, tree, compare_records))
        abort();
    return record;
}

static inline void remove_record(void **tree, const void *key)
{
    void *record = find_record(tree, key);
    tdelete(&key, tree, compare_records);
    free(record);
}
