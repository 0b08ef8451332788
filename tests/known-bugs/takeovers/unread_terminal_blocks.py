#!/usr/bin/env python3
"""A mount logs to a terminal that nobody reads. Once that is nearly full a line blocks, and a reload hangs.

As root: ALLMEND=... ./this [--control]     The control logs to a pipe that nobody reads. Exit 1: the bug is there.
"""

import os
import subprocess

from scene import IS_CONTROL, Node, verdict, volume

_, log = os.pipe() if IS_CONTROL else os.openpty()
a = Node(volume("disk"), "a", "--rejoin", log=log)
for _ in range(100):
    try:
        subprocess.run([*a.command, "--reload"], check=True, capture_output=True, timeout=15)
    except subprocess.TimeoutExpired:
        verdict(True)
verdict(False)
