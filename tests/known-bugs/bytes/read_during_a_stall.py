#!/usr/bin/env python3
# One node. A job reads by O_DIRECT from a local disk into its shared mapping for 20 s, and checks each read. The shared disk
# stalls for 1.5 s now and then. Control: `calm`, with no stall. $TMPDIR must be on a local disk.
# Run as root: ALLMEND=path/to/allmend ./read_during_a_stall.py     Exit 1: the bug is there; 0: it is not; 2: no setup.
import mmap, os, subprocess, sys, tempfile, time, traceback

ALLMEND = os.environ.get("ALLMEND", "allmend")
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
D, URL, SIZE = "/run/allmend-reproducer", "iscsi://127.0.0.1:3260", 16 << 20

def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, timeout=120)

def start(name, command, word):
    subprocess.Popen(f"exec {ALLMEND} {command}", shell=True, stdout=open(f"{D}/{name}.log", "w"), stderr=subprocess.STDOUT)
    end = time.time() + 60
    while word not in open(f"{D}/{name}.log").read():
        assert time.time() < end, name
        time.sleep(0.05)

sh(f"ip link set lo up && mount -t tmpfs scratch /run && mkdir -p {D}/a")
start("disk", f"disk serve --dir {D}/disk --size 2G --listen 127.0.0.1:3260", "iscsi://")
sh(f"{ALLMEND} mkfs {URL} --slots 4 --journal-size 8M 2>&1")
os.environ["ALLMEND_TRUST_LOCAL_USERS"] = "true"
start("a", f"mount {URL} {D}/a --name a --writable-mappings", "mounted")

source = tempfile.TemporaryFile()
source.write(b"A" * SIZE + b"B" * SIZE)
source.flush()
os.fsync(source.fileno())
direct = os.open(f"/proc/self/fd/{source.fileno()}", os.O_RDONLY | os.O_DIRECT)
if "calm" not in sys.argv and not os.fork():
    while True:
        time.sleep(1)
        sh(f"{ALLMEND} disk stall --dir {D}/disk 1500ms")
        time.sleep(1.5)

fd = os.open(f"{D}/a/out", os.O_RDWR | os.O_CREAT)
os.write(fd, b"o" * SIZE)
mapping, reads, end = mmap.mmap(fd, SIZE), 0, time.time() + 20
while time.time() < end:
    reads += 1
    wanted = b"AB"[reads % 2]
    assert os.preadv(direct, [mapping], reads % 2 * SIZE) == SIZE
    if mapping[::4096].count(wanted) != SIZE // 4096:
        try:
            mapping.flush()
            os.fsync(fd)
        except OSError:
            print(f"read {reads} was lost, and the sync has said so")
            os._exit(1)
        print(f"read {reads}: after msync and fsync, {SIZE - os.pread(fd, SIZE, 0).count(wanted)} bytes of the file are old")
        os._exit(1)
print(reads, "reads, all whole")
os._exit(0)
