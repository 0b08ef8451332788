"""What becomes of the files that clients have open or locked. The requests are those that Linux's clients send.

Usage: as for publishing.py
"""

import fcntl
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_uint64
from functools import partial

from clients import BareNfs, Nfs, words
from publishing import name, node, put, refusal, server, shown
from single_requests import DELETES_AT_CLOSE, CachingSmb, SmbRequests, locking

ACCESS_DENIED, NOT_FOUND, COLLISION = 0xC0000022, 0xC0000034, 0xC0000035
ALL_ABOUT_IT, ITS_SIZE, READ_AS_WINDOWS = 18, 20, 0x120089
NO_MORE_FILES, IO_DEVICE_ERROR = 0x80000006, 0xC0000185
GETATTR, CHANGE_NUMBER = 9, 1 << 3


def is_free(name, call=fcntl.flock, mode=fcntl.LOCK_EX):
    """Whether a job gets that lock."""
    with open(node / name, "r+") as file:
        if refusal(call, file, mode | fcntl.LOCK_NB):
            return False
        call(file, fcntl.LOCK_UN)
        return True


def deletes_at_once():
    """While a viewer has the frame open, on this workstation or on another."""
    client = SmbRequests()
    ways = [
        lambda: client.close(client.begin("frame", client.DELETE, options=DELETES_AT_CLOSE)[0]),
        lambda: client.delete(client.begin("frame")[0]),
    ]
    for viewer in [client, SmbRequests()]:
        for delete in ways:
            put(frame="bad")
            viewed = viewer.begin("frame", viewer.READ)[0]
            delete()
            left = shown()
            put(frame="good")
            viewer.close(viewed)
            assert (left, shown()) == ({}, {"frame": "good"}), (left, shown())


def takes_a_delete_back():
    put(frame="good")
    client, viewer = SmbRequests(), SmbRequests()
    viewed, file = viewer.begin("frame", viewer.READ)[0], client.begin("frame")[0]
    client.set(file, 13, b"\1")
    viewer.close(viewed)
    client.set(file, 13, b"\0")
    client.close(file)
    assert shown() == {"frame": "good"}


def saves_onto_an_open_file():
    put(scene="old", part="new")
    client = SmbRequests()
    client.begin("scene", client.READ)
    guard = client.begin("scene", client.READ, shared=3)[0]
    assert client.replace("part", "scene")
    assert shown() == {"scene": "old", "part": "new"}
    client.close(guard)
    assert client.replace("part", "scene") == 0
    assert shown() == {"scene": "new"}


def is_not_shown_its_old_version():
    """Linux would use the old handle for the name's next lookup, and for the next program that opens it."""
    client = SmbRequests()
    for deletes in (False, True):
        put(scene="old", part="new")
        old = client.begin("scene", client.CHANGE)[0]
        if deletes:
            assert client.unlink("scene") == 0
            # So far it is a scratch file.
            client.write(old, b"own")
            client.query(old, ALL_ABOUT_IT)
            assert client.read(old) == b"own"
        assert client.replace("part", "scene") == 0
        assert refusal(client.query, old, ALL_ABOUT_IT), "the name has the old file's attributes"
        assert refusal(client.read, old), "the name has the old file's bytes"
        assert refusal(client.write, old, b"lost") and refusal(client.set, old, ITS_SIZE, bytes(8))
        client.close(old)
        new = client.begin("scene", client.READ)[0]
        client.query(new, ALL_ABOUT_IT)
        assert client.read(new) == b"new"
        client.close(new)


def is_not_shown_what_a_job_has_replaced():
    put(scene="old", part="new")
    client = SmbRequests()
    linuxs, others = (client.begin("scene", rights)[0] for rights in (client.READ, READ_AS_WINDOWS))
    client.query(linuxs, ALL_ABOUT_IT)
    os.rename(node / "part", node / "scene")
    assert refusal(client.query, linuxs, ALL_ABOUT_IT), "the name has the old file's attributes"
    client.query(others, ALL_ABOUT_IT)
    assert client.read(linuxs) == client.read(others) == b"old"


def is_not_shown_what_a_job_has_removed():
    """Linux would give the old handle to a program that saves under that name."""
    client = SmbRequests()
    for remove in (os.unlink, lambda path: os.rename(path, node / "backup")):
        put(scene="old")
        linuxs, others = (client.begin("scene", rights)[0] for rights in (client.CHANGE, READ_AS_WINDOWS))
        remove(node / "scene")
        assert refusal(client.query, linuxs, ALL_ABOUT_IT) == hex(NOT_FOUND), "the name seems to exist"
        client.query(others, ALL_ABOUT_IT)
        assert client.read(linuxs) == b"old"
        client.close(linuxs)
        client.close(others)


def is_not_shown_where_a_link_led():
    """Samba's name for the handle is `v1/scene`, and the client's `latest/scene`."""
    for version in ("v1", "v2"):
        (node / version).mkdir()
        put(**{f"{version}/scene": version, f"{version}/part": version})
    (node / "latest").symlink_to("v1")
    client = SmbRequests()
    opened, moved = (client.begin(f"latest/{it}", client.READ)[0] for it in ("scene", "part"))
    assert client.replace("latest/part", "latest/frame") == 0
    for file in (opened, moved):
        client.query(file, ALL_ABOUT_IT)
    (node / "next").symlink_to("v2")
    os.rename(node / "next", node / "latest")
    assert refusal(client.query, opened, ALL_ABOUT_IT), "the name has the old file's attributes"
    assert refusal(client.query, moved, ALL_ABOUT_IT) == hex(NOT_FOUND)
    # To the client, a delete by another path is a stranger's.
    deleted = client.begin("latest/part", client.READ)[0]
    assert client.unlink("v2/part") == 0
    assert refusal(client.query, deleted, ALL_ABOUT_IT) == hex(NOT_FOUND)
    # Samba finds a name in any case, and the module does not.
    client.query(client.begin("LATEST/SCENE", client.READ)[0], ALL_ABOUT_IT)


def is_not_shown_it_by_another_name():
    """Linux looks a name up through any handle of the file that had it."""
    put(scene="old", part="new")
    os.link(node / "scene", node / "backup")
    client = SmbRequests()
    old, backup = (client.begin(it, client.READ)[0] for it in ("scene", "backup"))
    os.unlink(node / "scene")
    assert refusal(client.query, old, ALL_ABOUT_IT) != hex(NOT_FOUND), "the backup seems to be gone"
    os.rename(node / "part", node / "scene")
    assert refusal(client.query, backup, ALL_ABOUT_IT), "the name has the old file's attributes"
    client.close(old)
    client.query(backup, ALL_ABOUT_IT)


def saves_under_another_name():
    """As `cp` does, which opens and empties the file, and gives up if its query then fails."""
    client = SmbRequests()
    put(scene="old")
    viewed = client.begin("scene", client.READ)[0]
    os.rename(node / "scene", node / "moved")
    saved = client.begin("moved", client.CHANGE, how=client.EMPTY)[0]
    for file in (viewed, saved):
        client.query(file, ALL_ABOUT_IT)
    client.write(saved, b"own")
    client.close(saved)
    put(scene="new")
    save = partial(client.begin, "moved", client.CHANGE, how=client.EMPTY)
    assert refusal(save) and shown() == {"moved": "own", "scene": "new"}
    client.close(viewed)
    save()


def saves_under_a_cached_name():
    """For a second Linux takes the name for the old file, and so asks through that one's handle, if it can read."""
    client = SmbRequests()
    for rights, left in [(client.READ, "new"), (client.CHANGE & ~client.READ, "")]:
        put(scene="old", part="new")
        old = client.begin("scene", rights)[0]
        os.rename(node / "part", node / "scene")
        refusal(partial(client.begin, "scene", client.CHANGE, how=client.EMPTY))
        assert shown() == {"scene": left}
        client.close(old)


def uses_two_shares():
    """One lies within the other, and each has a file of this name at its top."""
    (node / "shot").mkdir()
    put(**{"scene": "outer", "shot/scene": "inner"})
    client = SmbRequests()
    outer = client.tree
    client.join("shot")
    client.begin("scene", client.READ)
    client.tree = outer
    for path in ("shot/scene", "scene"):
        client.query(client.begin(path, client.CHANGE)[0], ALL_ABOUT_IT)


def is_shown_a_name_that_has_gone():
    """Its file is open under another name too. Linux then gives the old handle to a program that opens it."""
    put(scene="old")
    os.link(node / "scene", node / "backup")
    client = SmbRequests()
    old, _ = (client.begin(it, client.CHANGE)[0] for it in ("scene", "backup"))
    os.unlink(node / "scene")
    assert refusal(client.query, old, ALL_ABOUT_IT), "the name seems to exist"


def shows_a_directory_twice():
    """If two names have one number and time of birth, Linux makes up its own numbers, and `cp` takes one file for two."""
    (node / "v1/shot").mkdir(parents=True)
    (node / "latest").symlink_to("v1")
    put(**{"v1/scene": "old"})
    linuxs, others = SmbRequests(), SmbRequests()
    linuxs.process = 7

    def identity(client, path):
        about = client.query(client.begin(path, client.READ)[0], ALL_ABOUT_IT)
        return about[64:72], about[:8]

    def listed(client, path):
        return identity(client, f"{path}/shot")[0], client.entry(path, "shot")[8:16]

    for look, paths in [
        (identity, ["v1", "latest"]),
        (identity, ["v1/shot", "latest/shot"]),
        (listed, ["v1", "latest"]),
    ]:
        assert len({look(linuxs, it) for it in paths}) == 2, f"{paths} are one directory"
        assert len({look(others, it) for it in paths}) == 1
    assert identity(linuxs, "v1/scene") == identity(linuxs, "latest/scene") == identity(others, "v1/scene")
    before = identity(linuxs, "v1/shot")
    os.rename(node / "v1", node / "v2")
    after = identity(linuxs, "v2/shot")
    assert before != after and before[0] == after[0]


def is_not_shown_a_backup_made_through_a_link():
    """The client does not know that its rename has taken the viewer's name too."""
    (node / "v1").mkdir()
    (node / "latest").symlink_to("v1")
    put(**{"v1/scene": "old", "v1/part": "new"})
    client = SmbRequests()
    old = client.begin("v1/scene", client.CHANGE)[0]
    assert client.replace("latest/scene", "latest/backup") == client.replace("v1/part", "v1/scene") == 0
    assert refusal(client.query, old, ALL_ABOUT_IT), "the name has the old file's attributes"


def filters_what_it_has_unlinked():
    """As `(rm scene; filter >scene) <scene` does. Linux finds only the newer of two handles by their name."""
    put(scene="old")
    client = SmbRequests()
    old = client.begin("scene", client.READ)[0]
    assert client.unlink("scene") == 0
    new = client.begin("scene", client.CHANGE, how=client.MAKE)[0]
    client.write(new, client.read(old).upper())
    client.close(new)
    assert shown() == {"scene": "OLD"}
    # By now a program may have got the old handle for the name.
    assert refusal(client.read, old)
    client.begin("scene", client.READ)
    assert refusal(client.read, old)


def rewrites_what_it_has_unlinked():
    """It goes on reading after the new version has been closed."""
    put(scene="old", part="")
    client = SmbRequests()
    old = client.begin("scene", client.READ)[0]
    assert client.unlink("scene") == client.replace("part", "scene") == 0
    assert not refusal(client.read, old), "the old version is out of reach"


def sorts_what_it_has_unlinked():
    """As `(rm scene; sort >scene) <scene` does. Linux sends `fstat` by the name, and wants the old file's number."""
    put(scene="old")
    client = SmbRequests()
    old = client.begin("scene", client.READ)[0]
    number = client.query(old, ALL_ABOUT_IT)[64:72]
    client.unlink("scene")
    refusal(partial(client.begin, "scene", client.CHANGE, how=client.EMPTY))
    named = client.query(client.begin("scene", client.READ)[0], ALL_ABOUT_IT)[64:72]
    assert named == number and client.read(old) == b"old", "the input seems stale"


def is_not_shown_a_backup():
    """An editor keeps the old version under another name. Only its own workstation learns of that."""
    for is_own in (False, True):
        put(scene="old", part="new")
        viewer = SmbRequests()
        editor, old = viewer if is_own else SmbRequests(), viewer.begin("scene", viewer.READ)[0]
        assert editor.replace("scene", f"backup{is_own}") == editor.replace("part", "scene") == 0
        # Another client's rename reaches this server's process by a message.
        for _ in range(10):
            time.sleep(0.02)
            assert bool(refusal(viewer.query, old, ALL_ABOUT_IT)) != is_own, f"by itself: {is_own}"
        assert viewer.read(old) == b"old"
        viewer.close(old)


def is_refused_a_rename():
    """On either of those two errors the client would delete the target."""
    (node / "final").mkdir(0o755)
    put(**{"final/scene": "new", "part": "new", "scene": "old"})
    client = SmbRequests()
    for old, new in [("final/scene", "scene"), ("part", "final/scene")]:
        assert client.replace(old, new) not in (0, ACCESS_DENIED, COLLISION), (old, new)
    assert refusal(client.begin, "final/scene", client.DELETE) == hex(ACCESS_DENIED)


def gets_no_old_handle():
    """On "not found" the client would open the name afresh, and go on."""
    put(scene="old")
    client = SmbRequests()
    file = client.begin("scene", client.CHANGE)[0]
    client.line.close()
    client.connect()
    assert refusal(client.resume, "scene", file) not in (None, hex(NOT_FOUND))
    client.write(client.begin("scene", client.CHANGE)[0], b"new")


def dates_nothing():
    """A close, or a flush, comes after what a job has done to the file's time."""
    client, path, early, late = SmbRequests(), node / "scene", 1_600_000_000, 1_700_000_000
    date = struct.pack("<16xQ16x", (early + 11_644_473_600) * 10**7)
    steps = {
        "write": lambda: client.write(file, b"new"),
        "date": lambda: client.set(file, 4, date),
        "flush": lambda: client.call(client.FLUSH, struct.pack("<H6x16s", 24, file)),
        "job": lambda: os.utime(path, (late, late)),
    }
    cases = {"write job": late, "write job flush": late, "write date job": late}
    for case, moment in (cases | {"write date": early, "date write": early}).items():
        put(scene="old")
        os.chown(path, 7000, 7000)
        file = client.begin("scene", client.CHANGE)[0]
        for step in case.split():
            steps[step]()
        client.close(file)
        assert path.stat().st_mtime == moment, case


def meets_flocks():
    put(counter="0")
    if is_nfs := server.startswith("nfs"):
        client = Nfs(server)
        file = client.open("counter", writes=True)
        lock, unlock = (partial(client.call, "lockf", file, how, c_uint64(-1)) for how in (1, 2))
    else:
        client = SmbRequests()
        file = client.begin("counter", client.READ)[0]
        lock, unlock = (partial(client.lock, file, how) for how in (client.EXCLUSIVE, client.UNLOCKED))
    lock()
    assert not is_free("counter", mode=fcntl.LOCK_SH)
    unlock()
    assert is_free("counter")
    for call, other in [(fcntl.flock, fcntl.lockf), (fcntl.lockf, fcntl.flock)]:
        with open(node / "counter", "r+") as job:
            call(job, fcntl.LOCK_EX)
            assert refusal(lock)
            # Neither is anything left of that try, nor do a job's two kinds meet.
            other(job, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for each in (call, other):
                each(job, fcntl.LOCK_UN)
    lock()
    # libnfs cannot close a file that it has locked.
    unlock() if is_nfs else client.close(file)
    assert is_free("counter")


def shares_a_lock():
    """Two programs of one workstation read under a lock."""
    put(database="rows")
    client = SmbRequests()
    first, second = (client.begin("database", client.READ)[0] for _ in range(2))
    for file in (first, second):
        client.lock(file, client.SHARED, 4)
    client.lock(first, client.UNLOCKED, 4)
    assert not is_free("database", fcntl.lockf) and is_free("database")
    client.lock(second, client.UNLOCKED, 4)
    assert is_free("database", fcntl.lockf)
    for file in (first, second):
        client.lock(file, client.SHARED, 4)
    client.close(first)
    assert not is_free("database", fcntl.lockf)


def shares_a_whole_lock():
    """Two programs read under a lock of all bytes, through one handle."""
    put(database="rows")
    client = SmbRequests()
    file = client.begin("database", client.READ)[0]
    for how in (client.SHARED, client.SHARED, client.UNLOCKED):
        client.lock(file, how)
    assert not is_free("database")
    client.lock(file, client.UNLOCKED)
    assert is_free("database")


def sees_a_change_under_a_time_ahead():
    """Linux's client keeps the bytes that it has while this number stays the same."""
    client, ahead, numbers = BareNfs(), int(time.time()) + 3600, set()
    for text in ("old", "new"):
        put(plate=text)
        os.utime(node / "plate", (ahead, ahead))
        numbers.add(client.compound(client.at(client.open("plate")), words(GETATTR, 1, CHANGE_NUMBER)))
        # The kernel's clock may tick as seldom as that.
        time.sleep(0.02)
    assert len(numbers) == 2


def writes_its_old_page():
    """While a viewer has the file open, Linux gives a new writer the page that it has, and sends all of it."""
    put(scene="old old")
    client = Nfs(server)
    page = client.read(client.open("scene"))
    put(scene="job job")
    refusal(client.write, client.open("scene", writes=True), 0, b"own" + page[3:])
    assert shown()["scene"].endswith("job"), "the old bytes are back"


def list_on(client, directory, take=len):
    """Asks for names, and shows them to `take`, until Samba refuses. Returns that refusal."""
    while not (end := refusal(lambda: take(entries(client.list(directory))))):
        pass
    return end


def lists_damage():
    client = SmbRequests()
    end = list_on(client, client.begin("shot", client.READ)[0])
    assert end == hex(IO_DEVICE_ERROR), f"the listing seems whole: {end}"
    assert list_on(client, client.begin("", client.READ)[0]) == hex(NO_MORE_FILES)


def lists_damage_for_linux():
    """That client takes the status of a later reply for the end. Its program gets EIO at an entry without a name."""
    client = SmbRequests()
    client.process = 7
    directory = client.begin("shot", client.READ)[0]
    while "" not in entries(client.list(directory)):
        pass


def entries(reply):
    """The sizes in one reply of a listing, by name."""
    step, size, length = struct.unpack_from("<I36xQ12xI", reply)
    return {reply[64 : 64 + length].decode("utf-16le"): size} | (entries(reply[step:]) if step else {})


def lists_a_damaged_file():
    """`tar` does not open a file that seems empty."""
    client = SmbRequests()
    # Only once root has looked it up does the kernel know the name.
    for _ in range(2):
        sizes = {}
        assert list_on(client, client.begin("shot", client.READ)[0], sizes.update) == hex(NO_MORE_FILES)
        assert sizes.pop("frame", 0), "the listing seems whole"
        assert len(sizes) == 302 and not any(sizes.values())
        assert refusal(client.begin, "shot/frame", client.READ) not in (None, hex(NOT_FOUND))
        assert refusal(os.stat, node.with_name("0") / "shot/frame")


def lists_across_a_cut():
    """Linux takes any failure after the first reply for the end."""
    put(**{f"frame{number}": "" for number in range(200)})
    client = SmbRequests()
    directory = client.begin("", client.READ)[0]
    client.list(directory)
    client.line.close()
    client.connect()
    assert not refusal(client.list, directory), "the listing has ended early"


def reads_unopened():
    """Ganesha opens the file by itself for such reads, and tries to close it every second."""
    (node / "plate").write_bytes(b"7" * (1 << 20))
    socket.setdefaulttimeout(30)
    client = BareNfs()
    file, end = client.open("plate"), time.monotonic() + 3

    def read(_):
        while time.monotonic() < end:
            assert client.read(file) == b"7" * (1 << 19)

    list(ThreadPoolExecutor(4).map(read, range(4)))


def is_asked_for_its_writes():
    """Linux 6.12 keeps a write in its cache past the unlock, and sends it at a break."""
    socket.setdefaulttimeout(30)
    client = CachingSmb()
    for count, call in [(1, fcntl.lockf), (1 << 63, fcntl.flock)]:
        put(counter="0")
        file = client.open("counter")
        client.lock(file, client.EXCLUSIVE, count)
        client.lock(file, client.UNLOCKED, count)
        assert not is_free("counter", call), "a job has overtaken the write"
        assert client.next_break() == file
        client.write(file, b"1")
        assert not is_free("counter", call), "a job has overtaken the next write"
        client.answer(file)
        client.outcomes(1)
        assert is_free("counter", call) and shown() == {"counter": "1"}
        # A lock for reading ends at once, and a close ends any.
        client.lock(file, client.SHARED, count)
        client.lock(file, client.UNLOCKED, count)
        assert is_free("counter", call)
        client.lock(file, client.EXCLUSIVE, count)
        client.lock(file, client.UNLOCKED, count)
        client.close(file)
        assert is_free("counter", call)
        client.breaks.clear()


def locks_again_at_once():
    """Through the same handle, and through another. The cached write may come through either."""
    socket.setdefaulttimeout(30)
    put(counter="0")
    client, stranger = CachingSmb(), SmbRequests()
    first, second = client.open("counter"), client.open("counter")
    client.lock(first, client.EXCLUSIVE)
    client.write(second, b"1")
    assert refusal(stranger.write, stranger.begin("counter", stranger.CHANGE)[0], b"7")
    for file in (first, second):
        client.lock(first, client.UNLOCKED)
        client.send(client.header(client.LOCK) + locking(file, client.EXCLUSIVE))
        assert client.next_break() == first
        client.answer(first)
        assert client.outcomes(2)[client.LOCK] == 0
        assert not is_free("counter") and not is_free("counter", fcntl.lockf)


def writes_after_its_unlock():
    """With `nolease`, Linux 6.12 does not show that it would answer a break."""
    put(counter="0")
    client = SmbRequests()
    file = client.begin("counter", client.CHANGE)[0]
    client.lock(file, client.EXCLUSIVE, 1)
    client.lock(file, client.UNLOCKED, 1)
    with open(node / "counter", "r+") as job:
        fcntl.lockf(job, fcntl.LOCK_EX)
        os.write(job.fileno(), b"7")
    refusal(client.write, file, b"1")
    assert shown() == {"counter": "7"}, "it has overwritten the job's work"


def keeps_its_flock():
    """Linux lets programs share a handle, and unlocks that when any of them closes the file. Each open queries it."""
    put(counter="0")
    client = SmbRequests()

    def by(process, call, *arguments):
        client.process = process
        return refusal(call, file, *arguments)

    file = client.begin("counter", client.CHANGE)[0]
    for holder, other in [(0, 1), (1, 2)]:
        for releaser in (holder, 9):
            assert not by(holder, client.query, ALL_ABOUT_IT) and not by(other, client.query, ALL_ABOUT_IT)
            assert not by(holder, client.lock, client.EXCLUSIVE)
            assert by(other, client.lock, client.EXCLUSIVE)
            by(other, client.lock, client.UNLOCKED)
            assert not is_free("counter"), "a job has the lock too"
            assert not by(releaser, client.lock, client.UNLOCKED) and is_free("counter")
    # A shell opens the file, has `flock 9` lock it, and closes it.
    assert not by(3, client.query, ALL_ABOUT_IT) and not by(4, client.lock, client.EXCLUSIVE)
    assert not by(3, client.lock, client.UNLOCKED) and is_free("counter")


def leaves_its_flock_to_an_heir():
    """The child calls `fstat`, and is the last to close. Another program keeps the handle open."""
    put(counter="0")
    client = SmbRequests()
    file = client.begin("counter", client.CHANGE)[0]
    client.lock(file, client.EXCLUSIVE)
    client.process += 1
    client.query(file, ALL_ABOUT_IT)
    refusal(client.lock, file, client.UNLOCKED)
    assert is_free("counter"), "the lock has stayed"


def loses_its_flock():
    """The same by a client that trusts its cache, so that the second program's open sends nothing."""
    put(counter="0")
    client = SmbRequests()
    file = client.begin("counter", client.CHANGE)[0]
    client.lock(file, client.EXCLUSIVE)
    client.process += 1
    client.lock(file, client.UNLOCKED)
    assert not is_free("counter"), "a job has the lock too"


globals()[name]()
