#!/usr/bin/env python3
"""An `mmap` with MAP_POPULATE must return, though its file has a damaged block. The kernel asks for that page for ever.

The control is `sound`: nothing is damaged.

Run:  ./populate_at_damage.py MOUNT OTHER_MOUNT [sound]     on a cluster of `allmend up`
Exit status: 1 while the bug is there, 0 if not.
"""
import os, pathlib, re, subprocess, sys, time

a, b = sys.argv[1:3]
def allmend(*words): return subprocess.check_output([os.environ.get("ALLMEND", "allmend"), *map(str, words)], text=True)

pathlib.Path(b, "file").write_bytes(b"d" * (1 << 20))
time.sleep(2)
block = int(re.search(r"from its block 0: blocks? (\d+)", allmend("inspect", b, "inode", "/file"))[1])
if not sys.argv[3:]: allmend("disk", "flip", "--dir", f"{os.path.dirname(b)}/../disk", (block + 50) * 4096, 0)
job = f"import mmap, os; mmap.mmap(os.open('{a}/file', os.O_RDONLY), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)"
try: sys.exit(2 if subprocess.run([sys.executable, "-c", job], timeout=5).returncode else 0)
except subprocess.TimeoutExpired: sys.exit("the mmap has not returned in 5 s")
