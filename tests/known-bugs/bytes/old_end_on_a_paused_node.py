#!/usr/bin/env python3
# A node that has a log open is paused, and another appends to it, which takes a fence. An asynchronous read and a `sendfile` that begin
# afterwards must wait or fail, and not find the old end. The control is a plain `read`, which waits.
# Run as root: ./old_end_on_a_paused_node.py MOUNT OTHER_MOUNT PID_OF_THE_FIRST     Exit 1: the bug is there; 0: it is not; 2: no setup.
import ctypes, os, pathlib, signal, sys, threading, time, traceback

sys.dont_write_bytecode = True
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "promises"))
from jobs import aio

here, there, node = sys.argv[1], sys.argv[2], int(sys.argv[3])
writer = os.open(f"{there}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(writer, b"first")
log, sink, buffer, answers = os.open(f"{here}/log", os.O_RDONLY), os.memfd_create(""), ctypes.create_string_buffer(64), {}
assert os.sendfile(sink, log, 0, 64) == 5
ways = dict(aio=lambda: aio(0, log, ctypes.addressof(buffer), 64, 5), sendfile=lambda: os.sendfile(sink, log, 5, 64), read=lambda: len(os.pread(log, 64, 5)))
threading.excepthook = lambda _: None  # To fail is right.
os.kill(node, signal.SIGSTOP)
try:
    os.write(writer, b"second")
    for way, read in ways.items():
        threading.Thread(target=lambda way=way, read=read: answers.update({way: read()}), daemon=True).start()
        time.sleep(0.5)
    found = [way for way, size in answers.items() if size == 0]
finally:
    os.kill(node, signal.SIGCONT)
print("the old end was found by", found, flush=True)
os._exit(int(bool(found)))
