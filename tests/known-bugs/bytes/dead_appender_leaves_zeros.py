#!/usr/bin/env python3
"""After an appender's node dies, a healthy node's kernel keeps the size of the append that was lost, and zeros take its place (promises B3, C13).

Nothing is ever truncated. Node B has a log open. Node A appends and is killed before that is durable, so the append may be there or not. B then
reads the log in one of several ways, and must get only bytes that were written; and its own RWF_APPEND, which overlaps nothing, must leave no hole.
On 548bb41 the hole comes every time. The reads pass here; `splice` gave such zeros once under load.

    sudo ALLMEND=target/release/allmend ./dead_appender_leaves_zeros.py [TRIES]     exit 1: zeros; 0: none; 2: could not set up
    sudo SYNC=1 ...                                                                 the control: the append is synced before the kill
"""
import collections, mmap, os, shutil, subprocess, sys, tempfile, threading, time

ALLMEND, tries = os.environ.get("ALLMEND", "allmend"), int((sys.argv[1:] or [10])[0])
top, started, zeros = tempfile.mkdtemp(dir="/dev/shm"), [], collections.Counter()


def start(*args, **kw):
    started.append(subprocess.Popen([ALLMEND, *args], stderr=subprocess.DEVNULL, **kw))
    return started[-1]


def mount(name):
    os.mkdir(f"{top}/{name}")
    node = start("mount", url, f"{top}/{name}", "--name", name[0])
    if not any(time.sleep(0.05) or os.path.ismount(f"{top}/{name}") for _ in range(600)): raise OSError("no mount")
    return node


def sendfile(fd, *_): return os.pread(out := os.memfd_create(""), os.sendfile(out, fd, 0, 4096), 0)
def read(fd, *_): return os.pread(fd, 4096, 0)
def rwf_append(fd, _, writer): return os.pwritev(writer, [b"b" * 64], 0, os.RWF_APPEND) and read(fd)
def mapping_then_sendfile(fd, view, _): return os.write(os.memfd_create(""), view) and sendfile(fd)
def look(way, *held): zeros[way.__name__] += b"\0" in way(*held)


try:
    url = start("disk", "serve", "--dir", f"{top}/disk", "--size", "4G", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE, text=True).stdout.readline().strip()
    subprocess.run([ALLMEND, "mkfs", url], check=True, capture_output=True), mount("b")
    for n in range(tries):
        a, lookers, appenders = mount(f"a{n}"), [], []
        for way in read, sendfile, mapping_then_sendfile, rwf_append:
            name = f"{n}.{way.__name__}"
            with open(f"{top}/b/{name}", "wb") as f: f.write(b"b" * 64)
            fd, writer = os.open(f"{top}/b/{name}", os.O_RDONLY), way is rwf_append and os.open(f"{top}/b/{name}", os.O_WRONLY)
            lookers.append(threading.Thread(target=look, args=(way, fd, mmap.mmap(fd, 64, prot=mmap.PROT_READ), writer)))
            appenders.append(os.open(f"{top}/a{n}/{name}", os.O_WRONLY | os.O_APPEND))
        for fd in appenders: os.write(fd, b"a" * 64), os.environ.get("SYNC") and os.fsync(fd)
        a.kill(), a.wait()
        [t.start() for t in lookers], [t.join() for t in lookers]
    for way, count in sorted(zeros.items()): print(f"{way}: zeros in {count} of {tries}")
except (OSError, subprocess.SubprocessError) as e: print("could not set up:", e); zeros = None
finally:
    for p in reversed(started): p.kill(), p.wait()
    subprocess.run(["umount", "-lc", *(f"{top}/{d}" for d in os.listdir(top) if d != "disk")], capture_output=True), shutil.rmtree(top, ignore_errors=True)
sys.exit(2 if zeros is None else any(zeros.values()))
