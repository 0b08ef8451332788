#!/usr/bin/env python3
"""A file loses its capabilities where a local file system keeps them.

store: a store to a mapping comes before the capabilities are set, and is written back afterwards. With --control it is written back first.
chown: a stranger's `chown(-1, -1)` of a set-user-ID file is refused. With --control he does not try.

Run as root:  ./capabilities.py DIRECTORY store|chown [--control]
Exit status: 1 while the bug is there, 0 if not.
"""
import mmap, os, struct, sys

directory, case = sys.argv[1:3]
is_control = "--control" in sys.argv
os.chdir(directory)
file = os.open(case, os.O_RDWR | os.O_CREAT, 0o755)
os.write(file, bytes(4096))
if case == "store":
    page = mmap.mmap(file, 4096)
    page[0] = 1
    if is_control:
        page.flush()
else:
    os.fchmod(file, 0o4755)
os.setxattr(file, "security.capability", struct.pack("<5I", 0x2000001, 1 << 13, 0, 0, 0))
if case == "store":
    page.flush()
elif not is_control:
    os.seteuid(1234)
    try:
        os.chown(case, -1, -1)
    except PermissionError:
        print("the chown was refused")
    os.seteuid(0)
is_kept = "security.capability" in os.listxattr(file)
print("the capabilities are", "kept" if is_kept else "gone")
sys.exit(not is_kept)
