#!/usr/bin/env python3
"""After an upgrade and `umount -f`, a job that has mapped a file under the previous release is not killed, and loads old bytes.

It takes a kernel that heeds no notification after `umount -f`, such as Linux 7.3. With --control this release has begun the mount.

Run as root:  ALLMEND=new ALLMEND_BEFORE=old scripts/isolate ./upgraded_mapping_stays_old.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, subprocess, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, OLD, farm, verdict

MAPPER = """
import ctypes, mmap, os, sys
libc, fd = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDONLY)
libc.mmap.restype = ctypes.c_void_p
page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)
os.close(fd)
for _ in sys.stdin:
    print(ctypes.string_at(page, 3).decode(), flush=True)
"""


def load():
    try:
        job.stdin.write(b"\n")
    except BrokenPipeError:
        return b""
    return job.stdout.readline().strip()


a, b = farm(NEW if IS_CONTROL else OLD, NEW)
(b.dir / "texture").write_bytes(b"old")
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
job = subprocess.Popen([sys.executable, "-c", MAPPER, a.dir / "texture"], start_new_session=True, **pipes)
assert load() == b"old"
a.reload(NEW)
assert load() == b"old"
subprocess.run(["umount", "-f", "-l", a.dir], check=True)
a.supervisor.wait(60)
with open(b.dir / "texture", "r+b") as file:
    file.write(b"new")
seen = load()
verdict(seen == b"old", f"the job has loaded {seen}, and its status is {job.poll()}")
