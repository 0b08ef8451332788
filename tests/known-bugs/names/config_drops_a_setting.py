#!/usr/bin/env python3
"""`check-config` passes files in which systemd drops the ID of the volume, so that the unit mounts any volume.

The control is the last file, which it must pass.

Run as root:  ALLMEND=path/to/allmend ./config_drops_a_setting.py
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, subprocess, sys, tempfile

START = "URL=iscsi://san1:3260\nDIR=/mnt/farm\n"
SLIPS = {
    "a name that is given twice": 'OPTIONS="--volume 5d1c2ef6"\nOPTIONS="--rack a"\n',
    "a line that was added after one without a newline": 'SCRUB_OPTIONS="--for 6h"ALLMEND_VOLUME=5d1c2ef6\n',
}


def passes(lines):
    with tempfile.NamedTemporaryFile("w") as file:
        print(START + lines, end="", file=file, flush=True)
        return subprocess.run([os.environ.get("ALLMEND", "allmend"), "check-config", file.name]).returncode == 0


missed = [slip for slip, lines in SLIPS.items() if passes(lines)]
print("it has missed", missed)
sys.exit(bool(missed) if passes("ALLMEND_VOLUME=5d1c2ef6\n") else 2)
