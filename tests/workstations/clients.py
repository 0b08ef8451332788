"""An NFS client and an SMB client with the same calls. Neither caches anything, so they show what the server says."""

import ctypes
import errno
import os
import socket
import struct
import time
from ctypes import POINTER, byref, c_char_p, c_uint64, c_void_p


class Url(ctypes.Structure):
    _fields_ = [("server", c_char_p), ("path", c_char_p)]


class Dirent(ctypes.Structure):
    _fields_ = [
        ("next", c_void_p),
        ("name", c_char_p),
        ("inode", c_uint64),
        ("kind_and_mode", c_uint64),
        ("size", c_uint64),
    ]


class Client:
    def save(self, path, data):
        file = self.create(path)
        self.write(file, 0, data)
        self.close(file)


class Nfs(Client):
    """libnfs, which waits for a server that is away."""

    def __init__(self, url):
        self.lib = ctypes.CDLL("libnfs.so")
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
        arguments = [b"/" + it.encode() if isinstance(it, str) else it for it in arguments]
        result = getattr(self.lib, "nfs_" + name)(self.context, *arguments)
        if result < 0:
            raise OSError(-result, self.lib.nfs_get_error(self.context))
        return result

    def open(self, path, writes=False, flags=0):
        file = c_void_p()
        self.call("open", path, flags | (os.O_RDWR if writes else os.O_RDONLY), byref(file))
        return file

    def create(self, path):
        file = c_void_p()
        self.call("create", path, os.O_RDWR, 0o644, byref(file))
        return file

    def read(self, file, offset=0):
        buffer = ctypes.create_string_buffer(1 << 19)
        count = self.call("pread", file, c_uint64(offset), c_uint64(len(buffer)), buffer)
        return buffer[:count]

    def write(self, file, offset, data):
        # Its NFS 4 has room for no more in one request.
        for start in range(0, len(data), 2048):
            piece = data[start : start + 2048]
            assert self.call("pwrite", file, c_uint64(offset + start), c_uint64(len(piece)), piece) == len(
                piece
            )

    def load(self, path):
        file = self.open(path)
        pieces = []
        while piece := self.read(file, sum(map(len, pieces))):
            pieces.append(piece)
        self.close(file)
        return b"".join(pieces)

    def empty(self, path):
        return self.open(path, writes=True, flags=os.O_TRUNC)

    def close(self, file):
        self.call("fsync", file)
        self.call("close", file)

    def stat(self, path):
        """The size, and the time of the last write in seconds."""
        fields = (c_uint64 * 17)()
        self.call("stat64", path, fields)
        return fields[7], fields[11]

    def sizes(self, path):
        directory, sizes = c_void_p(), {}
        self.call("opendir", path, byref(directory))
        while entry := self.lib.nfs_readdir(self.context, directory):
            assert entry.contents.name.decode() not in sizes
            sizes[entry.contents.name.decode()] = entry.contents.size
        self.lib.nfs_closedir(self.context, directory)
        return {name: size for name, size in sizes.items() if name not in (".", "..")}

    def mkdir(self, path):
        self.call("mkdir", path)

    def rmdir(self, path):
        self.call("rmdir", path)

    def unlink(self, path):
        self.call("unlink", path)

    def rename(self, old, new):
        self.call("rename", old, new)


def words(*numbers):
    return struct.pack(f">{len(numbers)}I", *numbers)


def opaque(data):
    return words(len(data)) + data + bytes(-len(data) % 4)


class BareNfs(Client):
    """Just enough of RFC 7530 for a hard mount. libnfs cannot outlive an NFS 4 server, and sends other requests around each.

    An open file is only its handle: reads and writes name no state, so there is none to lose with a server.
    """

    CLOSE, COMMIT, CREATE, GETFH, LOOKUP, LOOKUPP, OPEN, OPEN_CONFIRM, PUTFH = 4, 5, 6, 10, 15, 16, 18, 20, 22
    PUTROOTFH, READ, RENAME, SAVEFH, SETCLIENTID, SETCLIENTID_CONFIRM, WRITE = 24, 25, 29, 32, 35, 36, 38
    READDIR = 26
    STALE, DELAY = 70, 10008
    FORGOTTEN = (10011, 10022, 10023, 10025)

    def __init__(self, user=0, groups=()):
        self.who = opaque(words(0) + opaque(b"desk") + words(user, user, len(groups), *groups))

    def send(self, procedure, body, version=4):
        """Returns the reply from its status of acceptance on. While there is no server, it tries again."""
        request = os.urandom(4) + words(0, 2, 100003, version, procedure, 1) + self.who + words(0, 0) + body
        while True:
            try:
                with socket.create_connection(("127.0.0.1", 2049)) as line, line.makefile("rb") as replies:
                    line.sendall(words(1 << 31 | len(request)) + request)
                    size = struct.unpack(">I", replies.read(4))[0] - (1 << 31)
                    return struct.unpack(f"20x{size - 20}s", replies.read(size))[0]
            except (ConnectionError, struct.error):
                time.sleep(0.05)

    def request(self, steps):
        return self.send(1, words(0, 0, len(steps)) + b"".join(steps))

    def compound(self, *steps):
        """Returns the result of the last step. The others must have none."""
        while True:
            reply = self.request(steps)
            refusal, status = struct.unpack_from(">II", reply)
            assert not refusal
            if not status:
                return reply[16 + 8 * len(steps) :]
            if status != self.DELAY:
                raise OSError(errno.ESTALE if status == self.STALE else status, "refused")
            time.sleep(0.05)

    def at(self, handle):
        return words(self.PUTFH) + handle

    def open(self, path, writes=False):
        names = filter(None, f"farm/{path}".encode().split(b"/"))
        steps = [words(self.LOOKUPP) if it == b".." else words(self.LOOKUP) + opaque(it) for it in names]
        return self.compound(words(self.PUTROOTFH), *steps, words(self.GETFH))

    def split(self, path):
        directory, _, name = path.rpartition("/")
        return self.at(self.open(directory)), opaque(name.encode())

    def create(self, path, mode=0o644):
        """An unchecked create with the size 0, as for `open(O_CREAT | O_TRUNC)`."""
        directory, name = self.split(path)
        callback = words(0) + opaque(b"tcp") + opaque(b"127.0.0.1.0.0") + words(0)
        how = opaque(b"owner") + words(1, 0, 2, 16, 2) + opaque(words(0, 0, mode)) + words(0) + name
        while True:
            try:
                client = self.compound(words(self.SETCLIENTID, 0, 0) + opaque(os.urandom(16)) + callback)
                self.compound(words(self.SETCLIENTID_CONFIRM) + client)
                state = self.compound(directory, words(self.OPEN, 0, 2, 0) + client[:8] + how)[:16]
                file = self.open(path)
                state = self.compound(self.at(file), words(self.OPEN_CONFIRM) + state + words(1))
                self.compound(self.at(file), words(self.CLOSE, 2) + state)
            except OSError as error:
                if error.errno not in self.FORGOTTEN:
                    raise
            else:
                return file

    def read(self, file, offset=0):
        reply = self.compound(self.at(file), words(self.READ, 0, 0, 0, 0, 0, offset, 1 << 19))
        return reply[8 : 8 + int.from_bytes(reply[4:8], "big")]

    def write(self, file, offset, data, is_stable=True):
        """Returns whether the server calls it saved."""
        request = words(self.WRITE, 0, 0, 0, 0, 0, offset, 2 * is_stable) + opaque(data)
        count, stability = struct.unpack_from(">II", self.compound(self.at(file), request))
        assert count == len(data)
        return stability == 2

    def load(self, path):
        return self.read(self.open(path))

    def list(self, path):
        """The first reply of a listing, as it comes."""
        return self.compound(self.at(self.open(path)), words(self.READDIR, 0, 0, 0, 0, 1 << 16, 1 << 16, 0))

    def close(self, file):
        self.compound(self.at(file), words(self.COMMIT, 0, 0, 0))

    def mkdir(self, path):
        directory, name = self.split(path)
        self.compound(directory, words(self.CREATE, 2) + name + words(2, 0, 2) + opaque(words(0o755)))

    def rename(self, old, new):
        (source, old), (target, new) = self.split(old), self.split(new)
        self.compound(source, words(self.SAVEFH), target, words(self.RENAME) + old + new)


class Smb(Client):
    """Samba's own library. It asks for a batch oplock at each open, as Windows does."""

    def __init__(self, configuration):
        from samba import credentials
        from samba.samba3 import libsmb_samba_internal, param

        settings, guest = param.get_context(), credentials.Credentials()
        settings.load(configuration)
        guest.guess(settings)
        guest.set_username("artist")
        guest.set_password("any")
        guest.set_kerberos_state(credentials.DONT_USE_KERBEROS)
        self.share = share = libsmb_samba_internal.Conn("127.0.0.1", "farm", settings, guest)
        self.close, self.empty = share.close, self.create
        self.mkdir, self.rmdir, self.unlink = share.mkdir, share.rmdir, share.unlink

    def open(self, path, writes=False, disposition=1):
        rights = 0xC0000000 if writes else 0x80000000
        return self.share.create(
            path, CreateFlags=6, DesiredAccess=rights, ShareAccess=7, CreateDisposition=disposition
        )

    def create(self, path):
        return self.open(path, writes=True, disposition=5)

    def read(self, file, offset=0):
        return self.share.read(file, offset, 1 << 19)

    def load(self, path):
        return self.share.loadfile(path)

    def write(self, file, offset, data):
        self.share.write(file, data, offset)

    def stat(self, path):
        (entry,) = self.share.list(*path.rsplit("/", 1))
        return entry["size"], entry["mtime"]

    def sizes(self, path):
        return {entry["name"]: entry["size"] for entry in self.share.list(path)}

    def rename(self, old, new):
        self.share.rename(old, new, replace=True)


class NfsLock:
    """An exclusive lock on the first bytes of a file."""

    def __init__(self, client, path):
        self.client, self.file = client, client.open(path, writes=True)

    def take(self):
        self.client.call("lockf", self.file, 1, c_uint64(4))

    def release(self):
        self.client.call("lockf", self.file, 2, c_uint64(4))


class SmbLock:
    """The same over SMB. Samba's clients have no call for it, so this speaks just enough of [MS-SMB2] itself."""

    NEGOTIATE, SESSION_SETUP, TREE_CONNECT, CREATE, CLOSE, WRITE, LOCK = 0, 1, 3, 5, 6, 9, 10
    GO_ON, PENDING = 0xC0000016, 0x103

    def __init__(self, path):
        self.connect()
        self.file = self.open(path)

    def connect(self):
        self.line = socket.create_connection(("127.0.0.1", 445)).makefile("rwb")
        self.number = self.process = self.tree = self.session = 0
        self.call(self.NEGOTIATE, struct.pack("<HH32xH", 36, 1, 0x202))
        for login in [struct.pack("<II16x", 1, 0x201), struct.pack("<I48xI", 3, 0xA01)]:
            self.call(
                self.SESSION_SETUP, struct.pack("<H10xHH8x", 25, 88, 8 + len(login)) + b"NTLMSSP\0" + login
            )
        self.join("farm")

    def join(self, name):
        share = rf"\\127.0.0.1\{name}".encode("utf-16le")
        self.call(self.TREE_CONNECT, struct.pack("<H2xHH", 9, 72, len(share)) + share)

    def open(self, path):
        path = path.replace("/", "\\").encode("utf-16le")
        how = struct.pack("<H22xI4xII4xHH8x", 57, 0xC0000000, 7, 1, 120, len(path))
        return self.call(self.CREATE, how + path)[64:80]

    def write(self, file, data):
        self.call(self.WRITE, struct.pack("<HHI8x16s16x", 49, 112, len(data), file) + data)

    def close(self, file):
        self.call(self.CLOSE, struct.pack("<H6x16s", 24, file))

    def header(self, command, flags=0, length=0):
        """`length` is that of a request which another follows in the same message."""
        self.number += 1
        fields = command, 8, flags, length, self.number - 1, self.process, self.tree, self.session
        return struct.pack("<4sH6xHHIIQIIQ16x", b"\xfeSMB", 64, *fields)

    def send(self, message):
        self.line.write(struct.pack(">I", len(message)) + message)
        self.line.flush()

    def receive(self):
        return self.line.read(*struct.unpack(">I", self.line.read(4)))

    def call(self, command, body):
        self.send(self.header(command) + body)
        status = self.PENDING
        while status == self.PENDING:
            reply = self.receive()
            status, tree, self.session = struct.unpack_from("<8xI24xIQ", reply)
        if command == self.TREE_CONNECT:
            self.tree = tree
        if status not in (0, self.GO_ON):
            raise RuntimeError(hex(status))
        return reply[64:]

    def take(self, how=0x12):
        self.call(self.LOCK, struct.pack("<HH4x16sQQI4x", 48, 1, self.file, 0, 4, how))

    def release(self):
        self.take(how=0x4)
