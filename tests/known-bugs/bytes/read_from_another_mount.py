#!/usr/bin/env python3
# Reads into shared mappings, and what it may cost to keep them. The argument names one of the scenes below. `volumes` is the
# bug, and `one_volume` its control. The others guard against what attempts to fix that and other bugs of mappings have brought.
# Run as root: ALLMEND=path/to/allmend ./read_from_another_mount.py SCENE     Exit 1: the bug is there; 0: it is not; 2: no setup.
import ctypes, errno, mmap, os, signal, subprocess, sys, tempfile, threading, time, traceback

ALLMEND = os.environ.get("ALLMEND", "allmend")
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
D, nodes, libc = tempfile.gettempdir() + "/allmend-reproducer", {}, ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p

def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, timeout=120)

def start(name, command, word):
    nodes[name] = subprocess.Popen(f"exec {ALLMEND} {command}", shell=True, stdout=open(f"{D}/{name}.log", "w"), stderr=subprocess.STDOUT)
    end = time.time() + 60
    while word not in open(f"{D}/{name}.log").read():
        assert time.time() < end, name
        time.sleep(0.05)

def cluster(names, port=3260):
    start(f"disk{port}", f"disk serve --dir {D}/disk{port} --size 2G --listen 127.0.0.1:{port}", "iscsi://")
    sh(f"{ALLMEND} mkfs iscsi://127.0.0.1:{port} --slots 4 --journal-size 8M 2>&1")
    for name in names:
        os.mkdir(f"{D}/{name}")
        start(name, f"mount iscsi://127.0.0.1:{port} {D}/{name} --name {name} --writable-mappings", "mounted")
    return [f"{D}/{name}" for name in names]

def put(path, data):
    fd = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(fd, data)
    return fd

def mapped(fd, length, rights=mmap.PROT_READ | mmap.PROT_WRITE, kind=mmap.MAP_SHARED):
    return ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(length), rights, kind, fd, ctypes.c_long(0)))

def pause(name, seconds):
    nodes[name].send_signal(signal.SIGSTOP)
    threading.Timer(seconds, nodes[name].send_signal, [signal.SIGCONT]).start()

def slow_source(near, far, holder):
    """A descriptor on `near`, whose next read waits for half a second."""
    os.close(put(f"{far}/in", b"-" * 4096))
    source = os.open(f"{near}/in", os.O_RDONLY)
    os.close(put(f"{far}/in", b"N" * 4096))
    pause(holder, 0.5)
    return source

def volumes(are_two=True):
    """Another node reads the mapped file while the read waits. After `fsync` the bytes must be in it."""
    a, b, c = cluster("abc")
    sources = (*cluster("de", 3261), "e") if are_two else (a, c, "c")
    out, looker = put(f"{a}/out", b"o" * 4096), os.open(f"{b}/out", os.O_RDONLY)
    source = slow_source(*sources)
    threading.Timer(0.3, os.pread, [looker, 1, 0]).start()
    assert libc.read(source, mapped(out, 4096), 4096) == 4096
    os.fsync(out)
    return os.pread(looker, 8, 0) != b"N" * 8

def one_volume():
    return volumes(False)

def killed():
    """The job is killed in such a read, and reaped. Another node's later write must stay."""
    (a, b), (d, e) = cluster("ab"), cluster("de", 3261)
    out, later = put(f"{a}/out", b"o" * 4096), os.open(f"{b}/out", os.O_RDWR)
    source = slow_source(d, e, "e")
    if not (job := os.fork()):
        os.close(later)
        at = mapped(out, 4096)
        os.close(out), libc.read(source, at, 4096), time.sleep(300)
    time.sleep(0.3), os.pwrite(later, b"1" * 4096, 0), pause("b", 1.2)
    nodes["e"].send_signal(signal.SIGCONT), time.sleep(0.3)
    os.kill(job, signal.SIGKILL), os.waitpid(job, 0)
    threading.Timer(0.1, nodes["b"].send_signal, [signal.SIGCONT]).start()
    os.pwrite(later, b"2" * 4096, 0)
    try:
        os.fsync(later)
    except OSError as error:  # The job's copy may have been lost, and that is reported once.
        assert error.errno == errno.EIO and "a copy into a mapping" in open(f"{D}/a.log").read()
        os.fsync(later)
    time.sleep(1)
    return os.pread(later, 8, 0) != b"2" * 8

def overlay():
    """Nobody else uses the files. A read through an overlay on one mount, into a mapping on another, must succeed."""
    a, b = cluster("ab")
    os.mkdir(f"{a}/low"), os.close(put(f"{a}/low/in", b"N" * 8192))
    buffer = mmap.mmap(put(f"{b}/out", bytes(8192)), 8192)
    sh(f"cd {D}; mkdir u w o; mount -t overlay o -o xino=on,lowerdir={a}/low,upperdir={D}/u,workdir={D}/w o")
    source = open(f"{D}/o/in", "rb", 0)
    try:
        return source.readinto(buffer) != 8192
    except OSError as error:
        print(error)
        return True

def many():
    """A job with 8,000 mappings of a long path reads from 16 threads. The node must stay small."""
    (a,) = cluster("a")
    peak = lambda: int(open(f"/proc/{nodes['a'].pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10
    source, out = put(f"{a}/in", b"x"), put(f"{a}/out", bytes(4096))
    os.chdir(D)
    for _ in range(15):
        os.mkdir("d" * 255), os.chdir("d" * 255)
    long = put("f", b"")
    for _ in range(8000):
        mapped(long, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE)
    ctypes.memset(mapped(out, 4096), 1, 1), os.fsync(out)
    before, together = peak(), threading.Barrier(16)
    threads = [threading.Thread(target=lambda: (together.wait(), os.pread(source, 1, 0))) for _ in range(16)]
    [it.start() for it in threads], [it.join() for it in threads]
    print("the node's peak, in MiB:", before, "then", peak())
    return peak() > before + 150

def extend():
    """A job stores to its mapping, and extends the file. Of 100 such truncates, at least 20 must take under 45 ms."""
    (a,) = cluster("a")
    fd, times = put(f"{a}/out", bytes(10)), []
    at = mapped(fd, 4096)
    for size in range(20, 1020, 10):
        ctypes.memset(at, 1, 1)
        began = time.monotonic()
        os.ftruncate(fd, size), times.append(time.monotonic() - began)
    return sorted(times)[19] > 0.045

os.makedirs(D, exist_ok=True)
sh(f"ip link set lo up && mount -t tmpfs t /run && mount -t tmpfs t {D}")
os._exit(int(globals()[sys.argv[1]]()))
