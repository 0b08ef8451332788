#!/usr/bin/env python3
"""The node mistakes what follows the first request of an append of 600 segments.

twice:   another process changes the last segment during an RWF_APPEND, and a part of the call is appended twice.
dropped: another process takes that segment's page away, so an O_APPEND call ends short. The file is truncated to what was confirmed, and the next
         append is dropped.
With --control there is no such process.

Run as root:  ./later_pieces.py MOUNT OTHER_MOUNT twice|dropped [--control]
Exit status: 1 while the bug is there, 0 if not.
"""
import mmap, os, signal, sys, time

a, b, case = sys.argv[1:4]
source = os.memfd_create("source")
os.ftruncate(source, 4096)
page = mmap.mmap(source, 4096)
segments = [b"a" * 10] * 599 + [memoryview(page)[:10]]
log = os.open(f"{a}/{case}", os.O_RDWR | os.O_CREAT | os.O_TRUNC | (os.O_APPEND if case == "dropped" else 0))
reader = os.open(f"{b}/{case}", os.O_RDWR)

if (meddler := os.fork()) == 0:
    while "--control" not in sys.argv:
        if case == "twice":
            page[:10] = os.urandom(10)
        else:
            for size in 0, 4096:
                os.ftruncate(source, size)
                time.sleep(1e-4)
    os._exit(0)

calls, wrong, end = 0, 0, time.monotonic() + 20
while time.monotonic() < end and calls < 5000 and not wrong:
    size = os.fstat(reader if calls == 0 else log).st_size
    count = os.pwritev(log, segments, -1, os.RWF_APPEND if case == "twice" else 0)
    calls += 1
    if case == "twice":
        wrong += os.fstat(log).st_size != size + count
    elif count < 6000:
        os.ftruncate(log, size + count)
        os.write(log, b"NEW")
        os.fsync(log)
        wrong += os.pread(reader, 3, size + count) != b"NEW"
os.kill(meddler, signal.SIGKILL)
print(f"{wrong} of {calls} calls went wrong")
sys.exit(wrong)
