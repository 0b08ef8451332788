#!/usr/bin/env python3
"""A job only overwrites one file of 32 MiB. That fills a thin disk which was a third full, and the trash is emptied.

As root: ALLMEND=... ./this [--control]     The control mounts without --rejoin. Exit 1: the bug is there.
"""

import os
import time

from scene import ALLMEND, IS_CONTROL, Node, sh, verdict, volume

url = volume("disk", size="200T", storage="200M")
a, b = Node(url, "a", *[] if IS_CONTROL else ["--rejoin"]), Node(url, "b")
sh(f"mkdir b/show && {ALLMEND} trash enable b/show --min-age 0s")
(b.dir / "show/frame").write_bytes(os.urandom(8 << 20))
(b.dir / "show/frame").unlink()
table, data = os.open(a.dir / "table", os.O_RDWR | os.O_CREAT), os.urandom(1 << 20)
for _ in range(32):
    os.write(table, data)
assert "frame" in sh(f"{ALLMEND} trash list b/show")
for count in range(1000):
    os.pwrite(table, data, count % 32 << 20)
time.sleep(2)
verdict("frame" not in sh(f"{ALLMEND} trash list b/show || true"))
