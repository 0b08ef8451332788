#!/usr/bin/env python3
# The oldest of four waiters for a lock gets it last, if its node is reloaded meanwhile.
# As root: ALLMEND=... ./this [--control]     The control has no reload. Exit 1: the bug is there.
import time
from rig import CONTROL, Job, cluster, verdict
a, b, c = cluster(*["--rejoin"] * 3)
holder, waiters = Job(c), [Job(a), Job(b), Job(b), Job(b)]
holder("f = os.open(M + '/lock', os.O_RDWR | os.O_CREAT); fcntl.flock(f, fcntl.LOCK_EX)")
for job in waiters:
    job("f = os.open(M + '/lock', os.O_RDWR)"), job.begin("(fcntl.flock(f, fcntl.LOCK_EX), time.monotonic(), time.sleep(0.1), os.close(f))[1]"), time.sleep(0.4)
CONTROL or a.reload(), time.sleep(1), holder("os.close(f)")
times = [job.answer() for job in waiters]
print("they got it in the order", order := sorted(range(4), key=times.__getitem__))
verdict(order[0] != 0)
