"""A disk and nodes with --rejoin, for the cases that reload them. Run each case as root under `scripts/isolate`, which ends them.

ALLMEND names this release. ALLMEND_BEFORE names the previous one, by default the build that `scripts/test` leaves.
"""

import concurrent.futures
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

BUILT = pathlib.Path(__file__).resolve().parents[2] / "target/tools/bin/allmend-13624fb9"
NEW = os.path.abspath(shutil.which(os.environ.get("ALLMEND", "allmend")))
OLD = os.path.abspath(os.environ.get("ALLMEND_BEFORE", BUILT))
IS_CONTROL = "--control" in sys.argv
TOP = pathlib.Path(tempfile.mkdtemp(dir="/dev/shm"))
os.environ["ALLMEND_TRUST_LOCAL_USERS"] = "true"
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def wait_until(condition):
    end = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < end, "the scene was not set"
        time.sleep(0.01)


def verdict(is_shown, what):
    print(what, flush=True)
    os._exit(int(bool(is_shown)))


class Node:
    def __init__(self, url, name, release):
        self.url, self.name, self.dir = url, name, TOP / name
        self.log, self.program = TOP / f"{name}.log", TOP / f"{name}.program"
        self.dir.mkdir()
        self.program.symlink_to(release)
        self.mount()

    def command(self):
        return [self.program, "mount", self.url, self.dir, "--rejoin", "--name", self.name]

    def mounts(self):
        return self.log.read_text().count("INFO mounted ")

    def mount(self):
        with self.log.open("a") as log:
            before = self.mounts()
            self.supervisor = subprocess.Popen(self.command(), stdout=log, stderr=log, start_new_session=True)
        wait_until(lambda: self.mounts() > before)

    def reload(self, release):
        self.program.unlink()
        self.program.symlink_to(release)
        subprocess.run([*self.command(), "--reload"], check=True)

    def kill(self):
        before, pid = self.mounts(), self.supervisor.pid
        os.kill(int(pathlib.Path(f"/proc/{pid}/task/{pid}/children").read_text()), 9)
        wait_until(lambda: self.mounts() > before)


def farm(*releases):
    """Starts a node of each release, on a volume that all of them can mount."""
    maker = OLD if OLD in releases else NEW
    assert os.path.exists(maker), "give ALLMEND_BEFORE"
    serve = [NEW, "disk", "serve", "--dir", TOP / "disk", "--size", "8G", "--listen", "127.0.0.1:0"]
    url = subprocess.Popen(serve, stdout=subprocess.PIPE, text=True).stdout.readline().strip()
    subprocess.run([maker, "mkfs", url], check=True, capture_output=True)
    return [Node(url, f"node{number}", release) for number, release in enumerate(releases)]


def reload_together(nodes, release):
    with concurrent.futures.ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(lambda node: node.reload(release), nodes))
