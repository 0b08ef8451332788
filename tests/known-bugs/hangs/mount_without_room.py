#!/usr/bin/env python3
"""After all nodes have died on a full thin disk, a new mount finds no room to replay a journal, and waits.

Four nodes fill the disk and are killed. It tries for a minute. The control is `fsck`, which then replays that journal on the same disk.

Run as root:  ALLMEND=path/to/allmend ./mount_without_room.py
Exit status: 1 if the bug showed, 0 if not, 2 if it could not set up.
"""
import itertools, os, pathlib, signal, subprocess, sys, time

if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
subprocess.run("ip link set lo up && mount -t tmpfs t /run", shell=True, check=True)
allmend, end = os.environ["ALLMEND"], time.monotonic() + 60


def start_filling(mount, prefix):
    if (job := os.fork()) == 0:
        try:
            for number in itertools.count():
                (mount / f"{prefix}-{number}").write_bytes(b"x" * (100 if number % 8 else 60000))
        finally:
            os._exit(0)
    return job


for attempt in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
    top = pathlib.Path(f"/run/{attempt}")
    (top / "disk").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "t", top / "disk"], check=True)
    up = subprocess.Popen([allmend, "up", "--nodes", "4", "--size", "2G", "--dir", top], stdout=subprocess.PIPE)
    if b"are up" not in up.stdout.readline():
        sys.exit(2)
    url, nodes = (top / "url").read_text().strip(), [int(file.read_text()) for file in top.glob("pid/node*")]
    jobs = [start_filling(top / f"mnt/{node}", node) for node in range(4)]
    while os.wait()[0] not in jobs:
        pass
    for node in nodes:
        os.kill(node, signal.SIGKILL)
    time.sleep(0.3)
    subprocess.run(f"cat /dev/zero 2>/dev/null >{top}/disk/rest", shell=True)

    (top / "new").mkdir()
    log, patience = top / "new.log", time.monotonic() + 20
    mount = subprocess.Popen([allmend, "mount", url, top / "new"], stderr=log.open("w"))
    while not (has_mounted := "mounted iscsi" in log.read_text()) and time.monotonic() < patience:
        time.sleep(0.1)
    mount.kill()
    mount.wait()
    if not has_mounted and "no room to replay" in log.read_text():
        status = subprocess.run([allmend, "fsck", url], capture_output=True).returncode
        print(f"in attempt {attempt + 1} the mount found no room for 20 s; fsck then ended with {status}")
        sys.exit(1)
    up.kill()
    subprocess.run(["umount", "-l", top / "disk"])
print(f"it did not show in {attempt + 1} attempts")
