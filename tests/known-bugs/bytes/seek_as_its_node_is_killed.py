#!/usr/bin/env python3
# Programs seek to the end of a small log while their node is killed. Each must get a true size or an error.
# As root: ALLMEND=... ./this starved|busy [SECONDS]     If starved, they get next to no processor for 12 s. The other is the control. Exit 1: the bug is there.
import os, shutil, signal, subprocess, sys, tempfile, time
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
subprocess.run("ip link set lo up", shell=True, check=True)
how, until, wrong, rounds, struck = sys.argv[1], time.time() + int((sys.argv + [40])[2]), 0, 0, 0
def child(work):
    if pid := os.fork(): return pid
    try: work()
    finally: os._exit(0)
def seek():
    fd = os.open(f"{top}/mnt/0/log", os.O_RDONLY)
    os.read(fd, 1), os.sched_setaffinity(0, {cpu}), os.nice(int(os.environ.get("NICE", 15)))  # A busy machine: a woken seeker runs late.
    while True:
        if os.lseek(fd, 0, os.SEEK_END) == 1 << 62: os._exit(1)
def spin():
    os.sched_setaffinity(0, {cpu})
    while True: pass
cpu = sorted(os.sched_getaffinity(0))[os.getpid() * int(time.time_ns()) // 1000 % len(os.sched_getaffinity(0))]
spinner = child(spin)
def append():
    fd = os.open(f"{top}/mnt/1/log", os.O_WRONLY | os.O_APPEND)
    while True: os.write(fd, b"x"), time.sleep(0.002)
while time.time() < until and not wrong:
    top = tempfile.mkdtemp(dir="/dev/shm")
    up = subprocess.Popen([os.environ["ALLMEND"], "up", "--dir", top, "--size", "8G"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    if b"are up" not in up.stdout.readline(): sys.exit(2)
    open(f"{top}/mnt/1/log", "w").write("x")
    writer, seekers = child(append), [child(seek) for _ in range(32)]
    time.sleep(0.5)
    if how == "starved":
        for pid in seekers: os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    hogs = [child(spin) for _ in range(32 * (how == "starved"))]
    time.sleep(0.2)
    os.kill(int(open(f"{top}/pid/node0").read()), signal.SIGKILL)
    time.sleep(12 * bool(hogs))
    for pid in hogs: os.kill(pid, 9)
    found = sum(os.waitpid(pid, 0)[1] == 256 for pid in seekers)
    wrong, rounds, struck = wrong + found, rounds + 1, struck + bool(found)
    os.kill(writer, 9), up.terminate(), up.wait(), shutil.rmtree(top, ignore_errors=True)
os.kill(spinner, 9)
print(f"{how}: {wrong} of {32 * rounds} seekers found 2^62, in {struck} of {rounds} rounds")
sys.exit(int(bool(wrong)))
