#!/usr/bin/env python3
"""A file that a job holds with O_PATH is freed, if another node removes it just before or during a reload of the job's node.

With --control nothing is reloaded.

Run as root:  ALLMEND=path/to/allmend scripts/isolate ./reload_frees_held_files.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, sys, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, farm, verdict


def is_readable(fd):
    try:
        with open(f"/proc/self/fd/{fd}", "rb") as file:
            return len(file.read()) == 10000
    except OSError:
        return False


a, b, _ = farm(NEW, NEW, NEW)
names = [f"file{number}" for number in range(200)]
for name in names:
    (b.dir / name).write_bytes(bytes(10000))
held = [os.open(a.dir / name, os.O_PATH) for name in names]
remover = threading.Thread(target=lambda: [(b.dir / name).unlink() or time.sleep(0.02) for name in names])
remover.start()
while remover.is_alive():
    time.sleep(0.5)
    if not IS_CONTROL:
        a.reload(NEW)
time.sleep(3)
lost = sum(not is_readable(fd) for fd in held)
verdict(lost, f"{lost} of {len(held)} files are gone")
