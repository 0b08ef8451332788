"""A client that makes one call at a time for a scene of `aimed.py`, so that a fault can fall between two calls.

Each line of its input is [function, argument, ...], and it answers with a line: the result, or the name of an errno.
It keeps its descriptors and mappings until it is killed, since a close would confirm what the scene wants to see confirmed otherwise.
"""
import ctypes, errno, fcntl, json, mmap, os, shutil, sqlite3, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from jobs import aio, libc, raw

MIB, MADV_POPULATE_READ, kept = 1 << 20, 22, {}


def answer(fn, *arguments):
    try: return fn(*arguments)
    except OSError as error: return errno.errorcode[error.errno]


def in_background(fn, *arguments): threading.Thread(target=answer, args=(fn, *arguments), daemon=True).start()


def keep_busy(top, writers):
    """Fills the kernel's queue of requests."""
    def rewrite(fd):
        frame = mmap.mmap(-1, MIB)
        while True: os.pwrite(fd, frame, 0)
    for fd in [os.open(f"{top}/busy{k}", os.O_WRONLY | os.O_CREAT) for k in range(writers)]: in_background(rewrite, fd)


def hold(path, is_mapped):
    kept.update(file=os.open(path, os.O_RDWR | os.O_CREAT), directory=os.open(os.path.dirname(path), os.O_RDONLY))
    os.write(kept["file"], b"old"), os.fsync(kept["file"]), fcntl.flock(kept["file"], fcntl.LOCK_EX)
    if is_mapped:
        kept["pages"] = mmap.mmap(kept["file"], 0)
        assert kept["pages"][:] == b"old"


def keep_open(path): kept.update(file=os.open(path, os.O_RDONLY))
def read_kept(): return os.pread(kept["file"], MIB, 0).decode(errors="replace")


def failing_blocks(path):
    """Reads a file in order, so that its node reads ahead."""
    size = os.fstat(fd := os.open(path, os.O_RDONLY)).st_size
    return [[k, said] for k in range(size // 4096) if isinstance(said := answer(os.pread, fd, 4096, k * 4096), str)]


def change_and_confirm(how):
    if "pages" in kept: kept["pages"][:] = b"new"
    else: os.pwrite(kept["file"], b"new", 0)
    dict(unlock=lambda: fcntl.flock(kept["file"], fcntl.LOCK_UN), directory=lambda: os.fsync(kept["directory"]), syncfs=lambda: raw(libc.syncfs(kept["directory"])), sync=os.sync)[how]()
    return "confirmed"


def store_and_date(here, there):
    os.ftruncate(fd := os.open(here, os.O_RDWR | os.O_CREAT), 3)
    with mmap.mmap(fd, 0) as pages:
        pages[:] = b"new"
        os.utime(fd, (1000, 1000))
    os.close(fd)
    return os.stat(there).st_mtime


def run_and_replace(here, there):
    shutil.copy(shutil.which("true"), there), subprocess.run([here], check=True), shutil.copy(shutil.which("true"), there)
    return "replaced"


def map_all(top, count):
    """Reads every page of the files 0 to count - 1 in. Every hundredth stays open, for `look`."""
    def map_one(k):
        size = os.fstat(fd := os.open(f"{top}/{k}", os.O_RDONLY)).st_size
        address = raw(libc.mmap(0, size, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0))
        raw(libc.madvise(ctypes.c_long(address), ctypes.c_long(size), MADV_POPULATE_READ))
        assert ctypes.string_at(address + size - 3, 3) == b"old"
        if k % 100: os.close(fd)
        else: kept[k] = fd, address, size
    with ThreadPoolExecutor(32) as pool: list(pool.map(map_one, range(count)))
    return "mapped"


def look(k):
    """What each way that asks no node finds in a file's last three bytes, or past them. A way that still waits after 0.5 s is left out."""
    (fd, address, size), found = kept[k], {}
    def by_aio(pipe, at):
        count = aio(0, fd, ctypes.addressof(buffer := ctypes.create_string_buffer(3)), 3, at)
        return os.write(pipe, buffer.raw[:count])
    def by_mapping(pipe, at): return raw(libc.write(pipe, ctypes.c_long(address + at), ctypes.c_long(3)))  # SIGBUS becomes EFAULT.
    def by_sendfile(pipe, at): return os.sendfile(pipe, fd, at, 3)
    def by_splice(pipe, at): return os.splice(fd, pipe, 3, offset_src=at)
    def note(way, where, at):
        out, pipe = os.pipe()
        found[f"{way.__name__} {where}"] = answer(lambda: os.read(out, way(pipe, at)).decode())
    for way in by_mapping, by_sendfile, by_splice: in_background(note, way, "inside", size - 3)
    for way in by_sendfile, by_splice, by_aio: in_background(note, way, "past the old end", size)
    time.sleep(0.5)
    return dict(found)


def append_slowly(path, source):
    """Appends 600 segments of one byte. The second request's lie in a mapping of `source`, so it waits until that has been read."""
    pages, fd = mmap.mmap(os.open(source, os.O_RDONLY), 0, prot=mmap.PROT_READ), os.open(path, os.O_WRONLY | os.O_APPEND)
    print('"begun"', flush=True)
    return os.writev(fd, [b"a"] * 256 + [memoryview(pages)[:1]] * 344)


def keep_appending(path):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    print('"begun"', flush=True)
    while True: os.writev(fd, [b"a"] * 600)


def insert_rows(path, record):
    """Goes on until it is killed, by the scene or by SIGBUS. It writes down each row whose commit has returned."""
    with open(record, "a", buffering=1) as confirmed:
        while True:
            database = None
            try:
                database = sqlite3.connect(f"file:{path}?mode=rw", uri=True, isolation_level=None)
                database.execute("pragma synchronous=extra"), database.execute("insert into rows values (?)", [row := f"{os.getpid()}.{time.monotonic_ns()}"])
                print(row, file=confirmed)
            except sqlite3.Error: pass
            if database: database.close()
            time.sleep(0.02)


if __name__ == "__main__":
    for name, *arguments in map(json.loads, sys.stdin): print(json.dumps(answer(globals()[name], *arguments)), flush=True)
