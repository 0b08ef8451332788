"""Disks and nodes for the cases in this folder. ALLMEND names the program.

Importing this starts the case again in private namespaces, so that every process and mount ends with it. That takes root.
"""

import os
import pathlib
import subprocess
import sys
import time
import traceback

if not os.environ.get("SCENE_INSIDE"):
    os.environ.update(SCENE_INSIDE="1", ALLMEND_TRUST_LOCAL_USERS="true")
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    apart = ["unshare", "-mnpf", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit', "scene"]
    os.execvp("unshare", [*apart, sys.executable, "-uB", *sys.argv])

ALLMEND, IS_CONTROL, TOP = os.environ["ALLMEND"], "--control" in sys.argv, pathlib.Path("/run")
MOUNTS = []


def sh(command):
    done = subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, timeout=60, cwd=TOP)
    return done.stdout.decode()


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (is_met := condition()) and time.monotonic() < end:
        time.sleep(0.02)
    return is_met


def finish(code):
    for path in MOUNTS:
        subprocess.Popen(["umount", "-fl", "--no-canonicalize", path], stderr=subprocess.DEVNULL)
    time.sleep(0.3)
    os._exit(code)


def verdict(has_shown):
    print("the bug showed" if has_shown else "the bug did not show")
    finish(int(has_shown))


def volume(name, size="8G", storage="2G"):
    """Makes one on a thin disk that has so much `storage` behind it, and returns its URL."""
    sh(f"mkdir {name}; mount -t tmpfs -o size={storage} none {name}")
    serve = [ALLMEND, "disk", "serve", "--dir", TOP / name / "disk", "--size", size]
    disk = subprocess.Popen([*serve, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True)
    url = disk.stdout.readline().strip()
    sh(f"{ALLMEND} mkfs {url} 2>&1")
    return url


class Node:
    def __init__(self, url, name, *options, log=subprocess.DEVNULL):
        self.dir = TOP / name
        self.dir.mkdir()
        self.command = [ALLMEND, "mount", url, self.dir, "--name", name, *options]
        self.process = subprocess.Popen(self.command, stdout=log, stderr=log, start_new_session=True)
        MOUNTS.append(self.dir)
        assert within(60, lambda: os.path.ismount(self.dir))


sys.excepthook = lambda *error: (traceback.print_exception(*error), finish(2))
subprocess.run("ip link set lo up && mount -t tmpfs none /run", shell=True, check=True)
