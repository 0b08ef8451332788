#!/usr/bin/env python3
"""A tree has a quota and a trash, and one inode in that is unreadable. After `trash disable`, `trash enable` never returns.

With --control no sector is bad.
"""

from rig import Node, shell, spoil, verdict, works

node = Node("node")
tree = node.dir / "tree"
shell(f"mkdir {tree}; $ALLMEND quota set {tree} --bytes 500M; $ALLMEND trash enable {tree} --min-age 0; touch {tree}/old")
block = (tree / "old").stat().st_ino
shell(f"rm {tree}/old; sleep 3")
node.leave()
spoil([block])
node.mount()
shell(f"$ALLMEND trash disable {tree}")
# To fail with the disk's error would be right too.
verdict(not works(f"sh -c '$ALLMEND trash enable {tree}; true'", 40), "the command has not returned")
