#!/usr/bin/env python3
# A job exchanges two directories that have subdirectories, and its node is killed. The call never returns, and the other node can move no directory.
# As root: ALLMEND=... ./this [--control]     The control has no subdirectories. Exit 1: the bug is there.
import time
from rig import CONTROL, TOP, Job, cluster, sh, verdict
a, b = cluster("--rejoin", "--rejoin", latency_us=2000)
sh(f"cd {a.path}; mkdir a b e f e/g a/d b/d" + " a/d/x b/d/x" * (not CONTROL))
job = Job(a)
for kill in range(1, 21):
    job.begin(f"while not os.path.exists('{TOP}/stop{kill}'): os.path.isdir(M + '/a/d/x'); ctypes.CDLL(None).renameat2(-100, (M + '/a/d').encode(), -100, (M + '/b/d').encode(), 2)")
    time.sleep(0.5), a.kill(), time.sleep(0.3), open(f"{TOP}/stop{kill}", "w")
    if answer := job.answer(15):
        assert answer == "WAITS", answer
        print(f"kill {kill}: the rename waits. An unrelated move on the other node:", Job(b)("os.rename(M + '/e/g', M + '/f/g')", 15))
        verdict(job.answer(0) == "WAITS")
verdict(False)
