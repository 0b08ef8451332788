#!/usr/bin/env python3
"""After a node has left cleanly, `sendfile` on a file that is still open there finds its old end, though another node has appended since.

It should fail, as `read` does. With --control the node is killed, and then it does.

Run as root:  ALLMEND=path/to/allmend ./old_end_after_leave.py MOUNT_A MOUNT_B PID_A [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, select, signal, sys, time

a, b, node = sys.argv[1], sys.argv[2], os.pidfd_open(int(sys.argv[3]))


def append(line):
    with open(f"{b}/log", "a") as log:
        log.write(line)


append("first\n")
log, sink = os.open(f"{a}/log", os.O_RDONLY), os.memfd_create("")
if os.sendfile(sink, log, None, 4096) != 6:
    sys.exit(2)
signal.pidfd_send_signal(node, signal.SIGKILL if "--control" in sys.argv else signal.SIGTERM)
if not select.select([node], [], [], 60)[0]:
    sys.exit(2)
append("second\n")
time.sleep(2)
try:
    print(f"sendfile gives {os.sendfile(sink, log, None, 4096)} more bytes, of 7")
except OSError as error:
    print(f"sendfile fails: {error.strerror}")
    sys.exit(0)
sys.exit(1)
