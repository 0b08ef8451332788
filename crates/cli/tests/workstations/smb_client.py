"""An SMB client that checks what it reads against what it writes through another node's mount.

It asks for a batch oplock, as Windows does, and prints the one that it has at the end.

Usage: smb_client.py SMB_CONF OTHER_MOUNT
"""

import os
import subprocess
import sys
from pathlib import Path

from samba import credentials
from samba.samba3 import libsmb_samba_internal as libsmb
from samba.samba3 import param

REQUEST_BATCH_OPLOCK = 0x2 | 0x4
SHARE_ALL = 0x7


def connect(configuration):
    settings = param.get_context()
    settings.load(configuration)
    guest = credentials.Credentials()
    guest.guess(settings)
    guest.set_anonymous()
    return libsmb.Conn("127.0.0.1", "studio", settings, guest)


configuration, other_mount = sys.argv[1:]
name = f"shot{os.getpid()}"
shot = Path(other_mount) / name
shot.mkdir()
(shot / "frame").touch()
share = connect(configuration)
frame = share.create(rf"{name}\frame", CreateFlags=REQUEST_BATCH_OPLOCK, ShareAccess=SHARE_ALL)

for version in range(30):
    pixels = bytes([version]) * (1 + version * 7919 % 50000)
    (shot / "frame").write_bytes(pixels)
    assert share.read(frame, 0, 60000) == pixels

    (shot / "part").write_bytes(pixels)
    (shot / "part").rename(shot / "published")
    assert share.loadfile(rf"{name}\published") == pixels

    (shot / str(version)).touch()
    (shot / str(version - 1)).unlink(missing_ok=True)
    sizes = {entry["name"]: entry["size"] for entry in share.list(name)}
    assert sizes == {"frame": len(pixels), "published": len(pixels), str(version): 0}

status = subprocess.check_output(["smbstatus", "-s", configuration, "--locks", "--fast"], text=True)
print(next(line for line in status.splitlines() if f"{name}/frame" in line).split()[5])
