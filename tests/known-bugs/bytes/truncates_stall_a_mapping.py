#!/usr/bin/env python3
"""Truncates of a mapped file can stop every call on it for ten seconds (journal/bug-fill-waits-for-a-truncate-that-waits-for-it.md).

Through each of two names of a file, on one node, some processes store to a mapping and one moves the end about. No store is past the end.
The control is ONE=1, with one name.

    ./truncates_stall_a_mapping.py DIR     exit 1: a call took over 8 s; 0: none did
"""
import mmap, os, random, sys, time

LEAST, SECONDS = 17 * 4096 - 1000, 10
names = [f"{sys.argv[1]}/first", f"{sys.argv[1]}/{'first' if os.environ.get('ONE') else 'second'}"]
with open(names[0], "wb") as file: file.write(bytes(LEAST))
os.link(names[0], f"{sys.argv[1]}/second")


def store(fd, view): view[random.choice((0, LEAST - 1))] = 1; os.pread(fd, 1, random.randrange(LEAST))
def truncate(fd, view): os.ftruncate(fd, LEAST + random.randrange(9000))


def start(name, step):
    if child := os.fork(): return child
    fd, end, longest = os.open(name, os.O_RDWR), time.monotonic() + SECONDS, 0
    view = mmap.mmap(fd, LEAST)
    while (began := time.monotonic()) < end:
        step(fd, view)
        longest = max(longest, time.monotonic() - began)
        time.sleep(random.random() / 500)
    print(f"the longest {step.__name__} took {longest:.1f} s", flush=True)
    os._exit(longest > 8)


children = [start(name, step) for name in names for step in (store, store, store, truncate)]
sys.exit(any([os.waitpid(child, 0)[1] for child in children]))
