#!/usr/bin/env python3
"""With `delete veto files`, smbd crashes when a client removes a folder that has a vetoed folder with a file in it.

With --control the vetoed name is a plain file.
"""

import pathlib
import subprocess

from rig import IS_CONTROL, TOP, Node, shell, verdict, wait_until, works

SHIPPED = pathlib.Path(__file__).resolve().parents[3] / "packaging/gateway"
PLACES = ["private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"]

node, config, log = Node("node", "--rejoin", "--export"), TOP / "smb.conf", TOP / "smb.log"
shell(f"chmod 755 {TOP}; mkdir {TOP}/samba; make -sC {SHIPPED}/modules OUT={TOP} {TOP}/samba.so")
own = "".join(f"{place} = {TOP}/samba\n" for place in PLACES) + "map to guest = bad user\nguest ok = yes\n"
own += f"log file = {log}\nveto files = /.AppleDouble/\ndelete veto files = yes\n"
text = (SHIPPED / "smb.conf").read_text().replace("/mnt/farm", str(node.dir)).replace("/usr/lib/allmend", str(TOP))
config.write_text(text.replace("[global]\n", "[global]\n" + own))
fill = "touch shot/.AppleDouble" if IS_CONTROL else "mkdir shot/.AppleDouble; touch shot/.AppleDouble/.Parent"
shell(f"cd {node.dir}; umask 0; chmod 777 .; mkdir shot; {fill}")
serve = f"mount -t tmpfs none /run; mount -t tmpfs none /var; ln -s /run /var/run; mkdir -p /var/log/samba; exec smbd -F --no-process-group --debug-stdout -d 2 -s {config}"
subprocess.Popen(["unshare", "-m", "sh", "-ec", serve], stdin=subprocess.DEVNULL, stdout=log.open("w"), start_new_session=True)
wait_until(lambda: "waiting for connections" in log.read_text())
works(f"smbclient -s {config} -N //127.0.0.1/farm -c 'rmdir shot'", 30)
has_crashed = "PANIC" in log.read_text()
assert has_crashed or not (node.dir / "shot").exists(), log.read_text()
verdict(has_crashed, "smbd has crashed")
