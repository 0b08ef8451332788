#!/usr/bin/env python3
"""If the only node of a volume is taken over by a mount with another --name, calls wait for 10 s and a job that holds a lock is killed.

With --control the name stays.

Run as root:  ALLMEND=path/to/allmend scripts/isolate ./lone_node_is_renamed.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, TOP, farm, verdict, wait_until

(node,) = farm(NEW)
job = subprocess.Popen(["flock", node.dir / "lock", "-c", f"touch {TOP}/locked; sleep 99"], start_new_session=True)
wait_until((TOP / "locked").exists)
node.name, began = node.name if IS_CONTROL else "renamed", time.monotonic()
node.mount()
took = time.monotonic() - began
time.sleep(0.5)
verdict(job.poll() is not None or took > 10, f"it took {took:.1f} s, and the job's status is {job.poll()}")
