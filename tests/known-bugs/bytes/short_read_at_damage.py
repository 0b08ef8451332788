#!/usr/bin/env python3
"""A read that includes a damaged block must say EIO. A cached one returns the bytes before it, as if the file ended there.

The control is `direct`: the descriptor is open for writing too.

Run:  ./short_read_at_damage.py MOUNT OTHER_MOUNT [direct]     on a cluster of `allmend up`
Exit status: 1 while the bug is there, 0 if not.
"""
import errno, os, pathlib, re, subprocess, sys, time

a, b = sys.argv[1:3]
def allmend(*words): return subprocess.check_output([os.environ.get("ALLMEND", "allmend"), *map(str, words)], text=True)

pathlib.Path(b, "file").write_bytes(b"d" * (1 << 20))
time.sleep(2)
block = int(re.search(r"from its block 0: blocks? (\d+)", allmend("inspect", b, "inode", "/file"))[1])
allmend("disk", "flip", "--dir", f"{os.path.dirname(b)}/../disk", (block + 50) * 4096, 0)
try: found = len(os.pread(os.open(f"{a}/file", os.O_RDWR if sys.argv[3:] else os.O_RDONLY), 1 << 20, 0))
except OSError as error: found = errno.errorcode[error.errno]
print("the read gives", found)
sys.exit({"EIO": 0, 50 * 4096: 1}.get(found, 2))
