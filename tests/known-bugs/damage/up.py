#!/usr/bin/env python3
"""Two faults that `allmend up` does not notice.

wiped:  the volume's first 4 MiB are zeroed, and `up` with a larger --size formats it. With --control the size stays.
failed: a node dies while `up` waits for it to leave, and `up` ends with status 0. With --control the node leaves, and 0 is right.

Run as root:  ALLMEND=path/to/allmend ./up.py wiped|failed [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, pathlib, signal, subprocess, sys, tempfile, time

case, is_control = sys.argv[1], "--control" in sys.argv
top = pathlib.Path(tempfile.mkdtemp(dir="/dev/shm"))


def up(size):
    """Returns the process, or None if it refuses."""
    command = [os.environ.get("ALLMEND", "allmend"), "up", "--nodes", "1", "--size", size, "--dir", top]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    return process if b"are up" in process.stdout.readline() else None


def stop(process):
    process.terminate()
    return process.wait()


first = up("1G") or sys.exit(2)
(top / "mnt/0/frame").write_text("kept")
if case == "wiped":
    stop(first)
    for stripe in range(4):  # The disk deals its bytes out to these files, 1 MiB at a time.
        with open(top / f"disk/stripe-{stripe:04}", "r+b") as file:
            file.write(bytes(1 << 20))
    second = up("1G" if is_control else "2G")
    is_wrong = bool(second) and not (top / "mnt/0/frame").exists()
    print("it has made a new volume" if is_wrong else "it has made no new volume")
    if second:
        stop(second)
else:
    node, disk = (int((top / "pid" / name).read_text()) for name in ("node0", "disk"))
    os.kill(disk, signal.SIGSTOP)  # So that the node cannot leave yet.
    first.terminate()
    time.sleep(0.5)
    if not is_control:
        os.kill(node, signal.SIGKILL)
    os.kill(disk, signal.SIGCONT)
    print("up ended with", first.wait())
    is_wrong = first.returncode == 0 and not is_control
sys.exit(is_wrong)
