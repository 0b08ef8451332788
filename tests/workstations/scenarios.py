"""What an artist's workstation does through a gateway, checked against another node's mount.

Usage: scenarios.py SCENARIO (NFS_URL | nfs | SMB_CONF) OTHER_MOUNT
"""

import fcntl
import itertools
import multiprocessing
import os
import random
import struct
import subprocess
import sys
import time
from pathlib import Path

from clients import BareNfs, Nfs, NfsLock, Smb, SmbLock

scenario, server, other_mount = sys.argv[1:]
is_nfs = server.startswith("nfs")
client = BareNfs() if server == "nfs" else Nfs(server) if is_nfs else Smb(server)
# One directory: as the client names it, and on the other node.
top = f"shot{os.getpid()}"
shot = Path(other_mount) / top
os.umask(0)
shot.mkdir()


def fails(call):
    try:
        call()
    except (OSError, RuntimeError):
        return True
    return False


def is_told(what):
    return (Path(other_mount) / what).exists()


def pause(name):
    print("at", name)
    while not is_told(name):
        time.sleep(0.01)


def sees_changes():
    (shot / "frame").touch()
    frame = client.open(f"{top}/frame")
    for version in range(20):
        pixels = bytes([version]) * (1 + version * 7919 % 50000)
        (shot / "frame").write_bytes(pixels)
        os.utime(shot / "frame", (0, 1_000_000_000 + version))
        assert client.stat(f"{top}/frame") == (len(pixels), 1_000_000_000 + version)
        assert client.read(frame) == pixels

        (shot / "part").write_bytes(pixels)
        if version % 2:
            client.stat(f"{top}/part")
        (shot / "part").rename(shot / "published")
        assert client.load(f"{top}/published") == pixels

        assert fails(lambda version=version: client.open(f"{top}/v{version}/asset"))
        (shot / "staging").mkdir()
        (shot / "staging/asset").write_bytes(pixels)
        assert client.sizes(f"{top}/staging") == {"asset": len(pixels)}
        (shot / "staging").rename(shot / f"v{version}")
        assert client.load(f"{top}/v{version}/asset") == pixels

        sizes = client.sizes(top)
        assert sizes.keys() == {"frame", "published", f"v{version}"}
        assert sizes["frame"] == sizes["published"] == len(pixels)
        (shot / f"v{version}/asset").unlink()
        (shot / f"v{version}").rmdir()
    if not is_nfs:
        status = subprocess.check_output(["smbstatus", "-s", server, "--locks", "--fast"], text=True)
        assert next(line for line in status.splitlines() if f"{top}/frame" in line).split()[5] == "NONE", (
            status
        )


def works_on_a_scene():
    """Saves as editors do, by way of a new file and a backup. Then it browses a long sequence, and clears up."""
    client.mkdir(f"{top}/wörk")
    for version in range(5):
        scene = random.Random(version).randbytes(300_000 - version)
        client.save(f"{top}/wörk/scene@", scene)
        if version:
            client.rename(f"{top}/wörk/scene", f"{top}/wörk/scene1")
        client.rename(f"{top}/wörk/scene@", f"{top}/wörk/scene")
        assert (shot / "wörk/scene").read_bytes() == client.load(f"{top}/wörk/scene") == scene
    file = client.empty(f"{top}/wörk/scene")
    client.write(file, 0, b"in place")
    client.close(file)
    client.rename(f"{top}/wörk", f"{top}/final")
    assert client.sizes(f"{top}/final") == {"scene": 8, "scene1": 300_000 - 3}
    frames = {f"beauty.{number:04}.exr": number for number in range(600)}
    for name, size in frames.items():
        (shot / name).write_bytes(b"x" * size)
    for name in ["scene", "scene1"]:
        client.unlink(f"{top}/final/{name}")
    client.rmdir(f"{top}/final")
    assert client.sizes(top) == frames
    assert sorted(os.listdir(shot)) == sorted(frames)


def lists_while_jobs_publish():
    """Names go between the server's reading them and its looking at them. The listing must not fail for that."""
    for number in range(10):
        (shot / f"frame{number}").touch()
    frames = set(os.listdir(shot))

    def publish():
        for number in range(300):
            (shot / "part").touch()
            (shot / "part").rename(shot / f"frame{number % 10}")
            if number % 10 == 0:
                (shot / "staging").mkdir()
            elif number % 20 == 9:
                (shot / "staging").rename(shot / f"v{number}")
            elif number % 20 == 19:
                (shot / "staging").rmdir()

    job = multiprocessing.get_context("fork").Process(target=publish)
    job.start()
    while job.is_alive():
        assert client.sizes(top).keys() >= frames
    assert job.exitcode == 0
    assert client.sizes(top).keys() == set(os.listdir(shot))
    assert fails(lambda: client.open(f"{top}/part")) and fails(lambda: client.sizes(f"{top}/staging"))


def lists_until_told():
    """A job renames frames all the while, and the gateway's node is replaced."""
    for number in range(100):
        (shot / f"frame{number}").touch()

    def rename():
        for number in itertools.count():
            (shot / f"frame{number}").rename(shot / f"frame{number + 100}")
            time.sleep(0.005)

    multiprocessing.get_context("fork").Process(target=rename, daemon=True).start()
    while not is_told("end"):
        assert b"frame" in client.list(top)
        print("listed")


def meets_locks():
    (shot / "database").write_bytes(b"rows")
    lock = NfsLock(client, f"{top}/database") if is_nfs else SmbLock(f"{top}/database")
    with open(shot / "database", "r+") as job:
        lock.take()
        assert fails(lambda: fcntl.lockf(job, fcntl.LOCK_EX | fcntl.LOCK_NB, 4))
        lock.release()
        fcntl.lockf(job, fcntl.LOCK_EX | fcntl.LOCK_NB, 4)
        assert fails(lock.take)


def saves_until_told():
    """Publishes one scene after another while its gateway's node is killed. Each that it was told is saved must be there."""
    global client
    saved = {}
    for number in itertools.takewhile(lambda _: not is_told("end"), itertools.count()):
        scene = random.Random(number).randbytes(2000)
        try:
            client.mkdir(f"{top}/{number}")
            saved[f"{number}"] = None
            if is_nfs:
                # A stable write needs no COMMIT.
                client.write(client.create(f"{top}/{number}/part"), 0, scene)
            else:
                client.save(f"{top}/{number}/part", scene)
            client.rename(f"{top}/{number}/part", f"{top}/{number}/scene")
            saved[f"{number}/scene"] = scene
            print("saved", number)
        except (FileExistsError, FileNotFoundError):
            print("a request that was sent again had been carried out")
        except RuntimeError as error:
            assert "connection" in str(error).lower(), error
            client = Smb(server)
    for path, scene in saved.items():
        assert (shot / path).is_dir() if scene is None else (shot / path).read_bytes() == scene, path


def keeps_a_write():
    """The node dies just after its write, which must be there: not every client could be told of a loss."""
    (shot / "scene").touch()
    file, neighbour = client.open(f"{top}/scene", writes=True), Smb(server)
    # At the first write Samba also sets an attribute, which waits for the disk.
    client.write(file, 0, b"old")
    client.write(file, 3, b" and new")
    pause("written")
    assert (shot / "scene").read_bytes() == b"old and new"
    client.close(file)
    for other in [neighbour, Smb(server)]:
        other.save(f"{top}/scene", b"again")
        assert (shot / "scene").read_bytes() == b"again"


def loses_a_lock():
    """A job gets its lock, and changes that file and another. If it is cut off it goes on, as Linux's client does."""
    files = [shot / "database", shot / "index"]
    for file in files:
        file.write_bytes(b"rows")
    desk = SmbLock(f"{top}/database")
    desk.take()
    pause("locked")
    with open(shot / "database", "r+") as job:
        fcntl.lockf(job, fcntl.LOCK_EX, 4)
        for file in files:
            file.write_bytes(b"news")
    try:
        index = desk.open(f"{top}/index")
    except (ConnectionError, struct.error):
        desk = SmbLock(f"{top}/database")
        fails(desk.take)
        index = desk.open(f"{top}/index")
    refusals = [fails(lambda file=file: desk.write(file, b"late")) for file in (desk.file, index)]
    assert [file.read_bytes() for file in files] == [b"news"] * 2, "it has overwritten the job's work"
    assert all(refusals)
    Smb(server).save(f"{top}/scene", b"another desk's")
    fails(desk.release)
    fails(lambda: desk.close(desk.file))
    # The kernel tells the node of a close in the background.
    while fails(lambda: desk.write(index, b"next")):
        time.sleep(0.01)
    desk.file = desk.open(f"{top}/database")
    while fails(desk.take):
        time.sleep(0.01)
    desk.write(desk.file, b"next")
    assert [file.read_bytes() for file in files] == [b"next"] * 2


def keeps_a_handle():
    """Reads and writes one file by its handle, while the gateway comes and goes and the other node moves the file."""
    (shot / "0").mkdir()
    (shot / "0/frame").touch()
    frame = client.open(f"{top}/0/frame", writes=True)
    for number in range(3):
        pause(f"round{number}")
        (shot / f"{number}").rename(shot / f"{number + 1}")
        (shot / f"{number + 1}/frame").write_bytes(b"pixels %d" % number)
        assert client.read(frame) == b"pixels %d" % number
        client.write(frame, 0, b"P")
        assert (
            client.load(f"{top}/{number + 1}/frame")
            == (shot / f"{number + 1}/frame").read_bytes()
            == b"Pixels %d" % number
        )


globals()[scenario]()
