"""Just enough of iSCSI to check the stand-in disk without any of Allmend's own code. One command is under way at a time."""
import errno, socket, struct

SECTOR, CONFLICT = 512, 0x18


class Initiator:
    def __init__(self, port, name):
        self.socket, self.tag, self.number, self.expected = socket.create_connection(("10.9.0.1", port), 20), 0, 1, 0
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        keys = dict(InitiatorName=f"iqn.2026-01.org.example:{name}", TargetName="iqn.2026-01.org.allmend:disk", SessionType="Normal", HeaderDigest="None", DataDigest="None",
                    ImmediateData="Yes", FirstBurstLength=65536, MaxRecvDataSegmentLength=65536)
        self.send(0x43, 0x87, b"\x80\0\0\0\0\1\0\0", 0, b"", "".join(f"{key}={value}\0" for key, value in keys.items()).encode())
        if self.receive()[0][36]: raise OSError(errno.EACCES, "the login is refused")

    def send(self, opcode, flags, address, count, rest, data):
        self.tag += 1
        header = struct.pack(">BBHI8sIIII16s", opcode, flags, 0, len(data), address, self.tag, count, self.number, self.expected, rest)
        self.socket.sendall(header + data + bytes(-len(data) % 4))

    def take(self, count):
        data = b""
        while len(data) < count:
            if not (more := self.socket.recv(count - len(data))): raise OSError(errno.ECONNRESET, "the disk has hung up")
            data += more
        return data

    def receive(self):
        count = int.from_bytes((header := self.take(48))[5:8], "big")
        if header[0] != 0x25 or header[1] & 1: self.expected = int.from_bytes(header[24:28], "big") + 1
        return header, self.take(count + -count % 4)[:count]

    def begin(self, command, data=b"", wanted=0):
        self.send(1, 0x81 | 0x20 * bool(data) | 0x40 * bool(wanted), b"", len(data) or wanted, command, data)
        self.number += 1

    def ask(self, command, data=b"", wanted=0):
        """The status, and the data or the sense. A unit attention is no answer."""
        self.begin(command, data, wanted)
        got = b""
        while True:
            header, more = self.receive()
            got += more
            if header[0] == 0x21 or header[0] == 0x25 and header[1] & 1: break
        return self.ask(command, data, wanted) if header[3] == 2 and got[4] & 15 == 6 else (header[3], got)

    def read(self, sector, count):
        status, data = self.ask(struct.pack(">BBQI", 0x88, 0, sector, count), wanted=count * SECTOR)
        if status: raise OSError(errno.EIO, f"a read has status {status}")
        return data

    def writing(self, sector, data, fua=True): return struct.pack(">BBQI", 0x8a, 8 * fua, sector, len(data) // SECTOR), data
    def write(self, *arguments): return self.ask(*self.writing(*arguments))[0]
    def flush(self): return self.ask(b"\x35")[0]
    def swap(self, sector, old, new): return self.ask(struct.pack(">BBQI", 0x89, 8, sector, 1), old + new)[0]
    def reserve_out(self, action, key, other): return self.ask(struct.pack(">BBB2xI", 0x5f, action, 7 * (action != 6), 24), struct.pack(">QQ4xB3x", key, other, action == 6))[0]
    def register(self, key): return self.reserve_out(6, 0, key)
    def reserve(self, key): return self.reserve_out(1, key, 0)
    def preempt(self, key, victim): return self.reserve_out(5, key, victim)
