#!/usr/bin/env python3
"""Many processes map one file, and their node is killed. Once another node's write has returned, no load may give the old byte.

    crowd    600 processes map 48 MiB. The control is `few`, with 8.
    unheard  3,000 do, and a firewall closes the watchdog's port. The control is `heard`.
    busy     24 map it, beside 32 busy jobs in sessions of their own. It takes `kernel.sched_autogroup_enabled=1`.
             The control is `favoured`, which gives the watchdog's scheduling group the priority that the watchdog has asked for.
    realtime the same, but those jobs run under SCHED_FIFO.

As root:  ALLMEND=... ./many_mappers.py crowd|few|unheard|heard|busy|favoured|realtime     on three cores or more
Exit status: 1 while the bug is there, 0 if not.
"""
import mmap, os, pathlib, signal, subprocess, sys, time

if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
subprocess.run("ip link set lo up && mount -t tmpfs none /mnt", shell=True, check=True)
how, size, cores = sys.argv[1], 48 << 20, sorted(os.sched_getaffinity(0))
mappers, hogs = {"crowd": (600, 0), "few": (8, 0), "unheard": (3000, 0), "heard": (3000, 0), "busy": (24, 32), "favoured": (24, 32), "realtime": (24, 4)}[how]
if len(cores) < 3: sys.exit(2)

# The first core stands for the other machines, and the next two for that of the node which dies.
os.sched_setaffinity(0, cores[:1])
up = subprocess.Popen([os.environ["ALLMEND"], "up", "--dir", "/mnt/farm", "--size", "8G"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
if b"are up" not in up.stdout.readline(): sys.exit(2)
node = int(open("/mnt/farm/pid/node0").read())
stats = [it.read_text().split() for it in pathlib.Path("/proc").glob("[0-9]*/stat")]
watchdog = next(int(it[0]) for it in stats if it[1] == "(fuse-watchdog)" and int(it[3]) == node)
os.sched_setaffinity(watchdog, cores[1:3])
pathlib.Path("/mnt/farm/mnt/1/texture").write_bytes(b"o" * size)

times, (heard, ready) = memoryview(mmap.mmap(-1, 16)).cast("d"), os.pipe()  # When the write returned, and the last old load after that.
def job(looks):
    os.setsid(), os.sched_setaffinity(0, cores[1:3])
    texture = mmap.mmap(os.open("/mnt/farm/mnt/0/texture", os.O_RDONLY), size, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
    os.sched_setaffinity(0, cores[:1]), os.write(ready, b".")
    while looks:
        has_returned, now = times[0], time.time()
        if texture[-1] == ord("o") and has_returned: times[1] = now
        time.sleep(0.002)
    signal.pause()
for index in range(mappers):
    if not os.fork():
        try: job(index in (0, mappers // 2, mappers - 1))
        finally: os._exit(0)
    os.read(heard, 1)
for _ in range(hogs): subprocess.Popen(["taskset", "-c", f"{cores[1]},{cores[2]}", *["chrt", "-f", "10"] * (how == "realtime"), "sh", "-c", "while :; do :; done"], start_new_session=True)
if how == "favoured": pathlib.Path(f"/proc/{watchdog}/autogroup").write_text("-20")
if how == "unheard":
    port = subprocess.check_output(f"ss -Hltnp | awk '/pid={watchdog},/ {{ print $4 }}'", shell=True, text=True).split(":")[1].strip()
    subprocess.run(["nft", f"table ip wall {{ chain input {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}"], check=True)

writer = os.open("/mnt/farm/mnt/1/texture", os.O_WRONLY)
time.sleep(1)
killed = time.time()
os.kill(node, signal.SIGKILL)
os.pwrite(writer, b"n", size - 1), os.fsync(writer)
times[0] = time.time()
time.sleep(3)
print(f"{how}: the write returned after {times[0] - killed:.2f} s, and loads gave the old byte for {max(0, times[1] - times[0]):.2f} s more")
sys.exit(times[1] > 0)
