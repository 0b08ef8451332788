"""Clients that send single requests of a test's choosing, where the libraries have no call for them."""

import os
import struct

from clients import BareNfs, SmbLock, opaque, words

DELETES_AT_CLOSE = 0x1000
# Stands for the handle that an earlier request of the same message has opened.
OPENED = b"\xff" * 16


class SmbRequests(SmbLock):
    FLUSH, READ_BYTES, QUERY_DIRECTORY, QUERY_INFO, SET_INFO = 7, 8, 14, 16, 17
    READ, CHANGE, DELETE = 0x80000000, 0xC0000000, 0x10000
    SHARED, EXCLUSIVE, UNLOCKED = 0x11, 0x12, 0x4
    OPEN, MAKE, EMPTY = 1, 2, 5

    def __init__(self):
        self.connect()

    def opening(self, path, rights, shared=7, options=0, extras=b"", how=OPEN):
        path = path.replace("/", "\\").encode("utf-16le")
        places = 120, len(path), 120 + len(padded(path)) if extras else 0, len(extras)
        return (
            struct.pack("<H22xI4xIIIHHII", 57, rights, shared, how, options, *places) + padded(path) + extras
        )

    def begin(self, path, rights=READ | DELETE, **details):
        """Opens a file. Returns its handle, and the time of writing in the reply."""
        reply = self.call(self.CREATE, self.opening(path, rights, **details))
        return reply[64:80], nanoseconds(reply, 24)

    def resume(self, path, file):
        """Asks for a handle of an earlier connection."""
        return self.begin(path, self.CHANGE, extras=extra(b"DHnC", file))[0]

    def lock(self, file, how, count=1 << 63):
        """Without a `count` it is what Linux sends for `flock`."""
        self.call(self.LOCK, locking(file, how, count))

    def end(self, file):
        """Closes a file, and returns the time of writing in the reply."""
        return nanoseconds(self.call(self.CLOSE, struct.pack("<HH4x16s", 24, 1, file)), 24)

    def query(self, file, kind):
        return self.call(self.QUERY_INFO, struct.pack("<HBBI16x16sx", 41, 1, kind, 4096, file))[8:]

    def entry(self, directory, name):
        """What a listing says of one name."""
        file = self.begin(directory, self.READ)[0]
        found = self.list(file, name)
        self.close(file)
        return found

    def list(self, file, pattern="*"):
        """The next reply of a listing."""
        pattern = pattern.encode("utf-16le")
        request = struct.pack("<HBB4x16sHHI", 33, 1, 0, file, 96, len(pattern), 4096) + pattern
        return self.call(self.QUERY_DIRECTORY, request)[8:]

    def set(self, file, kind, value):
        self.call(self.SET_INFO, setting(file, kind, value))

    def delete(self, file):
        self.set(file, 13, b"\1")
        self.close(file)

    def move(self, file, path, replaces=False):
        self.set(file, 10, destination(path, replaces))

    def read(self, file):
        return self.call(self.READ_BYTES, struct.pack("<H2xI8x16s17x", 49, 4096, file))[16:]

    def replace(self, old, new):
        """Opens, renames and closes in one message, as Linux does."""
        return self.chain(self.opening(old, self.DELETE), setting(OPENED, 10, destination(new, True)))

    def unlink(self, path):
        """As Linux does."""
        return self.chain(self.opening(path, self.DELETE, options=DELETES_AT_CLOSE))

    def chain(self, opening, *settings):
        """Sends these and a close in one message. Returns the first status that is an error."""
        message, related = self.header(self.CREATE, 0, 64 + len(opening)) + opening, 4
        for body in map(padded, settings):
            message += self.header(self.SET_INFO, related, 64 + len(body)) + body
        self.send(message + self.header(self.CLOSE, related) + struct.pack("<H6x16s", 24, OPENED))
        statuses, reply = [], b""
        while len(statuses) < 2 + len(settings):
            reply = reply or self.receive()
            status, length = struct.unpack_from("<8xI8xI", reply)
            statuses += [status] * (status != self.PENDING)
            reply = reply[length or len(reply) :]
        return next(filter(None, statuses), 0)


class CachingSmb(SmbRequests):
    """Opens files as Linux does by default, and treats a break of an oplock as that does."""

    BREAK, NONE, CACHING_LEVELS = 18, 0, 0xF

    def __init__(self):
        self.breaks = []
        super().__init__()

    def open(self, path, rights=SmbRequests.CHANGE):
        extras = extra(b"DHnQ", bytes(16), is_last=False) + extra(b"QFid", b"")
        return self.begin(path, rights, extras=extras)[0]

    def is_break(self, message):
        if is_unasked := message[24:32] == b"\xff" * 8:
            self.breaks.append(struct.unpack_from("<B5x16s", message, 66))
        return is_unasked

    def receive(self):
        while self.is_break(message := super().receive()):
            pass
        return message

    def next_break(self):
        """Returns the handle of a break that the client would answer."""
        while not self.breaks:
            message = super().receive()
            assert self.is_break(message) or struct.unpack_from("<8xI", message) == (self.PENDING,), message
        level, file = self.breaks.pop(0)
        assert level != self.NONE and not level & self.CACHING_LEVELS, level
        return file

    def answer(self, file):
        """Does not wait for the reply."""
        self.send(self.header(self.BREAK) + struct.pack("<H6x16s", 24, file))

    def outcomes(self, count):
        """The statuses of the next replies, by their commands."""
        found = {}
        while len(found) < count:
            status, command = struct.unpack_from("<8xIH", self.receive())
            found |= {} if status == self.PENDING else {command: status}
        return found


def extra(tag, data, is_last=True):
    places = 0 if is_last else 24 + len(data), 16, 4, 24 if data else 0, len(data)
    return struct.pack("<IHH2xHI4s4x", *places, tag) + data


def locking(file, how, count=1 << 63):
    return struct.pack("<HH4x16sQQI4x", 48, 1, file, 0, count, how)


def padded(data):
    return data + bytes(8 - len(data) % 8)


def setting(file, kind, value):
    return struct.pack("<HBBIH6x16s", 33, 1, kind, len(value), 96, file) + value


def destination(path, replaces):
    path = path.replace("/", "\\").encode("utf-16le")
    return struct.pack("<B15xI", replaces, len(path)) + path + bytes(4)


def nanoseconds(reply, offset):
    """A time of SMB's, as `stat` gives it."""
    return (struct.unpack_from("<Q", reply, offset)[0] - 11_644_473_600 * 10**7) * 100


class NfsRequests(BareNfs):
    """NFS 4.1, with one session and one owner of opens."""

    EXCHANGE_ID, CREATE_SESSION, SEQUENCE, RECLAIM_COMPLETE, GETATTR = 42, 43, 53, 58, 9
    FOR_READING, FOR_WRITING = 1, 2
    SIZE_0 = words(1, 16) + opaque(bytes(8))
    AS_IT_IS, EMPTIED, NEW_AND_EMPTIED = words(0), words(1, 0) + SIZE_0, words(1, 3, 7, 7) + SIZE_0

    def __init__(self, user=0):
        super().__init__(user)
        owner = words(self.EXCHANGE_ID) + os.urandom(8) + opaque(os.urandom(16)) + words(0, 0, 0)
        client = self.alone(owner)[:12]
        channel = words(0, 1 << 20, 1 << 20, 4096, 16, 1, 0)
        self.session = self.alone(
            words(self.CREATE_SESSION) + client + words(0) + channel * 2 + words(0, 1, 0)
        )[:16]
        self.client, self.count = client[:8], 0
        self.compound(words(self.RECLAIM_COMPLETE, 0))

    def alone(self, step):
        reply = self.send(1, words(0, 1, 1) + step)
        assert reply[:8] == bytes(8), reply
        return reply[24:]

    def request(self, steps):
        self.count += 1
        sequence = words(self.SEQUENCE) + self.session + words(self.count, 0, 0, 0)
        reply = self.send(1, words(0, 1, 1 + len(steps)) + sequence + b"".join(steps))
        return reply[:16] + reply[60:]

    def begin(self, directory, name, rights, how=AS_IT_IS, denied=0):
        """Opens a name in the directory with that handle, and returns the state."""
        owner = self.client + opaque(b"owner")
        step = words(self.OPEN, 0, rights, denied) + owner + how + words(0) + opaque(name.encode())
        return self.compound(self.at(directory), step)[:16]
