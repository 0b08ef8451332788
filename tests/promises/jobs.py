"""The clients: one process for each job and mount, which records every call that it makes. `check.py` starts them.

A line of a record is [op, object, start, end, errno, argument, answer]. A change is also written down before it begins, with no end,
so that a killed client leaves its last intention. A line `confirm` is the close or sync that covers the job's earlier changes.
Jobs move on to fresh files every PERIOD seconds (a *generation*), and hold their descriptors and mappings for that long.
"""
import ctypes, errno, fcntl, itertools, json, mmap, os, random, signal, stat, struct, sys, threading, time
from os import O_APPEND, O_CREAT, O_DIRECT, O_EXCL, O_RDONLY, O_RDWR, O_SYNC, O_TRUNC, O_WRONLY

PERIOD, STATIC, PARENTS, CELLS = 10, 60, 4, 17  # a cell has 512 bytes; the last has a page to itself
STREAM, BARRED = 24, 3  # the MiB of a stream; the exit status of a client that its mount has barred
NO_ROOM = [errno.ENOSPC, errno.EDQUOT]
rejoins = False
SERIES, PROTECTED = 48, dict(immutable=0x10, appendable=0x20, shut=0x10)  # the files in a series; two files and a directory, with their flags
VISITOR = 7042  # the user whose rights come and go
BACKDATED = 5  # the cell whose writer puts the times back
HOT, GROUPS = 6, 22  # groups of four names. The first few share hot directories; the rest have quiet ones, whose names the kernel caches
ANSWERS = {errno.ENOENT, errno.EEXIST, errno.EISDIR, errno.ENOTDIR, errno.EINVAL, errno.EPERM}  # in `names`, where a model judges them
now, pick, chance = time.monotonic, random.choice, lambda p: random.random() < p
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_ssize_t, [ctypes.c_long] * 6


class Failed(Exception):
    """A call failed, so the job opens its files again."""


def emit(*line): os.write(record, json.dumps(line, separators=(",", ":")).encode() + b"\n")
def words(tag, size): return struct.pack("Q", tag) * (size // 8)
def runs(data): return [[k, 8 * len(list(g))] for k, g in itertools.groupby(memoryview(data + b"\xff" * (-len(data) % 8)).cast("Q"))]
def cells_of(data): return list(memoryview(data[:len(data) // 8 * 8]).cast("Q")[::64][:CELLS])
def frame_bytes(tag): return bytes(tag % 3 * 5000) + random.Random(tag).randbytes(1 + tag // 3 % (150000 if tag % 7 == 0 else 9000))
def group_names(g, k): return [f"{d}/{g}.{k}{x}" for d, x in zip((["hot0", "hot0", "hot1"] if k < HOT else [f"side{k}"] * 3) + [f"side{k}"], "abcd")]


def unique():
    """A tag near the clock's reading. Two clients that wake together can read the same nanosecond, so its low bits are the process's."""
    unique.last = max(getattr(unique, "last", 0) + 1, time.monotonic_ns() >> 12)
    return unique.last << 12 | os.getpid() % 4096


def raw(result):  # Python's own wrappers would hide EINTR
    if result < 0: raise OSError(ctypes.get_errno(), "")
    return result


def call(op, obj, fn, arg=None, change=False, may=()):
    start = now()
    if change: emit(op, obj, start, None, 0, arg, None)
    try: answer, err = fn(), 0
    except OSError as e: answer, err = None, e.errno
    emit(op, obj, start, now(), err, arg, answer)
    if err and err not in may:
        if op != "barred": end_if_barred()
        raise Failed
    return answer


def end_if_barred():
    """Only the node answers a `statfs`. A job that it refuses ends, as a real one would."""
    end_if_barred.asked = now()
    try: rejoins and call("barred", "", lambda: os.fstatvfs(root) and False)
    except Failed: os._exit(BARRED)


def look(op, obj, fn, arg=None):
    """A read whose descriptor stays in use after an error, since a dead node's kernel may still answer."""
    try: return call(op, obj, fn, arg)
    except Failed: time.sleep(0.05)


def confirm(obj, how, fn): call("confirm", obj, fn, how)
def sync_directory(path): confirm("*", "fsync of a directory", lambda: opened(path, O_RDONLY, os.fsync))
def put(path, data, flags=O_CREAT | O_EXCL, at=0): opened(path, O_WRONLY | flags, lambda fd: os.pwrite(fd, data, at))
def get(path): return opened(path, O_RDONLY, lambda fd: os.read(fd, 4 << 20))


def opened(path, flags, fn):
    fd = os.open(path, flags, 0o666)
    try: return fn(fd)
    finally: os.close(fd)


def hold(path, flags=O_RDONLY):
    fd = call("open", path, lambda: os.open(path, flags, 0o666))
    held.append(lambda: call("confirm" if flags & 3 else "close", path, lambda: os.close(fd), "close"))
    return fd


def mapping(fd, size, protection=1):
    at = call("map", "", lambda: raw(libc.mmap(0, size, protection, 1, fd, 0)))
    held.append(lambda: libc.munmap(ctypes.c_long(at), ctypes.c_long(size)))
    return at, memoryview((ctypes.c_char * size).from_address(at)).cast("B")


def going(ms):
    """Naps for about that long, and says whether this generation goes on."""
    if ms: time.sleep(min(3, random.expovariate(1000 / ms / pace)))
    if rejoins and now() > getattr(end_if_barred, "asked", 0) + 0.3: end_if_barred()
    return now() < until


def ways(path, *wanted):
    """Each way to read, as a function of offset and size. The kernel copies from a mapping for us, so a SIGBUS becomes EFAULT."""
    fd, direct = hold(path), "direct" in wanted and hold(path, O_RDONLY | O_DIRECT)
    view = "mmap" in wanted and mapping(fd, 4 << 20)[1]
    def pread(fd, at, n): return bytes(buffer[:raw(libc.pread(fd, ctypes.c_long(buffer_at), ctypes.c_long(n), ctypes.c_long(at)))])
    def via(fill): return os.pread(scratch, (os.lseek(scratch, 0, 0), fill())[1], 0)
    def splice(at, n): return (n := os.splice(fd, pipe[1], n, offset_src=at)) and os.read(pipe[0], n) or b""
    every = dict(read=lambda at, n: pread(fd, at, n), direct=lambda at, n: pread(direct, at, n), splice=splice,
                 fresh=lambda at, n: opened(path, O_RDONLY, lambda f: pread(f, at, n)),
                 sendfile=lambda at, n: via(lambda: os.sendfile(scratch, fd, at, n)),
                 aio=lambda at, n: bytes(buffer[:aio(0, fd, buffer_at, n, at)]), io_uring=lambda at, n: bytes(buffer[:uring(22, fd, buffer_at, n, at)]),
                 mmap=lambda at, n: via(lambda: os.write(scratch, view[at:at + n])),
                 seek=lambda at, n: os.lseek(fd, 0, os.SEEK_END), fstat=lambda at, n: os.fstat(fd).st_size, stat=lambda at, n: os.stat(path).st_size)
    return [(w, every[w]) for w in wanted]


def aio(opcode, fd, address, size, at, flags=0):
    """One transfer by `io_submit`, waited for."""
    if not hasattr(aio, "context"): raw(libc.syscall(206, 4, ctypes.byref(context := ctypes.c_long()))); aio.context = context
    request, event = ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", 0, 0, flags, opcode, 0, fd, address, size, at)), ctypes.create_string_buffer(32)
    raw(libc.syscall(209, aio.context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))))
    raw(libc.syscall(208, aio.context, ctypes.c_long(1), ctypes.c_long(1), event, None))
    return completed(struct.unpack_from("q", event, 16)[0])


def uring(opcode, fd, address, size, at, flags=0):
    """One transfer by an io_uring of a single entry, waited for."""
    if not hasattr(uring, "fd"):
        uring.fd = raw(libc.syscall(425, 1, layout := ctypes.create_string_buffer(120)))
        uring.rings, uring.entry, uring.layout = mmap.mmap(uring.fd, 4096), mmap.mmap(uring.fd, 64, offset=0x10000000), memoryview(layout.raw).cast("I")
    ring, (tail, head, results) = memoryview(uring.rings).cast("I"), (uring.layout[i] // 4 for i in (11, 20, 25))
    uring.entry[:] = struct.pack("BBHiQQII32x", opcode, 0, 0, fd, at, address, size, flags)
    ring[tail] += 1
    raw(libc.syscall(426, uring.fd, 1, 1, 1, None, None))
    result = ctypes.c_int(ring[results + ring[head] % 2 * 4 + 2]).value
    ring[head] += 1
    return completed(result)


def completed(result):
    if result < 0: raise OSError(-result, "")
    return result


def digest(answer): return answer if isinstance(answer, int) else runs(answer)


def saver(g, k):
    path, size = f"data/save{k}.{g}", 0
    going(200)
    while going(pick([0, 3, 3, 40])):
        if size and chance(0.3):
            size = random.randrange(0, size, 8)
            call("truncate", path, lambda: os.truncate(path, size), [unique(), size], True)
            if chance(0.3): confirm(path, "fsync", lambda: opened(path, O_RDONLY, os.fsync))
        else:
            tag, size = unique(), pick([4096, 8192, random.randrange(8, 24000, 8), random.randrange(8, 24000, 8)])
            call("save", path, lambda: put(path, words(tag, size), O_TRUNC), [tag, size], True)


def watcher(g, k, *wanted):
    path = f"data/save{k}.{g}"
    every = ways(path, *wanted)
    while going(pick([0, 0, 0, 8])):
        way, fn = pick(every)
        look(way, path, lambda: digest(fn(0, 65536)))


def appender(g, name, how):
    path = f"data/{name}.{g}"
    fd = hold(path, O_WRONLY | (O_APPEND if how == "O_APPEND" else 0))
    going(200)
    while going(15):
        tag = unique()
        call("append", path, lambda: os.pwritev(fd, [words(tag, 64)], 0, os.RWF_APPEND) if how != "O_APPEND" else os.write(fd, words(tag, 64)), [tag, 64, how], True)
        if how == "O_APPEND" and name == "log" and chance(0.2): call("offset", path, lambda: os.lseek(fd, 0, os.SEEK_CUR), tag)
        if chance(0.2): confirm(path, "fsync", lambda: os.fsync(fd))


def submitter(g, how):
    """Appends in the ways that a node cannot tell from a request alone."""
    fd, size = hold(path := f"data/flaglog.{g}", O_WRONLY | O_APPEND * (how == "writev")), 2400 if how == "writev" else 64
    going(200)
    while going(30):
        buffer[:size] = words(tag := unique(), size)
        call("append", path, dict(aio=lambda: aio(1, fd, buffer_at, size, 0, os.RWF_APPEND), io_uring=lambda: uring(23, fd, buffer_at, size, 0, os.RWF_APPEND),
                                  writev=lambda: os.writev(fd, [buffer[:8]] * (size // 8)))[how], [tag, size, how], True)
        if chance(0.2): confirm(path, "fsync", lambda: os.fsync(fd))


def follower(g, *wanted):
    path, at = f"data/log.{g}", 0
    *every, (_, read) = ways(path, *wanted, "read")
    def tail(way, fn):
        """A mapping ends in zeros or in a fault. A fault is also its only way to fail, so a `read` of that place tells which it was."""
        try: seen = digest(fn(at, 32768))
        except OSError as e:
            if way != "mmap" or e.errno != errno.EFAULT: raise
            seen = []
        if way != "mmap": return seen
        data = list(itertools.takewhile(lambda r: r[0], seen))
        if data == seen and (size := sum(n for _, n in data)) < 32768:
            read(at + size, 8)
            return data + [[0, 0]]
        return data
    while going(6):
        way, fn = pick(every)
        seen = look(way, path, lambda: tail(way, fn), at)
        if isinstance(seen, list): at += sum(n for _, n in seen) // 64 * 64


def cell_writer(g, name, cell, how):
    path, offset = f"data/{name}.{g}", cell * 512
    fd = hold(path, {"pwrite": O_WRONLY, "O_SYNC": O_WRONLY | O_SYNC}.get(how, O_RDWR))
    how, submit = ("direct read", dict(aio=(aio, 0), io_uring=(uring, 22))[how]) if how in ("aio", "io_uring") else (how, None)
    if how in ("store", "direct read"): at, view = mapping(fd, 12288, 3)
    if how == "direct read": source = hold(f"data/source.{os.getpid()}", O_RDWR | O_CREAT | O_DIRECT)
    going(200)
    while going(pick([10, 10, 10, 100])):
        tag, size = unique(), 4096 if how == "direct read" else 512
        buffer[:size] = words(tag, size)
        if how == "store": fn = lambda: os.pwrite(scratch, buffer[:size], 0) and os.preadv(scratch, [view[offset:offset + size]], 0)
        elif how == "direct read":
            call("prepare", path, lambda: (os.pwrite(source, buffer[:size], 0), os.fsync(source))[0])
            fn = lambda: submit[0](submit[1], source, at + offset, size, 0) if submit else os.preadv(source, [view[offset:offset + size]], 0)
        else: fn = lambda: os.pwrite(fd, buffer[:size], offset)
        call(how, path, fn, [tag, cell], True)
        if chance(0.3) and how in ("store", "direct read"): confirm(path, "msync", lambda: raw(libc.msync(ctypes.c_long(at), ctypes.c_long(12288), 4)))
        elif chance(0.2): confirm(path, "fsync", lambda: os.fsync(fd))


def cell_reader(g, name, *wanted):
    path = f"data/{name}.{g}"
    every = ways(path, *wanted)
    while going(8):
        way, fn = pick(every)
        look(way, path, lambda: cells_of(fn(0, 12288)))


def kind_of(path): return "d" if stat.S_ISDIR(m := os.lstat(path).st_mode) else "s" if stat.S_ISLNK(m) else "f"
def rename2(a, b, flags): raw(libc.renameat2(-100, a.encode(), -100, b.encode(), flags))


def name_call(g, k, ops, among=4):
    (i, j), op, tag = random.sample(range(among), 2), pick(ops.split()), unique()
    a, b = (group_names(g, k)[x] for x in (i, j))
    fn = dict(create=lambda: opened(a, O_WRONLY | O_CREAT | O_EXCL, lambda fd: None), symlink=lambda: os.symlink(str(tag), a), mkdir=lambda: os.mkdir(a),
              rmdir=lambda: os.rmdir(a), unlink=lambda: os.unlink(a), rename=lambda: os.rename(a, b), noreplace=lambda: rename2(a, b, 1), exchange=lambda: rename2(a, b, 2),
              link=lambda: os.link(a, b, follow_symlinks=False), lstat=lambda: kind_of(a), readlink=lambda: os.readlink(a))[op]
    call(op, f"{g}.{k}", fn, [tag, i, j], op not in ("lstat", "readlink"), ANSWERS)


def names(g):
    while going(3):
        name_call(g, random.randrange(HOT), "create symlink noreplace exchange link" + " mkdir rmdir unlink rename lstat readlink" * 2)
        if chance(0.02): call("list", str(g), lambda: [n for n in os.listdir("hot0") if n[0] == "s" or n.startswith(f"{g}.")])
        if chance(0.03): sync_directory("hot0")


def burster(g):
    """Five times a second all nodes look at the subdirectories of one quiet directory, and then fall upon them at the same instant."""
    while going(0):
        tick = int(now() * 5) + 1
        for at, ops in (tick / 5, "lstat"), (tick / 5 + 0.05, "mkdir mkdir mkdir rmdir rmdir rename rename exchange noreplace lstat"):
            time.sleep(max(0, at - now()))
            for _ in range(5): name_call(g, HOT + tick % (GROUPS - HOT), ops, 2)


def claimer(g):
    """All nodes race for names that have never existed, in hot directories."""
    while going(2): name_call(int(now() * 10), 0, "create create create rename rename noreplace unlink lstat", 3)


def contender(g):
    """Publishes without a rest, and between its publishes makes the calls that a node must not take for one."""
    def expect(promises, what, wanted, fn):
        def outcome():
            try: return (fn(), 0)[1]
            except OSError as error:
                if error.errno not in ANSWERS: raise
                return error.errno
        call("expect", "expected", outcome, [promises, what, wanted])
    path = f"pub/latest.{g}"
    while going(3):
        part = f"pub/part.{(tag := unique())}"
        call("prepare", path, lambda: put(part, words(tag, 6000)))
        if chance(0.3): expect(*pick([("N1", "O_EXCL of a name that is being replaced", errno.EEXIST, lambda: put(path, b"")), ("N1", "a second O_EXCL", errno.EEXIST, lambda: put(part, b"")),
                                      ("N1", "O_EXCL through links", errno.EEXIST, lambda: put(f"pub/here/here/latest.{g}", b"")), ("N1", "O_EXCL in a subdirectory", errno.EEXIST, lambda: put("pub/inner/file", b"")),
                                      ("N1", "RENAME_NOREPLACE onto a name", errno.EEXIST, lambda: rename2(part, path, 1)), ("N1", "a link onto a name", errno.EEXIST, lambda: os.link(part, path)),
                                      ("N9", "a rename onto a directory", errno.EISDIR, lambda: os.rename(part, "pub/inner")), ("N9", "O_EXCL below a file", errno.ENOTDIR, lambda: put(f"{path}/x", b"")),
                                      ("N2", "an exchange with itself", 0, lambda: rename2(part, part, 2)), ("N9", "a rename onto itself", 0, lambda: os.rename(path, path))]))
        call("publish", path, lambda: os.rename(part, path), [tag], True)
        if chance(0.3): expect("C9 N1", "the source of a rename", errno.ENOENT, lambda: os.lstat(part))
        if chance(0.3): call("fresh", path, lambda: runs(get(path)))


def publisher(g):
    path, part, old = f"pub/latest.{g}", f"pub/part.{os.getpid()}", None
    while going(12):
        if chance(0.25):
            tag = unique()
            call("prepare", path, lambda: put(part, words(tag, 6000), O_CREAT | O_TRUNC))
            call("publish", path, lambda: os.rename(part, path), [tag], True)
            if chance(0.3): sync_directory("pub")
        elif chance(0.7): call("fresh", path, lambda: runs(get(path)))
        elif chance(0.5): call("O_CREAT", path, lambda: put("pub/anyones", b"x", O_CREAT))
        elif chance(0.7): call("remove", path, lambda: os.unlink("pub/anyones"), may=[errno.ENOENT])
        elif old: call("replaced", path, lambda: runs(os.pread(old, 8192, 0)), first)
        else: old = hold(path); first = call("first", path, lambda: runs(os.pread(old, 8192, 0)))


def framer(g, node):
    home, mine = f"own{node}/{unique()}", []
    call("home", home, lambda: os.mkdir(home))
    while going(25):
        tag = unique()
        path, hole = f"{home}/{tag}", tag % 3 * 5000
        call("frame", path, lambda: put(path, frame_bytes(tag)[hole:], at=hole), [tag], True)
        mine.append(path)
        if chance(0.7):
            path = mine.pop(random.randrange(len(mine)))
            fd = chance(0.1) and hold(path)  # an orphan until the generation ends
            call("delete", path, lambda: os.unlink(path), [0], True)
            if fd: call("orphan", path, lambda: os.pread(fd, 1 << 20, 0) == frame_bytes(int(path.split("/")[-1])))


def in_series(tick, k, op):
    """One call on a file of a series. An absent file has the tag 0."""
    path, tag = f"series/{tick}/{k:04}", unique()
    def unless_absent(fn):
        try: return fn()
        except FileNotFoundError: return [[0, 0]]
    fn = dict(frame=lambda: put(path, words(tag, 8000)), save=lambda: put(path, words(tag, 8000), 0), delete=lambda: os.unlink(path), fresh=lambda: runs(get(path)))[op]
    call(op, path, lambda: unless_absent(fn), [tag * (op != "delete")], op != "fresh")


def producer(g):
    """Makes a directory of small files every two seconds."""
    while going(50):
        home = f"series/{(tick := int(now() / 2))}"
        if call("home", "series", lambda: os.path.isdir(home) or os.mkdir(home)): continue
        for k in range(SERIES): in_series(tick, k, "frame")


def consumer(g, op, lag):
    """Goes through a recent series in order, so that its node fetches ahead. One that saves picks its files at random."""
    while going(200):
        tick = int(now() / 2) - random.randint(lag, lag + 1)
        for k in random.sample(range(SERIES), 12) if op == "save" else range(random.randrange(SERIES // 2, SERIES)):
            if op == "delete": in_series(tick, k, "fresh")
            in_series(tick, k, op), going(2)


def minter(g):
    """Posts the handles of new files on a local board, and then moves and deletes some of those files."""
    mine = []
    def handle(path):
        raw(libc.name_to_handle_at(-100, path.encode(), found := ctypes.create_string_buffer(struct.pack("I", 128), 136), ctypes.byref(ctypes.c_int()), 0))
        return found.raw[:8 + found.raw[0]].hex()
    while going(30):
        path = f"handles{random.randrange(2)}/{(tag := unique())}"
        call("frame", f"handle/{tag}", lambda: put(path, words(tag, 6000)), [tag], True)
        os.write(board, json.dumps([tag, call("handle", f"handle/{tag}", lambda: handle(path))]).encode().ljust(512)), mine.append((tag, path))
        tag, path = mine.pop(random.randrange(len(mine)))
        if chance(0.5): call("delete", f"handle/{tag}", lambda: os.unlink(path), [0], True)
        else: mine.append((tag, new := f"handles{random.randrange(2)}/{unique()}")), call("prepare", f"handle/{tag}", lambda: os.rename(path, new))


def bearer(g):
    """Opens files by those handles alone. A stale handle gives the tag 0."""
    def read(handle):
        if (fd := libc.open_by_handle_at(-100, bytes.fromhex(handle), O_RDONLY)) < 0 and ctypes.get_errno() == errno.ESTALE: return [[0, 0]]
        raw(fd)
        try: return runs(os.read(fd, 8192))
        finally: os.close(fd)
    while going(10):
        if count := os.fstat(board).st_size // 512:
            tag, handle = json.loads(os.pread(board, 512, 512 * pick(range(count)[-pick([5, 50, count]):])))
            call("fresh", f"handle/{tag}", lambda: read(handle))


def chattr(path, flags):
    def others(fd): return struct.unpack("I4x", fcntl.ioctl(fd, 0x80086601, bytes(8)))[0] & ~0x30
    opened(path, O_RDONLY, lambda fd: fcntl.ioctl(fd, 0x40086602, struct.pack("I4x", others(fd) | flags)))


def protector(g):
    while going(pick([10, 100, 400])):
        name, yes = pick(list(PROTECTED)), random.randrange(2)
        call("set", f"attr{g} {name}", lambda: chattr(f"attr{g}/{name}", 0 if yes else PROTECTED[name]), [yes], True)
        if chance(0.2): sync_directory(f"attr{g}")


def meddler(g):
    """Root tries to change what is being protected, also through a descriptor from before."""
    (file, log, directory), old = (f"attr{g}/{name}" for name in PROTECTED), []
    def allowed(fn):
        try: return (fn(), 1)[1]
        except PermissionError: return 0
    def rewrite():
        if not old: old.append(os.open(file, O_WRONLY)), held.append(lambda: call("close", file, lambda: os.close(old[0])))
        os.pwrite(old[0], b"x", 0)
    tries = {file: dict(write=rewrite, open=lambda: put(file, b"x", 0), truncate=lambda: os.truncate(file, 0), chmod=lambda: os.chmod(file, 0o666), utime=lambda: os.utime(file),
                        setxattr=lambda: os.setxattr(file, "user.x", b"x"), link=lambda: os.link(file, f"{file}.{unique()}")),
             log: dict(open=lambda: put(log, b"x", 0), truncate=lambda: os.truncate(log, 0), link=lambda: os.link(log, f"{log}.{unique()}")),
             directory: dict(create=lambda: put(f"{directory}/{unique()}", b""), mkdir=lambda: os.mkdir(f"{directory}/{unique()}"), exchange=lambda: rename2(f"{directory}/a", f"{directory}/b", 2),
                             rename=lambda: (put(new := f"data/meddler.{os.getpid()}", b"", O_CREAT), os.rename(new, f"{directory}/a")))}
    while going(4):
        op, fn = pick(list(tries[path := pick(list(tries))].items()))
        look(f"meddle by {op}", path.replace("/", " "), lambda: allowed(fn))


def unprotect(_, generations, nodes):
    for g, name in itertools.product(range(generations), PROTECTED): call("unprotect", "", lambda: chattr(f"attr{g}/{name}", 0))


def find(g):
    for k in itertools.cycle(range(PARENTS)):
        if call("path", f"move{g}", lambda: k if os.stat(f"move{g}/{k}/work") else None, may=[errno.ENOENT]) is not None: return k
        if not going(1): raise Failed


def mover(g):
    k = find(g)
    while going(pick([20, 20, 300, 1500])):
        old, k = k, (k + 1) % PARENTS
        call("move", f"move{g}", lambda: os.rename(f"move{g}/{old}/work", f"move{g}/{k}/work"), [k], True)
        if chance(0.3): sync_directory(f"move{g}")


def dweller(g):
    obj, name = f"move{g}", str(os.getpid())
    path = f"{obj}/{find(g)}/work"
    inside = call("enter", obj, lambda: os.chdir(path) or True, may=[errno.ENOENT])
    while inside and going(15):
        k, data = random.randrange(PARENTS), words(unique(), 800)
        call("dotdot", obj, lambda: int(get("../which")))
        call("getcwd", obj, lambda: int(os.getcwd().split("/")[-2]), may=[errno.ENOENT])
        call("path", obj, lambda: k if os.stat(f"{obj}/{k}/work", dir_fd=root) else None, may=[errno.ENOENT])
        call("inside", obj, lambda: (put(name, data, O_CREAT | O_TRUNC), get(name) == data, os.unlink(name))[1])


def setter(g):
    top, path = f"attr{g}", f"attr{g}/file"
    while going(pick([10, 10, 400])):
        tag, yes = unique(), random.randrange(2)
        op, value, fn = pick([("mtime", tag, lambda: os.utime(f"{top}/times", ns=(tag, tag))), ("xattr", tag, lambda: os.setxattr(top, "user.tag", b"%d" % tag)),
                              ("mode", yes, lambda: os.chmod(path, 0o600 + 0o44 * yes)), ("gate", yes, lambda: os.chmod(f"{top}/gate", 0o700 + 0o55 * yes))])
        call("set", f"{top} {op}", fn, [value], True)
        if chance(0.2): sync_directory(top)


def attributes(g):
    top, path = f"attr{g}", f"attr{g}/file"
    def allowed(path):
        try: return opened(path, O_RDONLY, lambda fd: 1)
        except PermissionError: return 0
    return [("get", f"{top} {what}", fn) for what, fn in [("mtime", lambda: os.stat(f"{top}/times").st_mtime_ns), ("xattr", lambda: int(os.getxattr(top, "user.tag"))),
                                                         ("mode", lambda: allowed(path)), ("gate", lambda: allowed(f"{top}/gate/inner/file"))]]


def stranger(g):
    while going(4): look(*pick(attributes(g)))


def acl(rights): return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in [(1, 6, -1), (2, rights, VISITOR), (4, 0, -1), (16, 4, -1), (32, 0, -1)])


def warden(g):
    """Gives the visitor rights, and takes them away, by an ACL, an owner and a FIFO's mode."""
    top, name = f"attr{g}", "system.posix_acl_access"
    def set_acl(yes): os.setxattr(f"{top}/acl", name, acl(4 * yes)) if yes or chance(0.5) else (os.setxattr(f"{top}/acl", name, acl(0)), os.removexattr(f"{top}/acl", name))
    while going(pick([10, 10, 400])):
        yes = random.randrange(2)
        op, fn = pick([("acl", lambda: set_acl(yes)), ("owner", lambda: os.chown(f"{top}/owned", VISITOR * yes, 0)), ("fifo", lambda: os.chmod(f"{top}/fifo", 0o600 + 0o44 * yes))])
        call("set", f"{top} {op}", fn, [yes], True)
        if chance(0.2): sync_directory(top)


def visitor(g):
    """Tries those rights and the setter's, also by the calls that only the kernel checks."""
    top, owned = f"attr{g}", hold(f"attr{g}/owned")
    def allowed(fn):
        try: return (fn(), 1)[1]
        except PermissionError: return 0
    def opens(name, flags=O_RDONLY): return lambda: opened(f"{top}/{name}", flags | os.O_NONBLOCK, lambda fd: None)
    def access(name, mode=os.R_OK): return lambda: raw(libc.access(f"{top}/{name}".encode(), mode))
    tries = [("acl", "open", opens("acl")), ("acl", "access", access("acl")), ("owner", "open", opens("owned", O_WRONLY)), ("owner", "access", access("owned", os.W_OK)),
             ("owner", "fchmod", lambda: os.fchmod(owned, 0o644)), ("fifo", "open", opens("fifo")), ("mode", "access", access("file")), ("gate", "dots", lambda: os.stat(f"{top}/gate/.."))]
    while going(4):
        what, op, fn = pick(tries)
        look(f"try {op}", f"{top} {what}", lambda: allowed(fn))


def prober(g):
    """Other clients are stuck in one call for all of a pause. This one starts new calls meanwhile, which must show what has changed since."""
    data, log, save, attr = (hold(p) for p in (f"data/written.{g}", f"data/log.{g}", f"data/save2.{g}", f"attr{g}/times"))
    looks, threads = attributes(g) + [
        ("get", f"attr{g} mtime", lambda: os.fstat(attr).st_mtime_ns), ("read", f"data/written.{g}", lambda: cells_of(os.pread(data, 12288, 0))),
        ("seek", f"data/log.{g}", lambda: os.lseek(log, 0, os.SEEK_END)), ("fstat", f"data/save2.{g}", lambda: os.fstat(save).st_size),
        ("fresh", f"pub/latest.{g}", lambda: runs(get(f"pub/latest.{g}"))), ("path", f"move{g}", lambda: next((k for k in range(PARENTS) if os.path.isdir(f"move{g}/{k}/work")), None))], []
    while going(25): threads.append(threading.Thread(target=look, args=pick(looks))), threads[-1].start()
    for thread in threads: thread.join()


def locker(g):
    path, lock = f"data/lock.{g}", [fcntl.flock, fcntl.lockf][g % 2]
    fd = hold(path, O_RDWR)
    while going(40):
        call("lock", path, lambda: lock(fd, fcntl.LOCK_EX))
        count = 1 + call("count", path, lambda: int(os.pread(fd, 20, 0)))
        call("bump", path, lambda: (os.pwrite(fd, b"%20d" % count, 0), os.fsync(fd))[0], [count], True)
        call("unlock", path, lambda: lock(fd, fcntl.LOCK_UN))


def fill(path, obj, size):
    """Writes and closes a new file, and says whether there was room. Only the open and the write may find none."""
    fd = call("begin", obj, lambda: os.open(path, O_WRONLY | O_CREAT | O_EXCL, 0o666), may=NO_ROOM)
    if fd is None: return False
    try: written = call("fill", obj, lambda: os.write(fd, words(int(path.split(".")[-1]), size)), size, may=NO_ROOM)
    finally: call("finish", obj, lambda: os.close(fd))
    return written == size


def stuffer(_):
    """Fills the volume while nobody deletes, and goes on for a while after the first refusal."""
    os.mkdir(home := f"full/stuffing{os.getpid()}")
    for size in 1 << 20, 1 << 16:
        for _ in range(3):
            while fill(f"{home}/{size}.{unique()}", "full/stuffing", size): pass


def filler(g, node, k):
    """Wants more space than there is. It reads and deletes its files, and those of its predecessors, and holds some of them open."""
    mine = [f"full/{n}" for n in call("mine", "", lambda: os.listdir("full")) if n.startswith(f"{node}.{k}.")]
    while going(20):
        mine.append(path := f"full/{node}.{k}.{unique()}")
        if fill(path, path, pick([4096, 65536, 1 << 20, random.randrange(8, 1 << 20, 8)])) and chance(0.7): continue
        for path in [mine.pop(random.randrange(len(mine))) for _ in range(min(2, len(mine)))]:
            if call("reread", path, lambda: runs(get(path)), may=[errno.ENOENT]) is None: continue
            if chance(0.1): hold(path)
            call("free", path, lambda: os.unlink(path))


def settler(g):
    """Writes here and there in space that was set aside."""
    fd = hold("full/aside", O_RDWR)
    while going(20):
        at, data = random.randrange(4096) * 8192 + os.getpid() % 2 * 4096, words(unique(), 4096)
        call("settle", "full/aside", lambda: (os.pwrite(fd, data, at), os.fsync(fd))[0], at)


def overwriter(g):
    fd, data = hold(f"data/whole.{g}", O_WRONLY | O_CREAT), mmap.mmap(-1, 1 << 20)  # A request holds 256 pages, so the buffer is aligned.
    while going(60):
        data[:] = words(tag := unique(), 1 << 20)
        call("pwrite", f"data/whole.{g}", lambda: os.pwrite(fd, data, 0), [tag], True)


def onlooker(g, way):
    fd, data = hold(f"data/whole.{g}", O_RDONLY | O_CREAT | O_DIRECT * (way == "direct")), mmap.mmap(-1, 1 << 20)
    def read():
        seen = data[:os.preadv(fd, [data], 0)]
        return [[struct.unpack_from("Q", seen)[0], len(seen)]] if seen and seen == seen[:8] * (len(seen) // 8) else runs(seen)
    while going(30): look(way, f"data/whole.{g}", read)


def streamer(g):
    """Writes a large file from end to end, again and again. Each MiB is an object of its own."""
    fd, data = hold(f"data/stream.{g}", O_WRONLY | O_CREAT), mmap.mmap(-1, 1 << 20)
    for turn in itertools.count():
        if not going(400): return
        for k in range(STREAM) if turn == 0 or chance(0.4) else [random.randrange(STREAM)]:
            data[:] = words(tag := unique(), 1 << 20)
            call("pwrite", f"data/stream.{g}.{k}", lambda: os.pwrite(fd, data, k << 20), [tag], True)
        if chance(0.3): confirm("*", "fsync", lambda: os.fsync(fd))


def viewer(g, *wanted):
    """Reads that file from end to end, so that its node reads ahead and caches it, or reads a copy."""
    fd, data = hold(f"data/stream.{g}", O_RDONLY | O_CREAT), mmap.mmap(-1, 1 << 20)
    def read(fd, at):
        seen = data[:os.preadv(fd, [data], at)]
        return [[struct.unpack_from("Q", seen)[0], len(seen)]] if seen and seen == seen[:8] * (len(seen) // 8) else runs(seen)
    def copy(at): return opened(f"data/copy.{os.getpid()}", O_RDWR | O_CREAT | O_TRUNC, lambda to: (os.copy_file_range(fd, to, 1 << 20, at, 0), read(to, 0))[1])
    while going(300):
        way = pick(wanted)
        for k in range(STREAM) if way == "read" else random.sample(range(STREAM), 3):
            call(way, f"data/stream.{g}.{k}", lambda: read(fd, k << 20) if way == "read" else copy(k << 20))


def backdater(g):
    """Changes a file's bytes, and leaves its size and its times as they were."""
    fd = hold(path := f"data/written.{g}", O_WRONLY)
    while going(30):
        tag = unique()
        call("pwrite", path, lambda: (os.pwrite(fd, words(tag, 512), BACKDATED * 512), os.utime(fd, ns=(1, 1)))[0], [tag, BACKDATED], True)


def churner(g, home, k):
    """Fills its node's journal with changes to a few blocks."""
    fds = [os.open(f"{home}/{k}.{i}", O_RDWR | O_CREAT) for i in range(8)]
    while True:
        os.utime(home)
        for fd in fds: os.setxattr(fd, "user.churn", os.urandom(60000))
        call("churn", "", lambda: os.fsync(fds[0]))


def setup(_, generations, nodes):
    def make():
        for d in ["data", "hot0", "hot1", "pub", "pub/inner", "series", "handles0", "handles1", *(f"side{k}" for k in range(GROUPS)), *(f"own{i}" for i in range(nodes))]: os.mkdir(d)
        put("pub/inner/file", b""), os.symlink(".", "pub/here")
        for i in range(STATIC): put(f"hot0/s{i}", b"")
        for g in range(generations):
            for d in [*(f"move{g}/{k}" for k in range(PARENTS)), f"move{g}/0/work", f"attr{g}/gate/inner", f"attr{g}/shut"]: os.makedirs(d)
            files = {f"data/{n}.{g}": b"" for n in ("save0", "save1", "save2", "log", "flaglog")} | {f"move{g}/{k}/which": b"%d" % k for k in range(PARENTS)}
            files |= {f"data/{n}.{g}": words(1, 12288) for n in ("written", "mapped", "pinned")} | {f"attr{g}/{n}": b"" for n in ("file", "times", "gate/inner/file", "acl", "owned", "immutable", "appendable", "shut/a", "shut/b")}
            for path, data in (files | {f"pub/latest.{g}": words(1, 6000), f"data/lock.{g}": b"0"}).items(): put(path, data)
            os.utime(f"attr{g}/times", ns=(1, 1)), os.setxattr(f"attr{g}", "user.tag", b"1")
            os.setxattr(f"attr{g}/acl", "system.posix_acl_access", acl(4)), os.chown(f"attr{g}/owned", VISITOR, 0), os.chmod(f"attr{g}/owned", 0o644), os.mkfifo(f"attr{g}/fifo", 0o644)
    call("setup", "", make), sync_directory(".")


def audit(_, generations, nodes):
    for g in range(generations):
        for n in ("save0", "save1", "save2", "log", "flaglog"): look("audit", f"data/{n}.{g}", lambda: runs(get(f"data/{n}.{g}")))
        for n in ("written", "mapped", "pinned"): look("audit", f"data/{n}.{g}", lambda: cells_of(get(f"data/{n}.{g}")))
        look("fresh", f"pub/latest.{g}", lambda: runs(get(f"pub/latest.{g}"))), [look(*each) for each in attributes(g)]
        look("places", f"move{g}", lambda: [k for k in range(PARENTS) if os.path.isdir(f"move{g}/{k}/work")])
        for k, i in itertools.product(range(GROUPS), range(4)):
            for op, fn in ("lstat", kind_of), ("readlink", os.readlink): call(op, f"{g}.{k}", lambda: fn(group_names(g, k)[i]), [0, i, i], may=ANSWERS)
    def state(path): return "empty" if not (data := get(path)) else "whole" if data == (want := frame_bytes(int(path.split("/")[-1]))) else "part" if want.startswith(data) else "wrong"
    for i in range(nodes):
        for home in call("homes", "", lambda: os.listdir(f"own{i}")):
            look("frames", "own", lambda: {p: state(p) for p in (f"own{i}/{home}/{n}" for n in os.listdir(f"own{i}/{home}"))})


if __name__ == "__main__":
    record_path, root, uid, began, pace, rejoins, (job, *args) = json.loads(sys.argv[1])
    record, scratch, pipe, held = os.open(record_path, O_WRONLY | O_CREAT | O_EXCL, 0o644), os.memfd_create(""), os.pipe(), []
    board = os.open(f"{os.path.dirname(record_path)}/../handles", O_RDWR | O_CREAT | O_APPEND, 0o644)
    buffer_at = libc.mmap(0, 65536, 3, 0x22, -1, 0)
    buffer = memoryview((ctypes.c_char * 65536).from_address(buffer_at)).cast("B")
    os.umask(0)
    if uid: os.setgroups([]), os.setgid(uid), os.setuid(uid)
    if job in ("names", "saver", "framer", "publisher", "mover") and chance(0.5):  # a caught signal must interrupt nothing
        signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.03, 0.03)
    while True:
        g = int((now() - began) / PERIOD)
        until, failed = began + (g + 1) * PERIOD, False
        try: call("chdir", "", lambda: os.fchdir(root)), globals()[job](g, *args)
        except Failed: failed = not time.sleep(0.1)
        while held:
            try: held.pop()()
            except Failed: pass
        if job in ("setup", "audit", "stuffer", "churner", "unprotect"): sys.exit(failed)
