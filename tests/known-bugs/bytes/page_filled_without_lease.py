#!/usr/bin/env python3
# The disk has long taken 0.55 s for everybody, so pages are filled without a lease. A program faults in a mapped page. The
# disk gets well, but the answer to the heartbeat that lets that read through is held, and the node is cut off from its peers.
# Another node overwrites the page meanwhile. The fault may still see the old bytes, but so do loads that begin afterwards.
# The argument `pread` is a control, and so is `alone`, with which only that node's answers are slow, and only briefly.
# Run as root: ALLMEND=path/to/allmend ./page_filled_without_lease.py     Exit 1: the bug is there; 0: it is not; 2: no setup.
import json, os, signal, subprocess, sys, tempfile, time, traceback
from subprocess import DEVNULL, PIPE, STDOUT, Popen

ALLMEND = os.environ.get("ALLMEND", "allmend")
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
D, nodes = tempfile.gettempdir() + "/allmend-reproducer", {}

def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=PIPE, text=True, timeout=120).stdout

def within(seconds, condition):
    end = time.time() + seconds
    while not condition() and time.time() < end:
        time.sleep(0.05)
    return condition()

def log(name):
    return open(f"{D}/{name}.log").read()

def start(name, command):
    return Popen("exec " + command, shell=True, stdout=open(f"{D}/{name}.log", "w"), stderr=STDOUT)

def disk(verb, rest=""):
    return sh(f"{ALLMEND} disk {verb} --dir {D}/disk {rest}")

def url(node):  # Node N reaches the disk at 127.1.0.1N, and its peers from 127.0.1.1N.
    return "iscsi://" + ",".join(f"127.1.0.1{node}:{3260 + it}" for it in range(CONTROLLERS))

def serve(options=""):
    listen = "".join(f" --listen 0.0.0.0:{3260 + it}" for it in range(CONTROLLERS))
    process = start("disk", f"{ALLMEND} disk serve --dir {D}/disk --size 2G{listen} {options}")
    assert within(20, lambda: "iscsi://" in log("disk")), log("disk")
    return process

def mount(node, options=""):
    os.makedirs(f"{D}/{node}", exist_ok=True) if node not in nodes else None
    nodes[node] = start(node, f"{ALLMEND} mount {url(node)} {D}/{node} --name n{node} --listen 127.0.1.1{node}:0 {options}")
    return within(60, lambda: "mounted" in log(node) or nodes[node].poll() is not None) and nodes[node].poll() is None

def cluster(count, disk_options="", mount_options=""):
    sh(f"ip link set lo up; ip route add local 127.1.0.0/16 dev lo table local; mkdir -p {D}; mount -t tmpfs none {D}")
    process = serve(disk_options)
    sh(f"{ALLMEND} mkfs {url(9)} --slots {count + 2} --journal-size 8M 2>&1")
    for node in range(count):
        assert mount(node, mount_options), log(node)
    return process

def timed(command, limit):  # The seconds that it took, or None if it is still waiting.
    began, process = time.time(), Popen(command, shell=True, stdout=DEVNULL)
    if not within(limit, lambda: process.poll() is not None):
        return None
    assert process.returncode == 0, command
    return round(time.time() - began, 1)

def verdict(is_broken):
    if os.environ.get("VERBOSE"):
        for node in nodes:
            print(f"--- node {node}\n" + "".join(log(node).splitlines(True)[-int(os.environ["VERBOSE"]):]))
    print("BROKEN" if is_broken else "held", f"(load {os.getloadavg()[0]:.0f})")
    os._exit(int(is_broken))

import queue, re, socket, threading
CONTROLLERS, OLD, delay, is_watching = 1, b"old frame " * 400, 0, False
COMPARE_AND_WRITE = re.compile(rb"\x89.\x00{6}..\x00{3}\x01", re.DOTALL)
has_data, is_holding, may_go = (threading.Event() for _ in range(3))

def relay_commands(near, far):
    while data := near.recv(1 << 20):
        if has_data.is_set() and COMPARE_AND_WRITE.search(data):
            is_holding.set()
        far.sendall(data)

def relay_answers(near, far):
    line = queue.Queue()
    def deliver():
        while item := line.get():
            time.sleep(max(0, item[0] - time.time()))
            if is_holding.is_set():
                may_go.wait()
            near.sendall(item[1])
            if is_watching and OLD[:100] in item[1]:
                threading.Timer(0.002, has_data.set).start()
    threading.Thread(target=deliver).start()
    while data := far.recv(1 << 20):
        line.put((time.time() + delay, data))

def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 3260))
        for end, way in zip(ends, (relay_commands, relay_answers)):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=way, args=ends).start()

READER = """
import mmap, os, sys, time
file = os.open(sys.argv[1], os.O_RDONLY)
pages = mmap.mmap(file, 0, prot=mmap.PROT_READ)
load = (lambda: os.pread(file, 3, 0)) if "pread" in sys.argv else (lambda: pages[:3])
print(flush=True), input()
load()
time.sleep(0.02)
began = time.time()
print(began, load().decode(), flush=True)
"""
cluster(2)
threading.excepthook = lambda _: None
threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", 3270))]).start()
url = lambda node: "iscsi://127.0.0.1:3270"
assert mount(2)
writer = os.open(f"{D}/0/frame", os.O_RDWR | os.O_CREAT)
os.write(writer, OLD), os.fsync(writer)
reader = Popen([sys.executable, "-c", READER, f"{D}/2/frame", *sys.argv[1:]], stdin=PIPE, stdout=PIPE, stderr=DEVNULL)
reader.stdout.readline()
is_watching = True
if "alone" in sys.argv:
    delay = 0.55
    time.sleep(1.5)
else:
    disk("faults", "latency_us=550000")
    time.sleep(18)
reader.stdin.write(b"\n"), reader.stdin.flush()
assert is_holding.wait(60), "the page was never read"
sh("nft 'table ip cut { chain in { type filter hook input priority 0; ip daddr 127.0.1.12 drop; ip saddr 127.0.1.12 drop; }; }'")
disk("faults", "latency_us=0")
os.pwrite(writer, b"new", 0)
written, delay = time.time(), 0
time.sleep(0.05)
may_go.set()
began, seen = (reader.stdout.readline().decode().split() or [0, "an error"])
print(f"a load that began {float(began) - written:.2f} s after the write had returned saw `{seen}`" if began else "the reader got an error")
verdict(seen == "old" and float(began) > written)
