"""What a gateway must not let its clients do, or tell them.

Usage: guards.py NAME FARM_DIR DISK_URL (NFS_URL | SMB_CONF)
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from ctypes import c_uint64
from pathlib import Path

from clients import BareNfs, Nfs, Smb, words

name, farm, disk, server = sys.argv[1:]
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


def empties():
    """Sends unchecked creates with the size 0, as for `open(O_CREAT | O_TRUNC)`. Over NFS 3 those would empty any file."""
    client = BareNfs(1000, [50])
    assert client.send(0, b"", version=3)[:4] != words(0), "NFS 3 is served"
    for name, user, group, mode, may in [
        ("private", 1001, 1001, 0o600, False),
        ("readable", 1001, 50, 0o644, False),
        ("own", 1000, 1000, 0o600, True),
        ("shared", 1001, 50, 0o660, True),
    ]:
        file = make(name, user, group, mode)
        assert works(client.create, name, mode) == may, name
        assert file.read_text() == ("" if may else "scene"), name


def versions():
    def status(minor):
        return int.from_bytes(BareNfs().send(1, words(0, minor, 0))[4:8], "big")

    assert [status(minor) for minor in range(3)] == [0, 0, 10021]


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
        client = Nfs(server + AS_ARTIST)
        with contextlib.suppress(OSError):
            client.write(client.open(file.name, writes=True), 0, b"S")
        assert [works(client.load, file.name), file.read_text() != "scene"] == on_node, entry
        client = BareNfs(1000)
        works(client.write, client.open(file.name), 1, b"C")
        assert [works(client.load, file.name), "C" in file.read_text()] == on_node, entry


def set_id():
    # libnfs names a client by its process and second, so a later one can end this one's state. A link needs none.
    stranger = Nfs(server + "&uid=1001&gid=1001")
    client, tool = Nfs(server + AS_ARTIST), make("tool", 0, 1000, 0o6775)
    assert not works(client.call, "link", "tool", "mine")
    client.call("truncate", "tool", c_uint64(2))
    assert (tool.read_text(), tool.stat().st_mode & 0o7777) == ("sc", 0o775)
    assert not works(stranger.call, "link", "tool", "anybodys")
    stranger.stat("tool")
    subprocess.run("install -dm775 -g1000 team; install -d -o1000 home", shell=True, cwd=node, check=True)
    client.call("link", "tool", "team/link")
    client.call("link", make("own", 1000, 1000, 0o600).name, "home/link")
    client.save("draft", b"scene")
    client.call("link", "draft", "home/published")
    client = BareNfs(1000)
    for change in [lambda: client.write(client.open("tool"), 0, b"S"), lambda: client.create("tool")]:
        tool.chmod(0o6775)
        change()
        assert tool.stat().st_mode & 0o7777 == 0o775


def new_links():
    """Links a file that another client has just made."""
    places = "install -dm777 -o1001 loot; install -dm775 -g1000 tmp new; install -d -o1001 home"
    subprocess.run(places, shell=True, cwd=node, check=True)
    Nfs(server + AS_ARTIST).save("tmp/mail", b"text")
    (node / "tmp/mail").chmod(0o600)
    stranger = Nfs(server + "&uid=1001&gid=1001")
    stranger.call("link", make("own", 1001, 1001, 0o600).name, "home/own")
    assert not any(works(stranger.call, "link", "tmp/mail", f"{place}/mail") for place in ["loot", "home"])
    (node / "tmp/mail").chmod(0o660)
    Nfs(server + AS_ARTIST).call("link", "tmp/mail", "new/mail")


def links_beside():
    subprocess.run("install -dm1777 spool; install -dm775 -g1000 team", shell=True, cwd=node, check=True)
    for place in ["", "spool/", "team/"]:
        Nfs(server + AS_ARTIST).save(place + "lock", b"text")
        (node / place / "lock").chmod(0o640)
        assert not works(Nfs(server + "&uid=1001&gid=1000").call, "link", place + "lock", place + "mine"), (
            place
        )


def links_own():
    Nfs(server + AS_ARTIST).save("lock", b"text")
    (node / "lock").chmod(0o600)
    assert works(Nfs(server + AS_ARTIST).call, "link", "lock", "mine"), "its owner was refused"


def saves_each_write():
    client = BareNfs(1000)
    assert client.write(client.create("scene"), 0, b"a week of work", is_stable=False)


def commits():
    def allmend(*arguments):
        return subprocess.run(
            [os.environ["ALLMEND"], *arguments], capture_output=True, text=True, check=False
        ).stdout

    subprocess.run("fallocate -l 4M cache; chmod 666 cache", shell=True, cwd=node, check=True)
    client = BareNfs(1000)
    file = client.open("cache")
    while not (place := re.search(r"block 0: blocks? (\d+)", allmend("inspect", disk, "inode", "/cache"))):
        time.sleep(0.05)
    bad = {"offset": int(place[1]) * 4096, "bytes": 2 << 20, "reads": False, "writes": True}
    allmend("disk", "faults", "--dir", f"{farm}/disk", "bad_ranges=" + json.dumps([bad]))
    for offset in [0, 1 << 20]:
        works(client.write, file, offset, os.urandom(1 << 20), False)
    assert [works(client.close, file) for _ in range(3)] == [False] * 3
    Nfs(server + AS_ARTIST).call("truncate", "cache", c_uint64(0))
    client.close(file)


def runs():
    for number, client in enumerate([BareNfs(1000), Nfs(server + AS_ARTIST)]):
        client.save(f"tool{number}", b"#!/bin/sh\n")
        (node / f"tool{number}").chmod(0o755)
        while not works(subprocess.call, [node / f"tool{number}"]):
            time.sleep(0.05)


def parents():
    client = BareNfs(1000)
    for place in ["wip/shot", "final"]:
        (node / place).mkdir(parents=True)
    client.open("wip/shot")
    (node / "wip/shot").rename(node / "final/shot")
    assert client.open("final/shot/..") == client.open("final"), "it has its old parent"


def links():
    """Looks a symbolic link up while it is pointed at targets of two lengths."""
    client = BareNfs(1000)
    (node / "latest").symlink_to("v")
    script = "for _ in $(seq 200); do ln -sfn vv latest; ln -sfn v latest; done"
    job = subprocess.Popen(script, shell=True, cwd=node)
    while job.poll() is None:
        client.open("latest")


def table():
    """Makes the call that each line of `cases` names in that case's tree, and prints whether it has worked."""
    client = Nfs(server + "&uid=7000&gid=7000") if server.startswith("nfs") else Smb(server)

    def write(path):
        file = client.open(path, writes=True)
        client.write(file, 9, b"more")
        client.close(file)

    calls = {
        "O_RDONLY": lambda x, top: client.sizes(x) if (node / x).is_dir() else client.load(x),
        "O_TRUNC": lambda x, top: client.close(client.empty(x)),
        "create": lambda x, top: client.close(client.create(f"{top}/a/new")),
        "write": lambda x, top: write(x),
        "mkdir": lambda x, top: client.mkdir(f"{top}/a/new"),
        "unlink": lambda x, top: client.unlink(x),
        "rmdir": lambda x, top: client.rmdir(x),
        "rename within": lambda x, top: client.rename(x, f"{top}/a/new"),
        "rename across": lambda x, top: client.rename(x, f"{top}/b/y"),
        "stat": lambda x, top: client.stat(x),
        "truncate": lambda x, top: client.call("truncate", x, c_uint64(1)),
        "symlink": lambda x, top: client.call("symlink", b"x", f"{top}/a/new"),
        "link": lambda x, top: client.call("link", f"{top}/b/y", f"{top}/a/new"),
        "chmod": lambda x, top: client.call("chmod", x, 0o7751),
        "chown to oneself": lambda x, top: client.call("chown", x, 7000, -1),
        "chown to another": lambda x, top: client.call("chown", x, 7001, -1),
        "chgrp to the team": lambda x, top: client.call("chown", x, -1, 7100),
        "set times": lambda x, top: client.call("utimes", x, (c_uint64 * 4)(9, 0, 9, 0)),
    }
    for line in (Path(farm) / "cases").read_text().splitlines():
        top, what = line.split(" ", 1)
        print("worked", works(calls[what], f"{top}/a/x", top))


def deletes():
    client = Smb(server)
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


def deletes_new():
    client = Smb(server)
    make("scene", 0, 0, 0o666)
    client.share.create("scene", DesiredAccess=0x80000000, ShareAccess=7, CreateDisposition=1)
    make("draft", 0, 0, 0o666).rename(node / "scene")
    works(client.unlink, "scene")
    assert not (node / "scene").exists(), "the new file has stayed"


def deletes_links():
    client = Smb(server)
    for name in ["v1", "scene"]:
        make(name, 0, 0, 0o666)
    (node / "latest").symlink_to("v1")
    client.rename("latest", "approved")
    client.unlink("approved")
    file = client.share.create("scene", DesiredAccess=0xC0010000, ShareAccess=7, CreateDisposition=1)
    (node / "scene").rename(node / "v2")
    (node / "scene").symlink_to("v1")
    client.share.delete_on_close(file, True)
    works(client.close, file)
    assert sorted(os.listdir(node)) == ["scene", "v1", "v2"]


def deletes_later():
    """The gateway's node is replaced while the files are open."""
    client, reader = Smb(server), Smb(server)
    os.umask(0)
    (node / "shot").mkdir()
    paths = ["scene", "shot/scene", "twice"]
    for path in [*paths, "plate"]:
        make(path, 0, 0, 0o666)
    how = {"DesiredAccess": 0x80010000, "ShareAccess": 7, "CreateDisposition": 1}
    files = [client.share.create(path.replace("/", "\\"), **how) for path in paths]
    reader.open("plate")
    print("opened")
    while not (node / "renewed").exists():
        time.sleep(0.01)
    client.load("plate")
    (node / "shot").rename(node / "old")
    (node / "shot").mkdir()
    for path in [*paths, "plate"]:
        works((node / path).rename, node / f"{path}~")
        make(path, 0, 0, 0o666)
    client.open("twice")
    for path, file in zip(paths, files, strict=True):
        client.share.delete_on_close(file, True)
        works(client.close, file)
        assert (node / path).exists(), path
    client.unlink("plate")
    assert not (node / "plate").exists()


globals()[name]()
