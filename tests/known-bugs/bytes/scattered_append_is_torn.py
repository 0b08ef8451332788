#!/usr/bin/env python3
"""A `writev` of 6,000 bytes is not atomic if it has more than 256 segments (journal/bug-scattered-write-is-torn.md).

Two nodes append records with O_APPEND. The control is SEGMENTS=200.

    ./scattered_append_is_torn.py DIR_A DIR_B     exit 1: a record has another inside it; 0: none has
"""
import os, re, sys, threading

SEGMENTS = int(os.environ.get("SEGMENTS", 600))


def append(top, letter):
    fd = os.open(f"{top}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(200): os.writev(fd, [letter * 10] * SEGMENTS)


threads = [threading.Thread(target=append, args=pair) for pair in zip(sys.argv[1:], (b"a", b"b"))]
[thread.start() for thread in threads], [thread.join() for thread in threads]
torn = sum(len(run) % (10 * SEGMENTS) > 0 for run in re.findall(b"a+|b+", open(f"{sys.argv[1]}/log", "rb").read()))
print(f"{torn} pieces of torn records")
sys.exit(torn > 0)
