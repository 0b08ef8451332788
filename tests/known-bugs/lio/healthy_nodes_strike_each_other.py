#!/usr/bin/env python3
"""On LIO with slow storage, healthy nodes that start together end each other's sessions, taking a slow turn for a lost one.

Each read and write takes 0.4 s. With --control none is slow.

Run as root:  ALLMEND=path/to/allmend scripts/isolate ./healthy_nodes_strike_each_other.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import json, sys, time

sys.dont_write_bytecode = True
from scene import IS_CONTROL, NEW, Node, make_volume, set_fault, verdict

url = make_volume(NEW)
if not IS_CONTROL:
    set_fault("slow_ranges=" + json.dumps([{"offset": 0, "bytes": 8 << 30, "delay_ms": 400}]))
nodes = [Node(url, f"node{number}", NEW) for number in range(3)]
time.sleep(40)
strikes, mounts = (sum(node.said(it) for node in nodes) for it in ("has kept its turn", "INFO mounted "))
verdict(strikes, f"{strikes} sessions were ended, and {mounts} of 3 nodes have mounted")
