#!/usr/bin/env python3
# ETXTBSY lapses while a mount changes hands, so a running program gets another build's bytes. It says "BUILTIN" where it said "builtin".
#   runner   its node is killed, and another node copies a build with the same mtime over it
#   writer   a job has it open for writing, that job's node is reloaded, another node starts it, and the job writes
# As root: ALLMEND=... ./this runner|writer [--control]     The control has no fault. Exit 1: the bug is there.
import sys, threading, time
from subprocess import PIPE, Popen
from rig import CONTROL, TOP, Job, cluster, sh, verdict, within
a, b = cluster("--rejoin", "--rejoin")
sh(f"cp /bin/bash {a.path}/p; sed s/builtin/BUILTIN/g /bin/bash > {TOP}/new; chmod 755 {TOP}/new; touch -d @1000000000 {a.path}/p {TOP}/new")
started = []
def start(node):
    try: started.append(Popen([f"{node.path}/p", "-c", "while read x; do type -t cd; done"], stdin=PIPE, stdout=PIPE, text=True, start_new_session=True))
    except OSError: pass
    return started
def ask():
    try: print(file=started[0].stdin, flush=True)
    except OSError: pass
    return started[0].stdout.readline().strip() or started[0].wait()
if sys.argv[1] == "runner":
    assert start(a) and ask() == "builtin"
    copy = Popen(f"timeout 4 sh -c 'until cp -p {TOP}/new {b.path}/p 2>/dev/null; do sleep 0.05; done'", shell=True)
    time.sleep(1), CONTROL or a.kill(), copy.wait()
else:
    (job := Job(a))("f = os.open(M + '/p', os.O_WRONLY)")
    (starter := threading.Thread(target=within, args=(4, lambda: start(b)))).start()
    time.sleep(0.4), CONTROL or a.reload(), starter.join()
    if not started: verdict(False)
    print("it has started, and says", ask(), "; the write returns", job(f"os.write(f, open('{TOP}/new', 'rb').read())"))
print("the program says", answer := ask())
verdict(answer != "builtin")
