#!/usr/bin/env python3
"""A node does not leave while one of its jobs follows a log by `sendfile`, and the other nodes' appends then take seconds each.

One node after another follows the log and gets SIGTERM. With --control they follow it by `read`.

Run as root:  ALLMEND=path/to/allmend ./leaving_beside_a_log.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, shutil, signal, subprocess, sys, tempfile, time

APPENDERS, FOLLOWERS, LIMIT_SECONDS = 3, 8, 20


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.02)
    return result


def start(job, mount):
    """Runs a job until one of its calls fails."""
    if pid := os.fork():
        return pid
    try:
        job(f"{mount}/log")
    finally:
        os._exit(0)


def append(path):
    log = os.open(path, os.O_WRONLY | os.O_APPEND)
    while os.write(log, bytes(64)):
        time.sleep(0.005)


def follow(path):
    log, sink = os.open(path, os.O_RDONLY), os.memfd_create("")
    while os.read(log, 1 << 20) is not None if "--control" in sys.argv else os.sendfile(sink, log, None, 1 << 20) >= 0:
        time.sleep(0.001)


top = tempfile.mkdtemp(prefix="allmend-", dir="/dev/shm")
command = [os.environ.get("ALLMEND", "allmend"), "up", "--dir", top, "--nodes", str(APPENDERS + FOLLOWERS), "--size", "2G"]
up, jobs, is_stuck = subprocess.Popen(command, stdout=subprocess.PIPE), [], False
try:
    if b"are up" not in up.stdout.readline():
        sys.exit(2)
    open(f"{top}/mnt/0/log", "w").close()
    jobs += [start(append, f"{top}/mnt/{node}") for node in range(APPENDERS)]
    for node in range(APPENDERS, APPENDERS + FOLLOWERS):
        jobs.append(start(follow, f"{top}/mnt/{node}"))
        time.sleep(1)
        pid, began, size = int(open(f"{top}/pid/node{node}").read()), time.monotonic(), os.stat(f"{top}/mnt/0/log").st_size
        os.kill(pid, signal.SIGTERM)
        is_stuck = not within(LIMIT_SECONDS, lambda: not os.path.exists(f"/proc/{pid}"))
        took, appends = time.monotonic() - began, (os.stat(f"{top}/mnt/0/log").st_size - size) // 64
        print(f"node {node} {'is still there' if is_stuck else 'has left'} after {took:.1f} s, and {appends} appends were made meanwhile", flush=True)
        if is_stuck:
            break
finally:
    for pid in jobs:
        os.kill(pid, signal.SIGKILL)
    up.terminate()
    up.wait()
    shutil.rmtree(top, ignore_errors=True)
sys.exit(int(is_stuck))
