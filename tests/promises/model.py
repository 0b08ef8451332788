"""One program changes one file through all the mounts in turn, and so knows every byte that it must hold. The scene `model` runs several.

    model.py RECORD NAME MOUNT...

A change is *pending* until it has been confirmed, or read on another node. If a mount that has pending changes dies, the file must be as
some first part of them left it, but for sectors that were overwritten. A change on another node that raced that death may have come on top.
SIGTERM ends it after its next read.
"""
import collections, ctypes, errno, functools, json, mmap, os, random, signal, sys, time, traceback
import jobs, trials

SECTOR, LIMIT = 512, 1 << 20
Change = collections.namedtuple("Change", "kind at end data mount returned has_raced is_lost", defaults=[False, False])
now, pick, chance = time.monotonic, random.choice, jobs.chance


def emit(what, **facts): print(json.dumps(dict(what=what, **facts)), file=record, flush=True)
def observe(promises, ok, kind, **evidence): emit("observed", promises=promises, ok=bool(ok), kind=f"model: {kind}", **({} if ok else dict(file=name, time=now(), **evidence)))
def brief(changes): return [(c.kind, c.at, c.end, c.mount.node, c.returned) for c in changes]


def size_after(size, c):
    return c.at if c.kind == "truncate" else size if c.is_lost or c.kind in ("punch", "reserve") else max(size, c.end)


def apply(content, c):
    size = size_after(len(content), c)
    content = content[:size].ljust(size, b"\0")
    return content if c.data is None or c.is_lost else (content[:c.at] + c.data + content[c.end:])[:size]


def explains(base, changes, seen):
    """Whether a crash can leave `seen`. Sizes and holes are those of the first `done` changes; each overwrite shows by sectors, or not."""
    states = [base]
    for c in changes: states.append(apply(states[-1], c))
    def sector(done, at):
        part = lambda content: content[at:at + SECTOR]
        if part(seen) == part(states[done]): return True
        worlds = {part(base)}
        for k, c in enumerate(changes):
            is_write, data = c.kind in WRITES, None if c.data is None else c.data[max(0, at - c.at):max(0, at + SECTOR - c.at)]
            def put(world, start):
                first = max(c.at, at) - at
                return bytes(data[i - first] if data and first <= i < first + len(data) and at + i >= start else byte for i, byte in enumerate(world))
            if k < done and not c.is_lost:
                size = min(SECTOR, max(0, len(states[k + 1]) - at))
                worlds = {put(w[:size].ljust(size, b"\0"), start) for w in worlds for start in [0] + [len(states[k])] * is_write}
            elif is_write: worlds |= {put(w, 0) for w in worlds}
        return part(seen) in worlds
    return any(len(seen) == len(states[done]) and all(sector(done, at) for at in range(0, len(seen), SECTOR)) for done in range(len(states)))


def histories(base, changes):
    """The changes as they were made. If the last raced the death of the node before it, also with ever more of that node's lost beneath it."""
    yield changes
    *earlier, last = changes
    for k in reversed(range(len(earlier) * last.has_raced)):
        if earlier[k].mount.node != earlier[-1].mount.node: return
        size = functools.reduce(size_after, earlier[:k], len(base))
        moved = last._replace(at=size, end=size + len(last.data)) if last.kind in APPENDS else last
        yield [*earlier[:k], *(c._replace(is_lost=True) for c in earlier[k:]), moved]


class Mount:
    """A node, and one of the file's two names. A kernel caches each name's pages by themselves."""
    def __init__(self, node, suffix):
        self.node, self.fds, self.at = node, [], None
        try:
            for flags in 0, os.O_DIRECT, os.O_APPEND, os.O_DSYNC: self.fds.append(os.open(f"{paths[node]}/{name}{suffix}", os.O_RDWR | flags))
            self.fds.append(os.open(f"{paths[node]}/{name}{suffix}", os.O_RDONLY))
            self.fd, self.direct, self.append, self.dsync, self.cached = self.fds
            if is_mapped:
                at = jobs.libc.mmap(0, 2 * LIMIT, 3, 1, self.fd, 0)
                self.takes_stores = at >= 0 or ctypes.get_errno() != errno.ENODEV
                self.at = jobs.raw(at if self.takes_stores else jobs.libc.mmap(0, 2 * LIMIT, 1, 1, self.cached, 0))
                self.view = memoryview((ctypes.c_char * (2 * LIMIT)).from_address(self.at)).cast("B")
        except OSError:
            self.close()
            raise

    def is_dead(self): return not self.fds or trials.refusal(os.pread, self.fd, 1, 0) is not None and trials.refusal(os.fstatvfs, self.fd) is not None

    def close(self):
        if self.at: jobs.libc.munmap(ctypes.c_long(self.at), ctypes.c_long(2 * LIMIT))
        while self.fds: trials.refusal(os.close, self.fds.pop())
        self.at = None


def staged(data): return os.ftruncate(scratch, 0) or os.pwrite(scratch, data, 0) and scratch
def gathered(fill): return os.pread(scratch, (os.lseek(scratch, 0, 0), fill())[1], 0)


def aligned(data):
    buffer[:len(data)] = data
    return memoryview(buffer)[:len(data)]


WRITES = dict(write=lambda m, at, data: os.pwrite(m.fd, data, at), direct=lambda m, at, data: os.pwrite(m.direct, aligned(data), at),
              append=lambda m, at, data: os.write(m.append, data), flag=lambda m, at, data: os.pwritev(m.fd, [data], 0, os.RWF_APPEND),
              copy=lambda m, at, data: (os.lseek(m.fd, at, 0), os.sendfile(m.fd, staged(data), 0, len(data)))[1],
              dsync=lambda m, at, data: os.pwrite(m.dsync, data, at), store=lambda m, at, data: os.preadv(staged(data), [m.view[at:at + len(data)]], 0))
APPENDS, MODES = ("append", "flag"), dict(allocate=0, reserve=1, punch=3)


def somewhere(size): return min(LIMIT, max(0, pick([0, size, size, random.randint(0, size), random.randint(0, size), random.randint(0, size), size + length()]) // (unit := pick([1, 1, 512, 512 if is_small else 4096])) * unit))
def length(): return pick([random.randint(1, 50), random.randint(1, 2000)]) if is_small else pick([random.randint(1, 100), random.randint(1, 5000), 4096, 4096 * random.randint(1, 20), random.randint(1, 200000)])


def change(mount, size):
    """Makes one change, and says whether it was confirmed."""
    kind, at, count = pick([*WRITES, "write", "write", "store", *MODES, "punch", "truncate", "truncate"]), somewhere(size), length()
    if is_small and size > 9000: kind, at = "truncate", pick([0, at // 4])
    if kind in APPENDS: kind, at = (kind, size) if size < LIMIT else ("truncate", at // 8)
    if kind == "store": kind, count = (kind, min(count, size - at)) if is_mapped and mount.takes_stores and at < size else ("write", count)
    if kind == "copy": count = min(count, 32768)  # A longer one is several writes.
    if kind == "direct": at, count = at // 4096 * 4096, -(-count // 4096) * 4096
    data = random.randbytes(count) if kind in WRITES else bytes(count) if kind == "punch" else None
    before = pending[-1].mount if pending else mount
    pending.append(Change(kind, at, at + count, data, mount, None))
    try:
        if kind in WRITES:
            if WRITES[kind](mount, at, data) != count: raise OSError(errno.EIO, "a short write")
        elif kind in MODES: trials.fallocate(mount.fd, MODES[kind], at, count)
        else: os.ftruncate(mount.fd, at)
        pending[-1] = pending[-1]._replace(returned=now())
    finally:  # A read on that node would make this change durable, so it is only asked whether it lives.
        if before.node != mount.node and (not before.fds or trials.refusal(os.fstatvfs, before.fd)): pending[-1] = pending[-1]._replace(has_raced=True)
    return kind == "dsync" and len(pending) == 1


def after(changes): return functools.reduce(apply, changes, base)
def latest(): return after(pending)


def settle(content):
    global base
    base, past[:] = content, (past + brief(pending))[-10:]
    pending.clear()


def read(mount):
    """Judges what the mount shows. A look that needs no request comes first, and counts if the mount then answers one."""
    wanted, way = latest(), pick(["seek", "fstat", "sendfile", "direct", "cached"] + ["mmap", "mmap"] * is_mapped)
    try: early = dict(seek=lambda: os.lseek(mount.fd, 0, os.SEEK_END), fstat=lambda: os.fstat(mount.fd).st_size, sendfile=lambda: gathered(lambda: os.sendfile(scratch, mount.fd, 0, 2 * LIMIT)),
                      cached=lambda: os.pread(mount.cached, 2 * LIMIT, 0), direct=lambda: buffer[:os.preadv(mount.direct, [buffer], 0)], mmap=lambda: gathered(lambda: os.write(scratch, mount.view[:len(wanted)])))[way]()
    except OSError as error: early = str(error)
    seen = os.pread(mount.fd, 2 * LIMIT, 0)
    os.fstatvfs(mount.fd)  # A read that its node's end cuts short is no answer.
    has_crashed, is_own = any(c.has_raced or c.mount.is_dead() for c in pending), any(c.mount.node == mount.node for c in pending)
    def evidence(got):
        if not isinstance(got, bytes): return dict(got=got, size=len(wanted), node=mount.node, pending=brief(pending), past=past)
        wrong = [] if got == wanted else [i for i, (a, b) in enumerate(zip(got, wanted)) if a != b]
        return evidence(len(got)) | dict(wrong=[len(wrong), *wrong[:1], *wrong[-1:]], zeros=not any(got[i] for i in wrong))
    if not has_crashed:
        observe("B9 C2 A2 N8" + " B1 D5" * (not pending), seen == wanted, "a read is wrong", **evidence(seen))
        observe("B9 " + dict(seek="C3", fstat="C3", sendfile="C4", direct="C2", cached="C2", mmap="C5")[way], early == (len(wanted) if way in ("seek", "fstat") else wanted), f"a look by {way} is wrong", **evidence(early))
    else:
        history = ok = next((h for h in histories(base, pending) if seen == wanted or explains(base, h, seen)), None)
        observe("B1 B2 B3 A1 A2" + " A3" * any(c.kind in WRITES for c in pending), ok, "no crash leaves this", base=len(base), **evidence(seen))
        lost = [c for c in history or [] if c.is_lost][:1]
        if ok and seen != after(history): lost.append(next(history[k] for k in reversed(range(len(history))) if explains(after(history[:k]), history[k:], seen)))
        for first in lost:
            if first.returned: emit("lost", node=first.mount.node, returned=first.returned, change=brief([first]), file=name)
        # What was seen is durable only if this node has outlived the crash, and has no pending change of its own.
        (os.fsync if any(c.mount.node == mount.node and not c.mount.is_dead() for c in pending) else os.fstatvfs)(mount.fd)
    if has_crashed or not is_own or seen != wanted: settle(seen)
    return has_crashed or not is_own


def turn(mount):
    """A few changes on one node. After a failure, and now and then, a read comes first."""
    if is_ending or any(not c.returned or c.has_raced or c.mount.is_dead() for c in pending) or chance(0.7) or len(pending) > 8:
        read(mount)
        if is_ending: sys.exit()
    for _ in range(pick([0, 1, 2, 4, 6])):
        if change(mount, len(latest())): settle(latest())
        elif pending[-1].has_raced: return
        time.sleep(pick([0, 0, 0.002, 0.03]))
    if chance(0.25) or len(pending) > 8:
        how = pick([os.fsync, os.fdatasync] + [lambda fd: os.close(os.dup(fd))] * all(c.mount is mount for c in pending))
        how(mount.fd)
        if not any(c.mount.is_dead() for c in pending if c.mount is not mount): settle(latest())
    time.sleep(pick([0, 0, 0.01, 0.1, 0.1, 0.3]))


def look_on(parent):
    """Reads on every node without judging, so that the changes meet pages that are being filled."""
    sink = os.memfd_create("")
    while os.getppid() == parent and not time.sleep(pick([0, 0.003, 0.03])):
        node = random.randrange(len(paths)), pick(["", ".link"])
        try:
            mount = mounts[node] = mounts.get(node) or Mount(*node)
            os.lseek(sink, 0, 0), os.write(sink, mount.view[:os.fstat(mount.fd).st_size]) if is_mapped and chance(0.5) else os.sendfile(sink, mount.fd, 0, LIMIT)
        except OSError as error:
            if error.errno != errno.EFAULT and node in mounts: mounts.pop(node).close()
    os._exit(0)


def end(*_):
    global is_ending
    is_ending = True


if __name__ == "__main__":
    record, name, paths = open(sys.argv[1], "w"), sys.argv[2], sys.argv[3:]
    number, base, pending, past, mounts, is_ending = int(name.removeprefix("model")), b"", [], [], {}, False
    is_mapped, is_small = number % 2, number // 4 % 2  # A small one moves in and out of its inode.
    scratch, buffer = os.memfd_create(""), mmap.mmap(-1, 2 * LIMIT)
    signal.signal(signal.SIGTERM, end)
    if number // 8 % 2 and not os.fork(): look_on(os.getppid())
    while True:
        node = random.randrange(len(paths)), pick(["", ".link"][:1 + number // 2 % 2])
        try: mounts[node] = mounts.get(node) or Mount(*node)
        except OSError:
            time.sleep(0.01)
            continue
        try: turn(mounts[node])
        except OSError as error:
            is_dead = any(mounts[node].is_dead() or time.sleep(0.1) for _ in range(50))  # A node that is leaving refuses some calls first.
            observe("F1", is_dead, f"{errno.errorcode[error.errno]} from a node that lives on", call=traceback.extract_tb(error.__traceback__)[-1].line, node=node, pending=brief(pending), past=past)
            mounts.pop(node).close()
