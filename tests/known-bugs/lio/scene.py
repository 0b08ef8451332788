"""A stand-in disk that behaves like LIO, and nodes that may fail to mount."""
import os, subprocess, sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, OLD, TOP, verdict, wait_until

__all__ = ["IS_CONTROL", "NEW", "OLD", "Node", "make_volume", "set_fault", "verdict", "wait_until"]


def make_volume(maker):
    serve = [NEW, "disk", "serve", "--dir", TOP / "disk", "--size", "8G", "--listen", "127.0.0.1:0"]
    serve += [f"--fault={it}_like_lio=true" for it in ("preempts", "restarts", "swaps")]
    url = subprocess.Popen(serve, stdout=subprocess.PIPE, text=True).stdout.readline().strip()
    subprocess.run([maker, "mkfs", url], check=True, capture_output=True)
    return url


def set_fault(fault):
    subprocess.run([NEW, "disk", "faults", "--dir", TOP / "disk", fault], check=True, capture_output=True)


class Node:
    def __init__(self, url, name, release):
        self.dir, self.log = TOP / name, TOP / f"{name}.log"
        self.dir.mkdir()
        with self.log.open("w") as log:
            command = [release, "mount", url, self.dir, "--name", name]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def said(self, words):
        return self.log.read_text().count(words)

    def mounts(self):
        wait_until(lambda: self.said("INFO mounted ") or self.process.poll() is not None)
        return bool(self.said("INFO mounted "))
