#!/usr/bin/env python3
"""A reload fails the reads of a log that another node appends to, with EPERM.

`last`: the last node of the previous release is upgraded. With --control another is still left.
`together`: three nodes of this release are reloaded at once. With --control only one is.

Run as root:  ALLMEND=new ALLMEND_BEFORE=old scripts/isolate ./reload_fails_reads.py last|together [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, random, sys, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, OLD, farm, reload_together, verdict


def append(fd):
    while not time.sleep(0.005):
        os.write(fd, b"line\n")


def follow(fd):
    while not time.sleep(random.uniform(0.1, 0.5)):
        try:
            os.read(fd, 65536)
        except OSError as error:
            errors.append(error.strerror)


is_last, errors = sys.argv[1] == "last", []
nodes = farm(OLD, OLD if IS_CONTROL else NEW, NEW) if is_last else farm(NEW, NEW, NEW, NEW)
log = os.open(nodes[-1].dir / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
threading.Thread(target=append, args=[log]).start()
for _ in range(20):
    threading.Thread(target=follow, args=[os.open(nodes[0].dir / "log", os.O_RDONLY)]).start()
for _ in range(1 if is_last else 10):
    time.sleep(1)
    reload_together(nodes[: 1 if is_last or IS_CONTROL else 3], NEW)
time.sleep(1)
verdict(errors, f"{len(errors)} reads have failed: {set(errors)}")
