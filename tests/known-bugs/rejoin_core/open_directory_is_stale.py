#!/usr/bin/env python3
# fgetxattr of an open directory says ESTALE while another node moves it, if an unlink that waits for a paused node keeps the old parent locked.
# As root: ALLMEND=... ./this [--control]     The control has no pause. Exit 1: the bug is there.
import signal, time
from rig import CONTROL, Job, cluster, sh, verdict
a, b, c = cluster("", "", "")
sh(f"cd {a.path}; mkdir a b a/d; touch a/x")
job, remover, mover, writer = Job(a), Job(a), Job(b), Job(c)
job("f = os.open(M + '/a/d', os.O_RDONLY); os.setxattr(f, 'user.a', b'1')"), remover("os.stat(M + '/a/x').st_size"), mover("0")
writer("os.write(os.open(M + '/a/x', os.O_WRONLY), b'x')")
CONTROL or c.process.send_signal(signal.SIGSTOP)
remover.begin("os.unlink(M + '/a/x')"), time.sleep(0.1), mover.begin("os.rename(M + '/a/d', M + '/b/d')"), time.sleep(0.8)
job.begin("os.getxattr(f, 'user.a')"), time.sleep(1.7), c.process.send_signal(signal.SIGCONT)
print("fgetxattr says", answer := job.answer())
verdict(answer == "ESTALE")
