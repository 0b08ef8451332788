#!/usr/bin/env python3
"""A directory of the volume is bound below another file system, whose server stops. Removed files are then not freed.

As root: ALLMEND=... ./this [--control]     The control binds nothing. Exit 1: the bug is there.
"""

import os
import signal
import time

from scene import IS_CONTROL, Node, sh, verdict, volume, within

url = volume("disk")
a, b, other = Node(url, "a"), Node(url, "b"), Node(volume("other-disk"), "other")
sh("mkdir -p other/job/assets a/assets a/work; fallocate -l 200M b/work/big")
if not IS_CONTROL:
    sh("mount --bind a/assets other/job/assets")
held = os.open(a.dir / "work/big", os.O_PATH)
time.sleep(2)
other.process.send_signal(signal.SIGSTOP)
time.sleep(3)
before = os.statvfs(b.dir).f_bavail
sh("rm b/work/big")
time.sleep(3)
os.close(held)
is_freed = within(20, lambda: os.statvfs(b.dir).f_bavail > before + 40_000)
other.process.send_signal(signal.SIGCONT)
verdict(not is_freed)
