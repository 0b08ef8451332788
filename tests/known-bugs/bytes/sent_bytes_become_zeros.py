#!/usr/bin/env python3
"""What `sendfile` has put in a socket must stay as it is, though the file is closed and another node saves a shorter one over it.

The control is `open`: the sender keeps its descriptor.

Run:  ./sent_bytes_become_zeros.py MOUNT OTHER_MOUNT [open]
Exit status: 1 while the bug is there, 0 if not.
"""
import os, pathlib, socket, sys, time

here, there, old = f"{sys.argv[1]}/frame", pathlib.Path(sys.argv[2], "frame"), b"o" * 20000
there.write_bytes(old)
fd, (server, client) = os.open(here, os.O_RDONLY), socket.socketpair()
if os.sendfile(server.fileno(), fd, 0, len(old)) != len(old): sys.exit(2)
if not sys.argv[3:]: os.close(fd)
time.sleep(0.1)
there.write_bytes(b"n" * 9000)
time.sleep(0.3)
os.stat(here), os.stat(here)
got = client.recv(len(old), socket.MSG_WAITALL)
print(f"{got.count(0)} of {len(got)} bytes are zeros")
sys.exit(got != old)
