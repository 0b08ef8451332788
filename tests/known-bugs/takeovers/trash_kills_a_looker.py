#!/usr/bin/env python3
"""In a tree with a trash, a job removes one of a file's two names and looks at the other. A takeover just then kills it.

As root: ALLMEND=... ./this [--control]     The control has no trash. Exit 1: the bug is there.
"""

import subprocess
import sys
import time

from scene import ALLMEND, IS_CONTROL, Node, sh, verdict, volume

JOB = """
import os, sys, time
name, node = sys.argv[1], int(sys.argv[2])
open(name, "w").close()
os.link(name, name + ".other")
time.sleep(0.5)
os.unlink(name + ".other")
end = time.monotonic() + float(sys.argv[3])
while os.stat(name) and time.monotonic() < end:
    time.sleep(0.001)
os.kill(node, 9)
time.sleep(0.1)
os.mkdir(name + ".done")
"""

url = volume("disk")
a, b = Node(url, "a", "--rejoin"), Node(url, "b", "--rejoin")
if not IS_CONTROL:
    sh(f"{ALLMEND} trash enable a --min-age 0s")
sh(f"{ALLMEND} disk faults --dir disk/disk latency_us=15000")
for turn in range(24):
    # Five nodes in a row that die within 3 s of their start would end the mount.
    time.sleep(3 * (turn % 4 == 0))
    node = sh(f"pgrep -xP {a.process.pid} allmend-node").strip()
    command = [sys.executable, "-c", JOB, a.dir / str(turn), node, str(turn % 4 / 100)]
    status = subprocess.run(command, check=False, start_new_session=True, timeout=60).returncode
    assert status in (0, -9)
    if status:
        verdict(True)
verdict(False)
