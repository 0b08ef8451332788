"""Short scripts for promises that are about one answer, not about a history. The scene `fine-print` runs them while faults strike.

    trials.py TRIAL MOUNT_A MOUNT_B NAME

Each is given one new directory, as two nodes see it. It prints nothing unless a promise is broken.
"""
import ctypes, errno, fcntl, mmap, os, random, resource, shutil, signal, stat, struct, subprocess, sys, time

PROMISES, USER, MIB = {}, 7080, 1 << 20
libc = ctypes.CDLL(None, use_errno=True)


def trial(promises):
    return lambda fn: PROMISES.setdefault(fn.__name__, promises) and fn


def same(got, wanted): assert got == wanted, f"{got!r:.200}, not {wanted!r:.200}"
def create(path, mode=0o666): return os.open(path, os.O_RDWR | os.O_CREAT, mode)
def read(path): return open(path, "rb").read()


def write(path, data):
    with open(path, "wb") as file: file.write(data)


def refusal(fn, *arguments):
    try: fn(*arguments)
    except OSError as error: return errno.errorcode[error.errno]


def fallocate(fd, mode, at, size):
    if libc.fallocate(fd, mode, ctypes.c_long(at), ctypes.c_long(size)): raise OSError(ctypes.get_errno(), "fallocate")


def as_user(fn):
    if not (child := os.fork()):
        os.setgroups([]), os.setgid(USER), os.setuid(USER), fn(), os._exit(0)
    same(os.waitpid(child, 0)[1], 0)


@trial("N5")
def names(a, b):
    made = sorted(["n" * 255, "Case", "case"])
    for name in made: write(f"{a}/{name}", name.encode())
    same(sorted(os.listdir(b)), made), same(refusal(create, f"{b}/{'n' * 256}"), "ENAMETOOLONG")
    for name in made:
        here, there = ([getattr(os.stat(f"{top}/{name}"), f"st_{it}") for it in "ino mode nlink uid gid size blocks atime_ns mtime_ns ctime_ns".split()] for top in (a, b))
        same(there, here), same(read(f"{b}/{name}"), name.encode())


@trial("N21")
def overlay(a, b):
    """Random calls go through two overlays of one tree, of which one has that lower layer on the volume. No node takes an upper layer."""
    def show(top):
        paths = [os.path.join(parent, name) for parent, directories, files in os.walk(top) for name in directories + files]
        return {path[len(top):]: (mode := os.lstat(path).st_mode, stat.S_ISREG(mode) and read(path)) for path in paths}
    def mount(lower, layer, top):
        for path in f"{layer}/upper", f"{layer}/work", top: os.makedirs(path, exist_ok=True)
        return libc.mount(b"none", top.encode(), b"overlay", 0, f"lowerdir={lower}/lower,upperdir={layer}/upper,workdir={layer}/work,index=off,redirect_dir=on".encode())
    same(libc.unshare(0x20000) or libc.mount(b"none", b"/mnt", b"tmpfs", 0, None), 0)
    paths = ["d", "e", "d/d", "f", "g", "d/f", "e/f", "d/d/f", "new", "d/new"]
    for k, path in enumerate(paths[:-2]):
        data = os.urandom(5000)
        for top in "/mnt", a: os.makedirs(f"{top}/lower/{path}") if k < 3 else write(f"{top}/lower/{path}", data)
    same(mount("/mnt", "/mnt/local", "/mnt/twin"), 0)
    for node in a, b:
        same(mount("/mnt", node, "/mnt/ours"), -1), same(mount(node, "/mnt/changes", "/mnt/ours"), 0)
        for _ in range(60):
            (one, other), data = random.sample(paths, 2), os.urandom(random.randrange(9000))
            call = random.choice([os.rename, os.rename, lambda p, _: os.unlink(p), lambda p, _: os.rmdir(p), lambda p, _: os.mkdir(p), lambda p, _: write(p, data),
                                  lambda p, _: os.truncate(p, len(data)), lambda p, _: os.chmod(p, len(data) % 0o1000)])
            same(*((one, other, refusal(call, f"{top}/{one}", f"{top}/{other}")) for top in ("/mnt/ours", "/mnt/twin")))
        same(show("/mnt/ours"), show("/mnt/twin")), same(libc.umount(b"/mnt/ours"), 0)


@trial("N7")
def locks(a, b):
    held, waiting = create(f"{a}/file"), create(f"{b}/file")
    fcntl.lockf(held, fcntl.LOCK_EX, 10)
    same(struct.unpack("hhqqi4x", fcntl.fcntl(waiting, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))), (fcntl.F_WRLCK, 0, 0, 10, 0))
    fcntl.flock(held, fcntl.LOCK_EX), signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.3, 0.3)
    answer = libc.flock(waiting, fcntl.LOCK_EX), ctypes.get_errno()
    signal.alarm(0), same(answer, (-1, errno.EINTR))


@trial("N8")
def attributes(a, b):
    write(f"{a}/file", b"")
    for name in "user.big", "trusted.big", "security.big":
        os.setxattr(f"{a}/file", name, value := os.urandom(65536)), same(os.getxattr(f"{b}/file", name), value)
        os.removexattr(f"{b}/file", name), same(refusal(os.getxattr, f"{a}/file", name), "ENODATA")


@trial("N8 A2 A7")
def holes(a, b):
    here, there, data = create(f"{a}/file"), create(f"{b}/file"), bytearray(os.urandom(3 * MIB))
    os.write(here, data), same(os.pread(there, 4 * MIB, 0), data)
    for at, size in (MIB - 100, MIB + 200), (5000, 9000):
        same(refusal(fallocate, here, 16, at, size), "ENOTSUP"), fallocate(here, 3, at, size)
        data[at:at + size] = bytes(size)
        same(os.pread(there, 4 * MIB, 0), data)
    same((os.lseek(there, MIB // 2, os.SEEK_HOLE), os.lseek(there, MIB, os.SEEK_DATA)), (MIB, 2 * MIB))
    fallocate(there, 1, 3 * MIB, MIB), same(os.fstat(here).st_size, 3 * MIB)
    fallocate(there, 0, 3 * MIB, MIB), same(os.pread(here, 2 * MIB, 3 * MIB), bytes(MIB))


@trial("X2 A2")
def leftovers(a, b):
    for k in range(4):
        write(f"{a}/secret", b"secret" * MIB), os.unlink(f"{a}/secret")
        for top in a, b:
            fallocate(fd := create(f"{top}/probe"), 0, 0, 6 * MIB), os.pwrite(fd, b"\0", k * MIB + 777), os.pwrite(fd, b"\0", 7 * MIB + 777), os.close(fd)
            same(read(f"{b}/probe").strip(b"\0"), b""), os.unlink(f"{top}/probe")


@trial("X4")
def set_id(a, b):
    capability = struct.pack("5I", 0x2000001, 1 << 13, 0, 0, 0)
    write(f"{a}/file", b"program")
    assert os.statvfs(b).f_flag & os.ST_NOSUID and os.statvfs(b).f_flag & os.ST_NODEV
    for change in lambda fd: os.write(fd, b"x"), lambda fd: os.ftruncate(fd, 3), lambda fd: fallocate(fd, 0, 0, 9000):
        os.chmod(f"{a}/file", 0o777)
        fd = os.open(f"{b}/file", os.O_RDWR)  # from before the bits are set
        os.chmod(f"{a}/file", 0o6777), os.setxattr(f"{a}/file", "security.capability", capability)
        as_user(lambda: change(fd))
        same(oct(stat.S_IMODE(os.stat(f"{a}/file").st_mode)), "0o777"), same(refusal(os.getxattr, f"{a}/file", "security.capability"), "ENODATA")


@trial("N9")
def unnamed(a, b):
    os.write(fd := os.open(a, os.O_TMPFILE | os.O_RDWR), b"frame"), same(os.listdir(b), [])
    same(libc.linkat(-100, b"/proc/self/fd/%d" % fd, -100, f"{a}/file".encode(), 0x400), 0)
    os.utime(f"{a}/file", ns=(1, 2)), same(read(f"{b}/file"), b"frame"), same(os.stat(f"{a}/file").st_atime_ns, 1)


@trial("N6")
def running(a, b):
    shutil.copy(shutil.which("sleep"), f"{a}/sleep")
    program = subprocess.Popen([f"{a}/sleep", "100"])
    try: same(refusal(os.open, f"{b}/sleep", os.O_WRONLY), "ETXTBSY"), same(refusal(os.truncate, f"{b}/sleep", 0), "ETXTBSY")
    finally: program.kill()


@trial("N6")
def locked_directory(a, b):
    fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_EX)
    same(refusal(fcntl.flock, os.open(b, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB), "EAGAIN")


@trial("N3")
def path_descriptor(a, b):
    write(f"{a}/file", b"frame")
    fd = os.open(f"{b}/file", os.O_PATH)
    os.unlink(f"{a}/file"), time.sleep(2), same(os.fstat(fd).st_size, 5)


def refusal_to_user(fn, *arguments):
    os.seteuid(USER)
    try: return refusal(fn, *arguments)
    finally: os.seteuid(0)


@trial("F1 N4 N9")
def removed_directory(a, b):
    os.mkdir(f"{a}/gone")
    fd = os.open(f"{a}/gone", os.O_RDONLY)
    os.rmdir(f"{a}/gone"), time.sleep(4), same([refusal(os.fchmod, fd, 0o700), refusal(os.listxattr, fd)], [None, None])


@trial("F1 N3")
def removed_fifo(a, b):
    os.mkfifo(f"{a}/fifo")
    fd = os.open(f"{b}/fifo", os.O_RDWR)
    os.unlink(f"{a}/fifo"), time.sleep(4), same(refusal(os.fchmod, fd, 0o600), None)


@trial("C10 X3")
def sticky_bit(a, b):
    os.chmod(a, 0o1777)
    fd = os.open(b, os.O_RDONLY)
    os.chmod(a, 0o777), same(refusal_to_user(os.setxattr, fd, "user.tag", b"1"), None)


@trial("N9")
def same_owner(a, b):
    write(f"{a}/file", b"program"), os.chown(f"{a}/file", USER, USER), os.chmod(f"{a}/file", 0o6755)
    same(refusal_to_user(os.chown, f"{a}/file", -1, -1), None), same(oct(stat.S_IMODE(os.stat(f"{a}/file").st_mode)), "0o755")


@trial("N9")
def two_links(a, b):
    os.chmod(a, 0o1777), write(f"{a}/one", b""), os.link(f"{a}/one", f"{a}/other"), same(refusal_to_user(os.rename, f"{a}/one", f"{a}/other"), None)


@trial("X9")
def counters(a, b):
    as_user(lambda: write(f"{a}/telltale", b"frame")), read(f"{b}/telltale")
    for top in a, b: assert b"telltale" not in os.getxattr(os.path.dirname(top), "user.allmend.stats")


def refused_write(a, b):
    """This and the next are for the scene `refused`, which gives them a file of 2 MiB that cannot be written."""
    here, there = (os.open(it, os.O_RDWR) for it in (a, b))
    if not refusal(os.write, here, bytes(2 * MIB)): same([refusal(os.fsync, there), refusal(os.close, os.dup(here)), refusal(os.fsync, here)], ["EIO"] * 3)
    same(os.fstat(there).st_size, 2 * MIB)


def refused_store(a, b):
    here, other = (os.open(a, os.O_RDWR) for _ in "ab")
    pages = mmap.mmap(here, 2 * MIB)
    pages[:] = bytes(2 * MIB)
    same([refusal(pages.flush), refusal(os.close, os.dup(other)), refusal(os.fsync, other)], ["EIO"] * 3)


def deleted_and_open(a, b):
    """This and the next are for the scene `limits`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    os.setegid(USER), os.seteuid(USER)
    held = []
    while len(held) < 4000:
        held.append(create(f"{a}/held")), os.write(held[-1], b"%d" % len(held))
        if answer := refusal(os.unlink, f"{a}/held"): break
    same((answer, len(held) > 3000), ("ENOSPC", True))
    for top in a, b: write(f"{top}/closed", bytes(MIB)), os.rename(f"{top}/closed", f"{top}/moved"), os.unlink(f"{top}/moved")
    same([int(os.pread(fd, 9, 0)) for fd in held], [k + 1 for k in range(len(held))])
    os.seteuid(0), os.seteuid(USER + 1), create(f"{a}/anothers"), os.unlink(f"{a}/anothers")


def many_ranges(a, b):
    here, there = create(f"{a}/locked"), create(f"{b}/locked")
    os.setuid(USER)
    for k in range(65536): fcntl.lockf(here, fcntl.LOCK_EX, 1, 2 * k)
    same(refusal(fcntl.lockf, here, fcntl.LOCK_EX, 1, 1 << 20), "ENOLCK"), fcntl.lockf(there, fcntl.LOCK_EX, 1, 1)
    same(refusal(fcntl.lockf, there, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 131070), "EAGAIN")


if __name__ == "__main__":
    name, *mounts, directory = sys.argv[1:]
    os.umask(0), name in PROMISES and os.mkdir(f"{mounts[0]}/{directory}")
    try: globals()[name](*(f"{it}/{directory}" for it in mounts))
    except (AssertionError, OSError) as error: print(f"line {error.__traceback__.tb_next.tb_lineno}: {error}")
