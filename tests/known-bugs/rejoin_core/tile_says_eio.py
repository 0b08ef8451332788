#!/usr/bin/env python3
# Two nodes overwrite tiles of their own in the same files. One is cut off for 1 s, and its write says EIO though nobody has touched its bytes.
# As root: ALLMEND=... ./this [--control]     The control has no second writer. Exit 1: the bug is there.
import time
from rig import CONTROL, TOP, Job, cluster, sh, verdict
a, b, _ = cluster(*["--rejoin"] * 3)
jobs, size = [Job(a) for _ in range(4)], 1 << 20
for k, job in enumerate(jobs):
    sh(f"head -c {2 * size} /dev/urandom > {a.path}/{k}"), job(f"f = os.open(M + '/{k}', os.O_WRONLY)")
    CONTROL or Job(b).begin(f"f = os.open(M + '/{k}', os.O_WRONLY)\nwhile True: os.pwrite(f, os.urandom({size}), {size}); time.sleep(0.02)")
for cut in range(1, 41):
    for job in jobs: job.begin(f"while not os.path.exists('{TOP}/stop{cut}'): os.pwrite(f, os.urandom({size}), 0)")
    time.sleep(0.7), a.cut(1), open(f"{TOP}/stop{cut}", "w")
    if any(answers := [job.answer() for job in jobs]): print(f"cut {cut}:", answers), verdict("EIO" in answers)
verdict(False)
