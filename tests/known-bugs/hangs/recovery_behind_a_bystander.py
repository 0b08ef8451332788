#!/usr/bin/env python3
"""One controller hangs with a bystander's write in hand. Does the recovery of ANOTHER node, which has nothing in flight there, wait for it?

    ALLMEND=... ./recovery_behind_a_bystander.py [kill|remount|fence|newcomer|blip] [hung|slow|control] [SECONDS]

kill: kill -9.  remount: kill -9, and mount again at once.  fence: `allmend fence`.  newcomer: kill -9, after an innocent node has been unmounted and mounted.
blip: kill -9, after the connections to the disk have been broken once.
hung: controller 0 hangs with the write.  slow: controller 1 is dead, and the write's block is slow.  control: it hangs with no write.
Exits with 1 if the victim's file was out of reach for over 10 s.
"""
import json, os, re, subprocess as sp, sys, threading, time
A, now = os.environ["ALLMEND"], time.monotonic
if os.getpid() != 1: os.execvp("timeout", ["timeout", "-s", "KILL", "200", "unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
sp.run("ip link set lo up; mount -t tmpfs t /run", shell=True), os.chdir("/run")
how, scene, hold = sys.argv[1:] + ["fence", "hung", "45"][len(sys.argv) - 1:]
URL, hold = "iscsi://127.0.0.1:3260,127.0.0.1:3261", int(hold)
def run(*a): return sp.run([A, *map(str, a)], stdout=sp.PIPE, stderr=sp.STDOUT, text=True).stdout
def disk(command, *a): run("disk", command, "--dir", "d", *a)
def start(log, word, *a):
    p = sp.Popen([A, *a], stdout=open(log, "w"), stderr=sp.STDOUT)
    while word not in open(log).read() and p.poll() is None: time.sleep(.02)
    return p
def mount(i): return start(f"n{i}.log", "mounted", "mount", URL, f"m{i}", "--name", f"n{i}")
def sh(c): return sp.Popen(c, shell=True)
def aside(f): threading.Thread(target=f, daemon=True).start()

start("disk.log", "iscsi://", "disk", "serve", "--dir=d", "--size=1G", "--listen=127.0.0.1:3260", "--listen=127.0.0.1:3261")
run("mkfs", URL, "--slots=8", "--journal-size=8M"), disk("controller", 1, "dead" if scene == "slow" else "non-optimized")
sh("mkdir m0 m1 m2 m3").wait()
nodes = [mount(i) for i in range(4)]
sh("mkdir m3/v m2/b; echo kept > m3/v/f; head -c 4096 /dev/urandom > m2/b/f").wait()
inode = os.stat("m2/b/f").st_ino
while not (block := re.search(r"block (\d+), written", run("inspect", URL, "inode", inode))): time.sleep(.5)
time.sleep(3)
slow = [dict(offset=int(block[1]) * 4096, bytes=4096, delay_ms=hold * 1000 if scene == "slow" else 1000)]
disk("faults", "unabortable_writes=true", "hangs_hold_writes=true", "slow_ranges=" + json.dumps(slow))
if scene != "control": sh("dd if=/dev/urandom of=m2/b/f bs=4k count=1 conv=notrunc,fsync status=none")
time.sleep(.4)
if scene != "slow":
    disk("controller", 0, "hung"), disk("controller", 1, "optimized")
    aside(lambda: (time.sleep(hold), disk("controller", 0, "non-optimized")))
time.sleep(4)
if how == "newcomer":
    for i in (0, 1): nodes[i].terminate(), nodes[i].wait(); nodes[i] = mount(i)
    time.sleep(1)
if how == "blip": disk("disconnect"), time.sleep(2)
sh("echo kept > m3/v/g").wait()
began, said = now(), []
if how == "fence": aside(lambda: said.append(run("fence", URL, "n3")))
else: nodes[3].kill()
nodes[3].wait()
if how == "remount": aside(lambda: said.append(mount(3) and f"mounted after {now() - began:.1f} s"))
sp.run("grep -qx kept m0/v/g", shell=True, check=True)
took = now() - began
time.sleep(2)
resets = [open(f"n{i}.log").read().count("resetting") for i in range(4)]
print(how, scene, f"recovered after {took:.1f} s; resets {resets}; tool reset: {'resetting' in str(said)}; exits {[n.poll() for n in nodes[:3]]}", [s for s in said if s.startswith("mounted")])
os._exit(took > 10)
