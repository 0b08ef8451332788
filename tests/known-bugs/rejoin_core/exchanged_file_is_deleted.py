#!/usr/bin/env python3
# A job exchanges two files that both nodes have open, and its node is killed. From then on /proc shows one of them as deleted.
# As root: ALLMEND=... ./this [--control]     The control has no kill. Exit 1: the bug is there.
import time
from rig import CONTROL, TOP, Job, cluster, sh, verdict
a, b = cluster("--rejoin", "--rejoin", latency_us=2000)
sh(f"cd {a.path}; touch x y")
job, other = Job(a), Job(b)
for each in job, other: each("files = [os.open(M + it, os.O_RDONLY) for it in ('/x', '/y')]")
for kill in range(1, 13):
    job.begin(f"while not os.path.exists('{TOP}/stop{kill}'): ctypes.CDLL(None).renameat2(-100, (M + '/x').encode(), -100, (M + '/y').encode(), 2); os.stat(M + '/x'), os.stat(M + '/y')")
    time.sleep(0.5), CONTROL or a.kill(), time.sleep(0.3), open(f"{TOP}/stop{kill}", "w")
    assert not job.answer()
    if "deleted" in str(paths := job("[os.readlink(f'/proc/self/fd/{it}') for it in files]")): print(f"kill {kill}:", paths), verdict(True)
verdict(False)
