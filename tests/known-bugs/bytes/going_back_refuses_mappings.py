#!/usr/bin/env python3
"""A mount that this release has begun refuses shared mappings for reading, once it has been reloaded to the previous release.

With --control the previous release has begun it.

Run as root:  ALLMEND=new ALLMEND_BEFORE=old scripts/isolate ./going_back_refuses_mappings.py [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import mmap, os, subprocess, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, OLD, farm, verdict

node, _ = farm(OLD if IS_CONTROL else NEW, OLD)
(node.dir / "texture").write_bytes(b"pixels")
try:
    node.reload(OLD)
except subprocess.CalledProcessError:
    print("the previous release has refused the mount")
try:
    mmap.mmap(os.open(node.dir / "texture", os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
except OSError as error:
    verdict(True, error)
verdict(False, "it is mapped")
