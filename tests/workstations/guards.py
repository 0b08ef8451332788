"""What a gateway must not let its clients do, or tell them.

Usage: guards.py NAME FARM_DIR DISK_URL (NFS_3_URL NFS_4_URL | SMB_CONF)
"""

import contextlib
import json
import os
import re
import socket
import struct
import subprocess
import sys
import time
from ctypes import c_uint64
from pathlib import Path

from clients import Nfs, Smb

name, farm, disk, *servers = sys.argv[1:]
node = Path(farm) / "mnt/1"
node.chmod(0o777)
AS_ARTIST = "&uid=1000&gid=1000"


def works(call, *arguments):
    try:
        call(*arguments)
    except (OSError, RuntimeError):
        return False
    return True


def make(name, user, group, mode):
    (node / name).write_text("scene")
    os.chown(node / name, user, group)
    (node / name).chmod(mode)
    return node / name


def words(*numbers):
    return struct.pack(f">{len(numbers)}I", *numbers)


def opaque(data):
    return words(len(data)) + data + bytes(-len(data) % 4)


def ask(procedure, body, port=2049, program=100003, version=3):
    """One request of RFC 1813 or 7530, by a user who is also in the group 50. libnfs would send others around it."""
    who = opaque(words(0) + opaque(b"desk") + words(1000, 1000, 1, 50))
    request = os.urandom(4) + words(0, 2, program, version, procedure, 1) + who + words(0, 0) + body
    with socket.create_connection(("127.0.0.1", port)) as line, line.makefile("rb") as replies:
        line.sendall(words(1 << 31 | len(request)) + request)
        reply = replies.read(int.from_bytes(replies.read(4), "big") & ~(1 << 31))
    if status := int.from_bytes(reply[24:28], "big"):
        raise OSError(status, "refused")
    return reply[28:]


def handle_in(reply):
    return opaque(reply[4 : 4 + reply[3]])


def root():
    return handle_in(ask(1, opaque(f"{farm}/mnt/0".encode()), 20048, 100005))


def create_by_nfs3(name, mode):
    ask(8, root() + opaque(name) + words(0, 1, mode, 0, 0, 1, 0, 0, 0, 0))


def create_by_nfs4(name, mode):
    def compound(*steps):
        return ask(1, words(0, 0, len(steps)) + b"".join(steps), version=4)

    callback = words(0) + opaque(b"tcp") + opaque(b"127.0.0.1.0.0") + words(0)
    client = compound(words(35, 0, 0) + opaque(name) + callback)[-16:]
    compound(words(36) + client)
    how = words(1, 0, 2, 16, 2) + opaque(words(0, 0, mode))
    create = words(18, 0, 2, 0) + client[:8] + opaque(b"owner") + how + words(0) + opaque(name)
    compound(words(24), words(15) + opaque(b"farm"), create)


def empties():
    """Sends unchecked creates with the size 0, as for `open(O_CREAT | O_TRUNC)`."""
    for name, user, group, mode, may in [
        ("private", 1001, 1001, 0o600, False),
        ("readable", 1001, 50, 0o644, False),
        ("own", 1000, 1000, 0o600, True),
        ("shared", 1001, 50, 0o660, True),
    ]:
        file = make(name, user, group, mode)
        works(create_by_nfs3, name.encode(), mode)
        assert works(create_by_nfs4, name.encode(), mode) == may, name
        assert file.read_text() == ("" if may else "scene"), name


def acls():
    table = [
        (0o600, "u:1005:rw"),
        (0o660, "u:1000:-"),
        (0o600, "u:1000:rw"),
        (0o640, "u:1005:rw"),
        (0o666, "u:1000:r"),
    ]
    for number, (mode, entry) in enumerate(table):
        file = make(f"{number}", 1001, 1000, mode)
        subprocess.run(["setfacl", "-m", entry, file], check=True)
        on_node = [
            not subprocess.call(["test", right, file], user=1000, group=1000, extra_groups=[])
            for right in ["-r", "-w"]
        ]
        for server in servers:
            client = Nfs(server + AS_ARTIST)
            file.write_text("scene")
            with contextlib.suppress(OSError):
                client.write(client.open(file.name, writes=True), 0, b"S")
            assert [works(client.load, file.name), file.read_text() != "scene"] == on_node, (server, entry)


def set_id():
    for number, server in enumerate(servers):
        client, tool = Nfs(server + AS_ARTIST), make(f"tool{number}", 0, 1000, 0o6775)
        assert not works(client.call, "link", tool.name, "mine")
        client.call("truncate", tool.name, c_uint64(2))
        assert (tool.read_text(), tool.stat().st_mode & 0o7777) == ("sc", 0o775)
        client.call("link", tool.name, f"link{number}")


def commits():
    def allmend(*arguments):
        return subprocess.run(
            [os.environ["ALLMEND"], *arguments], capture_output=True, text=True, check=False
        ).stdout

    subprocess.run("fallocate -l 4M cache; chmod 666 cache", shell=True, cwd=node, check=True)
    file = handle_in(ask(3, root() + opaque(b"cache")))
    while not (place := re.search(r"block 0: blocks? (\d+)", allmend("inspect", disk, "inode", "/cache"))):
        time.sleep(0.05)
    bad = {"offset": int(place[1]) * 4096, "bytes": 2 << 20, "reads": False, "writes": True}
    allmend("disk", "faults", "--dir", f"{farm}/disk", "bad_ranges=" + json.dumps([bad]))
    for offset in [0, 1 << 20]:
        works(ask, 7, file + words(0, offset, 1 << 20, 0) + opaque(os.urandom(1 << 20)))
    assert [works(ask, 21, file + words(0, 0, 0)) for _ in range(3)] == [False] * 3
    Nfs(servers[0] + AS_ARTIST).call("truncate", "cache", c_uint64(0))
    ask(21, file + words(0, 0, 0))


def runs():
    for number, server in enumerate(servers):
        Nfs(server + AS_ARTIST).save(f"tool{number}", b"#!/bin/sh\n")
        (node / f"tool{number}").chmod(0o755)
        while not works(subprocess.call, [node / f"tool{number}"]):
            time.sleep(0.05)


def deletes():
    client = Smb(servers[0])
    for name, exists, is_replaced in [("a", True, True), ("b", False, True), ("c", True, False)]:
        if exists:
            make(name, 0, 0, 0o666)
        file = client.share.create(name, DesiredAccess=0xC0010000, ShareAccess=7, CreateDisposition=3)
        if is_replaced:
            (node / name).rename(node / "old")
            make(name, 0, 0, 0o666)
        client.share.delete_on_close(file, True)
        works(client.close, file)
        assert (node / name).exists() == is_replaced, name


globals()[name]()
