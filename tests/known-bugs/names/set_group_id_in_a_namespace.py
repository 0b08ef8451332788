#!/usr/bin/env python3
"""Root of a user namespace changes a set-group-ID file, and leaves another mode than on tmpfs, which is the control.

Run as root:  ./set_group_id_in_a_namespace.py MOUNT
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import ctypes, itertools, os, signal, struct, sys, tempfile

ACCESS, NEW_USER_NAMESPACE = "system.posix_acl_access", 0x10000000


def acl(mode):
    entries = (1, 7, -1), (2, 7, 101001), (4, 6, -1), (16, mode >> 3 & 7, -1), (32, 6, -1)
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


CHANGES = {
    "write": lambda name: os.write(os.open(name, os.O_WRONLY), b"x"),
    "truncate": lambda name: os.truncate(name, 1),
    "remove the ACL": lambda name: os.removexattr(name, ACCESS),
}


def mode_after(directory, change, group, mode):
    os.chdir(directory)
    name = "file"
    open(name, "w").close()
    os.chown(name, 101000, group)
    if change == "remove the ACL":
        os.setxattr(name, ACCESS, acl(mode))
    os.chmod(name, mode)
    if (child := os.fork()) == 0:
        if ctypes.CDLL(None).unshare(NEW_USER_NAMESPACE):
            os._exit(2)
        os.kill(os.getpid(), signal.SIGSTOP)
        os.setgroups([]), os.setgid(0), os.setuid(0)
        CHANGES[change](name)
        os._exit(0)
    if not os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]):
        sys.exit(2)
    for ids in "uid_map", "gid_map":
        with open(f"/proc/{child}/{ids}", "w") as file:
            file.write("0 100000 65536")
    os.kill(child, signal.SIGCONT)
    if os.waitpid(child, 0)[1]:
        sys.exit(2)
    left = os.stat(name).st_mode & 0o7777
    os.unlink(name)
    return left


mount, differs = os.path.abspath(sys.argv[1]), False
with tempfile.TemporaryDirectory(dir="/dev/shm") as local:
    os.chmod(local, 0o755)
    for change, group, mode in itertools.product(CHANGES, (101000, 500), (0o2766, 0o2776)):
        here, there = (mode_after(directory, change, group, mode) for directory in (mount, local))
        print(f"{change}, group {group}, mode {mode:o}: {here:o}, and on tmpfs {there:o}")
        differs |= here != there
sys.exit(differs)
