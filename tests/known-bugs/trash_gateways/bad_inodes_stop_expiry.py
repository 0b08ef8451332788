#!/usr/bin/env python3
"""The inodes of the oldest 130 files in a trash are unreadable. A write gets ENOSPC, though sound files there hold 70% of the volume.

With --control no sector is bad.
"""

from rig import Node, shell, spoil, verdict, works

node = Node("node")
shell(f"cd {node.dir}; $ALLMEND trash enable . --min-age 0; touch $(seq 130)")
blocks = [file.stat().st_ino for file in node.dir.iterdir()]
shell(f"cd {node.dir}; rm *; sleep 2; for it in $(seq 7); do fallocate -l 100M big$it; rm big$it; done; sleep 3")
node.leave()
spoil(blocks)
node.mount()
verdict(not works(f"fallocate -l 500M {node.dir}/new", 120), "the trash has not given way")
