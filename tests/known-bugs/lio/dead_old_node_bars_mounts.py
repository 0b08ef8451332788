#!/usr/bin/env python3
"""On LIO, a node of the previous release that has died keeps every node of this one from mounting, though no old node runs.

With --control the old node leaves in order. ALLMEND_BEFORE names the previous release.

Run as root:  ALLMEND=path/to/allmend scripts/isolate ./dead_old_node_bars_mounts.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import signal, sys, time

sys.dont_write_bytecode = True
from scene import IS_CONTROL, NEW, OLD, Node, make_volume, set_fault, verdict

url = make_volume(OLD)
set_fault("latency_us=5000")
old = Node(url, "old", OLD)
assert old.mounts()
old.process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
old.process.wait()
time.sleep(5)
new = Node(url, "new", NEW)
verdict(not new.mounts() and new.said("not fit for a volume"), new.log.read_text().splitlines()[-1])
