#!/usr/bin/env python3
"""The command that the manual gives to replace a wrong file exits with 0, and leaves a damaged file as it is.

It needs rsync, and takes the options from docs/operations.md. With --control it adds --ignore-times.

Run as root:  ALLMEND=path/to/allmend scripts/isolate ./restore_skips_a_damaged_file.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, pathlib, re, subprocess, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, TOP, farm, verdict

manual = (pathlib.Path(__file__).resolve().parents[3] / "docs/operations.md").read_text()
advice = re.search(r"To replace a file that is there but wrong.*", manual)[0]
rsync = ["rsync", "-aHAXS", "--numeric-ids"] + ["--ignore-times"] * (IS_CONTROL or "--ignore-times" in advice)
a, b = farm(NEW, NEW)
(TOP / "backup").write_bytes(os.urandom(65536))
subprocess.run([*rsync, TOP / "backup", a.dir / "frame"], check=True)
# This writes the inode home.
subprocess.run([NEW, "scrub", a.dir, "--state-dir", TOP / "scrub"], check=True)
inode = subprocess.check_output([NEW, "inspect", a.url, "inode", "/frame"], text=True)
block = int(re.search(r"from its block 0: blocks? (\d+)", inode)[1])
subprocess.run([NEW, "disk", "flip", "--dir", TOP / "disk", str(block * 4096), "3"], check=True)
subprocess.run([*rsync, TOP / "backup", b.dir / "frame"], check=True)
status = subprocess.run(["cmp", TOP / "backup", b.dir / "frame"]).returncode
verdict(status, f"after the restore, cmp exits with {status}")
