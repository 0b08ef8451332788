#!/usr/bin/env python3
"""A read that is under way as its mount dies must fail. One that has found its first page cached returns that page.

The control is `cold`: no page is cached. Either way the next read, `fstat` and `close` must fail.

Run:  ./short_read_at_a_death.py MOUNT OTHER_MOUNT PID_OF_THE_FIRST [cold]     on a cluster of `allmend up`
Exit status: 1 while the bug is there, 0 if not.
"""
import errno, os, pathlib, signal, subprocess, sys, threading, time

a, b, pid = sys.argv[1:4]
def outcome(call):
    try: return call()
    except OSError as error: return errno.errorcode[error.errno]

pathlib.Path(b, "file").write_bytes(b"d" * (1 << 20))
time.sleep(2)
fd = os.open(f"{a}/file", os.O_RDONLY)
os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
if not sys.argv[4:]: os.pread(fd, 4096, 0)
subprocess.check_call([os.environ.get("ALLMEND", "allmend"), "disk", "stall", "--dir", f"{os.path.dirname(b)}/../disk", "5s"])
threading.Timer(1, os.kill, [int(pid), signal.SIGKILL]).start()
found = outcome(lambda: len(os.pread(fd, 1 << 20, 0)))
later = [outcome(call) for call in (lambda: os.pread(fd, 1, 4096), lambda: os.fstat(fd), lambda: os.close(fd))]
print("the read gives", found, "and the next calls", later)
if not all(isinstance(it, str) for it in later): sys.exit(2)
sys.exit(0 if isinstance(found, str) else 1 if found == 4096 else 2)
