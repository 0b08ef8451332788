#!/usr/bin/env python3
# A job writes a file, reads it, and renames it while it is open. No other node touches it. A pause of the mount for 1 s kills the job.
# As root: ALLMEND=... ./this [--control]     The control renames it before the read. Exit 1: the bug is there.
import time
from rig import CONTROL, Job, cluster, verdict
a, _ = cluster("--rejoin", "--rejoin")
steps = ["os.read(f, 9000)", "os.rename(M + '/part', M + '/frame')"][::-1 if CONTROL else 1]
job = Job(a).begin(f"while True: open(M + '/part', 'w').write('a' * 9000); f = os.open(M + '/part', os.O_RDONLY); {'; '.join(steps)}; time.sleep(0.06); os.close(f)")
for _ in range(6):
    time.sleep(1), a.pause(1)
    if (answer := job.answer(0.2)) != "WAITS": print(answer), verdict(answer == "DIED")
verdict(False)
