#!/usr/bin/env python3
"""A killed job does not end while it waits for a file in which another job's call is held up.

The disk is stalled, so a synchronous append waits, and has the kernel's lock on the file. A second writer waits for that lock, where no signal
reaches it. With --control the second writer has a file of its own.

Run as root:  ALLMEND=path/to/allmend ./killed_behind_another.py MOUNT [--control]     MOUNT is one that `allmend up` made.
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, signal, subprocess, sys, time

mount = sys.argv[1]


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.02)
    return result


def state(pid):
    return open(f"/proc/{pid}/stat").read().rpartition(") ")[2][0]


def start_append(fd):
    """Returns a process that has been waiting in its `write` for half a second."""
    if (pid := os.fork()) == 0:
        os.write(fd, b"line\n")
        os._exit(0)
    if not within(10, lambda: state(pid) in "SD" and not time.sleep(0.5) and state(pid) in "SD"):
        sys.exit(2)
    return pid


names = "log", "other" if "--control" in sys.argv else "log"
first, second = (os.open(f"{mount}/{name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT | os.O_SYNC) for name in names)
subprocess.run([os.environ.get("ALLMEND", "allmend"), "disk", "stall", "--dir", f"{mount}/../../disk", "10s"], check=True)
ahead, behind = start_append(first), start_append(second)
os.kill(behind, signal.SIGKILL)
has_ended = within(3, lambda: state(behind) == "Z")
print("the killed job has ended" if has_ended else "the killed job is still there after 3 s")
os.waitpid(ahead, 0)
sys.exit(0 if has_ended else 1)
