#!/usr/bin/env python3
"""Guards the format. The program that ships must neither offer nor make a volume with snapshots or several LUNs.

usage: ALLMEND=target/release/allmend unfinished_formats.py
Exit 1 if it does, and 0 if not. The refusals come before any login, so nothing listens at these URLs.
"""
import os, subprocess, sys

one, two = "iscsi://127.0.0.1:3260", "iscsi://127.0.0.1:3261"


def said(*words):
    ended = subprocess.run([os.environ["ALLMEND"], *words], capture_output=True, text=True, timeout=120)
    return ended.stdout + ended.stderr


refused = [
    ("mkfs", one, two),
    ("lun", "add", one, two),
    ("lun", "move", one, "0", two),
    ("features", "enable", one, "snapshots"),
]
faults = [f"{words} is not refused" for words in refused if "only for tests" not in said(*words)]
for command in [], ["mkfs"], ["grow"], ["fsck"], ["status"], ["torture"]:
    offers = [it for it in ("LUNs", "--luns", "\n  lun ", "--snapshots", "\n  snapshot ") if it in said(*command, "--help")]
    faults += [f"the help of {command} offers {it!r}" for it in offers]
print(*faults, sep="\n")
sys.exit(bool(faults))
