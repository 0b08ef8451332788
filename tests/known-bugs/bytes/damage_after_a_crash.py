#!/usr/bin/env python3
"""A block that a dead node had overwritten and synced must have a checksum, or a bit that flips there is read as data.

The control is `closed`: the writer closes the file before its node dies.

Run:  ./damage_after_a_crash.py MOUNT OTHER_MOUNT PID_OF_THE_FIRST_NODE [closed]     on a cluster of `allmend up`
Exit status: 1 while the bug is there, 0 if not.
"""
import errno, os, re, signal, subprocess, sys

a, b, node = sys.argv[1], sys.argv[2], int(sys.argv[3])
def allmend(*words): return subprocess.check_output([os.environ.get("ALLMEND", "allmend"), *map(str, words)], text=True)

fd = os.open(f"{a}/file", os.O_RDWR | os.O_CREAT)
for byte in b"o", b"n": os.pwrite(fd, byte * 16384, 0), os.fsync(fd)
if sys.argv[4:]: os.close(fd)
os.kill(node, signal.SIGKILL)
os.stat(f"{b}/file")  # This waits for the recovery.
block = int(re.search(r"from its block 0: blocks? (\d+)", allmend("inspect", b, "inode", "/file"))[1])
allmend("disk", "flip", "--dir", f"{os.path.dirname(b)}/../disk", block * 4096, 0)
try: found = open(f"{b}/file", "rb").read(4)
except OSError as error: found = errno.errorcode[error.errno]
print("the read gives", found)
sys.exit({"EIO": 0, b"nnnn": 2}.get(found, 1))
