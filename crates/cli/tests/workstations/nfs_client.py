"""An NFS client that checks what it reads against what it writes through another node's mount.

Usage: nfs_client.py SCENARIO URL OTHER_MOUNT
"""

import ctypes
import itertools
import os
import sys
from ctypes import POINTER, byref, c_char_p, c_uint64, c_void_p
from pathlib import Path


class Url(ctypes.Structure):
    _fields_ = [("server", c_char_p), ("path", c_char_p)]


class Dirent(ctypes.Structure):
    _fields_ = [("next", c_void_p), ("name", c_char_p)]


class Client:
    """libnfs 4, which caches nothing and waits for a server that is away."""

    def __init__(self, url):
        self.lib = ctypes.CDLL("libnfs.so.13")
        self.lib.nfs_init_context.restype = c_void_p
        self.lib.nfs_get_error.restype = c_char_p
        self.lib.nfs_parse_url_dir.restype = POINTER(Url)
        self.lib.nfs_readdir.restype = POINTER(Dirent)
        self.context = c_void_p(self.lib.nfs_init_context())
        self.lib.nfs_set_dircache(self.context, 0)
        self.lib.nfs_set_autoreconnect(self.context, -1)
        parts = self.lib.nfs_parse_url_dir(self.context, url.encode()).contents
        self.call("mount", parts.server, parts.path)

    def call(self, name, *arguments):
        result = getattr(self.lib, "nfs_" + name)(self.context, *arguments)
        if result < 0:
            raise OSError(-result, self.lib.nfs_get_error(self.context))
        return result

    def open(self, path):
        file = c_void_p()
        self.call("open", path.encode(), os.O_RDONLY, byref(file))
        return file

    def read(self, file, offset=0, length=1 << 20):
        buffer = ctypes.create_string_buffer(length)
        count = self.call("pread", file, c_uint64(offset), c_uint64(length), buffer)
        return buffer.raw[:count]

    def size(self, path):
        fields = (c_uint64 * 17)()
        self.call("stat64", path.encode(), fields)
        return fields[7]

    def names(self, path):
        directory, names = c_void_p(), set()
        self.call("opendir", path.encode(), byref(directory))
        while entry := self.lib.nfs_readdir(self.context, directory):
            names.add(entry.contents.name.decode())
        return names - {".", ".."}


def fresh(client, other):
    name = f"shot{os.getpid()}"
    shot = other / name
    shot.mkdir()
    shot.chmod(0o777)
    (shot / "frame").touch()
    frame = client.open(f"/{name}/frame")
    for version in range(30):
        pixels = bytes([version]) * (1 + version * 7919 % 50000)
        (shot / "frame").write_bytes(pixels)
        assert client.size(f"/{name}/frame") == len(pixels)
        assert client.read(frame) == pixels

        (shot / "part").write_bytes(pixels)
        (shot / "part").rename(shot / "published")
        assert client.read(client.open(f"/{name}/published")) == pixels

        (shot / str(version)).touch()
        (shot / str(version - 1)).unlink(missing_ok=True)
        assert client.names(f"/{name}") == {"frame", "published", str(version)}

    notes = c_void_p()
    client.call("create", f"/{name}/notes".encode(), os.O_RDWR, 0o644, byref(notes))
    client.call("pwrite", notes, c_uint64(0), c_uint64(6), b"darker")
    assert (shot / "notes").read_bytes() == b"darker"


def read_on(client, other):
    """Keeps one file by its handle, while the other node rewrites it and moves its directory."""
    shot = other / "shot"
    shot.mkdir()
    (shot / "frame").touch()
    frame = client.open("/shot/frame")
    versions = itertools.count()

    def check():
        pixels = b"%09d" % next(versions) * 5000
        (shot / "frame").write_bytes(pixels)
        assert client.read(frame) == pixels

    for number in range(2):
        check()
        print("reading in round", number)
        while not (other / f"restarted{number}").exists():
            check()
        shot = shot.rename(other / f"moved{number}")
        check()
        assert client.names("/" + shot.name) == {"frame"}


scenario, url, other_mount = sys.argv[1:]
{"fresh": fresh, "read_on": read_on}[scenario](Client(url), Path(other_mount))
