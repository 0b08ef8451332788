#!/usr/bin/env python3
"""While a node is leaving, `sendfile` there finds a file's old end, though another node's append has returned.

It should give the new bytes, or fail. With --control the file is read by `read`, which does.

Run as root:  ALLMEND=path/to/allmend ./old_end_while_leaving.py MOUNT_A MOUNT_B PID_A [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, signal, sys, time

writer = os.open(f"{sys.argv[2]}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
reader, sink, stale = os.open(f"{sys.argv[1]}/log", os.O_RDONLY), os.memfd_create(""), 0


def sees_an_append():
    os.write(writer, b"line\n")
    return bool(os.read(reader, 4096) if "--control" in sys.argv else os.sendfile(sink, reader, None, 4096))


if not sees_an_append():
    sys.exit(2)
os.kill(int(sys.argv[3]), signal.SIGTERM)
end = time.monotonic() + 5
while time.monotonic() < end:
    try:
        stale += not sees_an_append()
    except OSError:
        # A failure shows nothing, so skip what it has missed.
        os.lseek(reader, os.fstat(writer).st_size, os.SEEK_SET)
    time.sleep(0.005)
print(f"{stale} reads missed an append that had returned")
sys.exit(int(stale > 0))
