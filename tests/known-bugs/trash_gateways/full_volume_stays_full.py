#!/usr/bin/env python3
"""One sector in the trash is unreadable: the `inode` of its only file, or the `bin` of a node that has left. The volume fills up.
A removal in the trash's tree then frees nothing, and a write there waits for ever or says EIO.

With --control no sector is bad.
"""

import re
import sys

from rig import URL, Node, shell, spoil, verdict, works

node, other = Node("node"), Node("other")
tree = other.dir / "tree"
shell(f"mkdir {tree}; $ALLMEND quota set {tree} --bytes 500M; $ALLMEND trash enable {tree} --min-age 0")
shell(f"touch {tree}/old {tree}/out")
block = (tree / "old").stat().st_ino
shell(f"rm {tree}/old; sleep 2")
other.leave()
node.leave()
if "bin" in sys.argv:
    trash_file = re.search(r"trash file (\d+)", shell(f"$ALLMEND inspect {URL} inode /"))[1]
    block = int(re.search(r"bin (\d+)\(", shell(f"$ALLMEND inspect {URL} inode {trash_file}"))[1])
spoil([block])
node.mount()
shell(f"""cd {node.dir}; fallocate -l 490M tree/big; ! fallocate -l 600M rest
    for it in $(seq 3000); do sh -c "head -c 8k /dev/zero >small$it" || break; done
    touch $(seq 9) 2>/dev/null || true; rm tree/big; sleep 5""")
verdict(not works(f"fallocate -l 100M {node.dir}/tree/out", 25), "the removal has made no room")
