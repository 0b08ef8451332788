#!/usr/bin/env python3
"""A dead mount says ESTALE, and not ENOTCONN, for the handle of a file that exists.

Run:  ./handle_on_a_dead_mount.py MOUNT OTHER_MOUNT PID_OF_THE_FIRST_NODE
Exit status: 1 while the bug is there, 0 if not.
"""
import ctypes, errno, os, select, signal, struct, sys

a, b, node = sys.argv[1], sys.argv[2], os.pidfd_open(int(sys.argv[3]))
libc, handle, top = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(struct.pack("I", 128), 136), os.open(a, os.O_RDONLY)
open(f"{b}/file", "w").close()
assert libc.name_to_handle_at(-100, f"{b}/file".encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
signal.pidfd_send_signal(node, signal.SIGKILL)
select.select([node], [], [])
while libc.open_by_handle_at(top, handle, os.O_RDONLY) < 0 and ctypes.get_errno() == errno.ENOMEM:  # The watchdog still answers.
    select.select([], [], [], 0.1)
assert libc.open_by_handle_at(top, handle, os.O_RDONLY) < 0
print("it says", errno.errorcode[ctypes.get_errno()])
sys.exit(ctypes.get_errno() == errno.ESTALE)
