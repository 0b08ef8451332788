#!/usr/bin/env python3
# The node runs in a PID namespace of its own, as in a container. A job outside it updates records in place, and asks SEEK_END after each.
# Long after that the node is killed, and another node overwrites and extends the files. A mapping or sendfile on the dead mount must show the new bytes or fail.
# As root: ALLMEND=... ./old_seeks_from_outside.py seeks|plain [FILES] [RECORDS]     "plain" is the control. Exit 1: the bug is there.
import ctypes, mmap, os, subprocess, sys, time
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
subprocess.run("ip link set lo up; mount -t tmpfs t /run", shell=True, check=True)
how, files, records = sys.argv[1], *map(int, sys.argv[2:] + ["1", "300"][len(sys.argv) - 2:])
box = subprocess.Popen(["unshare", "-pf", "--mount-proc", "sh", "-c", '"$ALLMEND" up --writable-mappings --nodes 2 --size 8G --dir /run/f & read x; kill -9 $(cat /run/f/pid/node0); sleep 999'], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
if b"are up" not in box.stdout.readline(): sys.exit(2)
top = f"/proc/{box.pid}/root/run/f/mnt"
logs = [os.open(f"{top}/0/log{n}", os.O_RDWR | os.O_CREAT) for n in range(files)]
for log in logs: os.write(log, b"o" * records)
time.sleep(0.5)
for log in logs:
    for at in range(records):
        if records > 1: os.pwrite(log, b"o", at)
        if how == "seeks": os.lseek(log, 0, os.SEEK_END)
os.fsync(logs[-1])
maps = [mmap.mmap(log, 1, prot=mmap.PROT_READ) for log in logs]
assert all(it[0] == ord("o") for it in maps)
others = [os.open(f"{top}/1/log{n}", os.O_RDWR) for n in range(files)]
time.sleep(3)
assert all(it[0] == ord("o") for it in maps)
box.stdin.write(b"\n"), box.stdin.flush()
killed = time.time()
time.sleep(0.5)
for fd in reversed(others): os.pwrite(fd, b"n" * (records + 10), 0)
print(f"overwritten and extended by {time.time() - killed:.1f} s after the kill")
null, (outlet, inlet) = os.open("/dev/null", os.O_WRONLY), os.pipe()
def sends_old_end(log):
    try: return os.sendfile(null, log, records, 10) == 0
    except OSError: return False
def shows_old(it):
    try: return os.write(inlet, it) and os.read(outlet, 1) == b"o"  # EFAULT in place of SIGBUS
    except OSError: return False
wrong = 0
for at in (0, 5, 15, 25):
    time.sleep(max(0, killed + at - time.time()))
    ends, olds = sum(map(sends_old_end, logs)), sum(map(shows_old, maps))
    print(f"{how}, {time.time() - killed:4.1f} s after the kill: of {files} files, sendfile finds the old end of {ends}, and mappings show old bytes of {olds}")
    wrong += (ends + olds) * (at > 0)
os._exit(int(bool(wrong)))
