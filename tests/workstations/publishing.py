"""What clients get while jobs on another node publish, move and rewrite files.

Usage: publishing.py NAME FARM_DIR DISK_URL (NFS_URL | SMB_CONF)
"""

import errno
import os
import subprocess
import sys
import time
from pathlib import Path

from clients import BareNfs, Smb, words
from single_requests import NfsRequests, SmbRequests, nanoseconds

name, farm, _, server = sys.argv[1:]
node = Path(farm) / "mnt/1"
node.chmod(0o777)
os.umask(0)
DENIED, EXISTS, SHARE_DENIED = errno.EACCES, errno.EEXIST, 10015
COLLISION = "0xc0000035"


def refusal(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    except RuntimeError as error:
        return str(error)
    return None


def put(**files):
    for name, text in files.items():
        (node / name).write_text(text)


def shown(directory=node):
    return {it.name: it.read_text() for it in directory.iterdir()}


def job(script, user=0):
    return subprocess.Popen(script, shell=True, cwd=node, user=user)


def empties_nothing_new():
    """A stranger saves to the name that a colleague's job is about to publish."""
    (node / "frames").mkdir(0o755)
    os.chown(node / "frames", 1001, 1001)
    client = NfsRequests(1000)
    frames = client.open("frames")
    for number in range(40):
        renderer = job(f"umask 77; printf pixels >frames/part; mv frames/part frames/{number}", 1001)
        while renderer.poll() is None:
            assert refusal(client.begin, frames, f"{number}", client.FOR_WRITING, client.EMPTIED) == DENIED
    assert set(shown(node / "frames").values()) == {"pixels"}


def empties_nothing_readable():
    put(opened="scene", read="scene")
    for name in ["opened", "read"]:
        (node / name).chmod(0o644)
    client = NfsRequests(1000)
    top = client.open("")
    client.begin(top, "opened", client.FOR_READING)
    said = [
        refusal(client.begin, top, "opened", client.FOR_WRITING, client.EMPTIED),
        refusal(client.begin, top, "read", client.FOR_READING, client.EMPTIED),
    ]
    assert (said, shown()) == ([DENIED] * 2, {"opened": "scene", "read": "scene"}), (said, shown())
    (node / "opened").chmod(0o666)
    client.begin(top, "opened", client.FOR_WRITING, client.EMPTIED)
    assert shown()["opened"] == ""


def empties_nothing_exclusively():
    """As for `fopen` with "wx"."""
    put(scene="scene")
    client = NfsRequests(1000)
    said = refusal(client.begin, client.open(""), "scene", client.FOR_WRITING, client.NEW_AND_EMPTIED)
    assert (said, shown()) == (EXISTS, {"scene": "scene"}), (said, shown())
    client.begin(client.open(""), "new", client.FOR_WRITING, client.NEW_AND_EMPTIED)
    assert shown() == {"scene": "scene", "new": ""}


def takes_no_successor():
    """The client has both versions open, and means the old one."""
    client = SmbRequests()
    for change in [client.delete, lambda file: client.move(file, "rejected")]:
        put(scene="old", scene_v2="new")
        old, new = (client.begin(it)[0] for it in ["scene", "scene_v2"])
        (node / "scene").rename(node / "aside")
        (node / "scene_v2").rename(node / "scene")
        assert refusal(change, old)
        client.close(new)
        refusal(client.close, old)
        assert shown() == {"aside": "old", "scene": "new"}
        (node / "aside").unlink()


def takes_no_new_directory():
    client = SmbRequests()
    (node / "shot").mkdir()
    old = client.begin("shot")[0]
    (node / "shot").rename(node / "aside")
    (node / "shot").mkdir()
    assert refusal(client.move, old, "rejected") and refusal(client.delete, old)
    assert sorted(os.listdir(node)) == ["aside", "shot"]


def takes_no_successors_stream():
    client = Smb(server)
    client.save("scene:notes", b"old")
    client.save("draft:notes", b"new")
    requests = SmbRequests()
    old = requests.begin("scene")[0]
    (node / "scene").rename(node / "aside")
    (node / "draft").rename(node / "scene")
    assert refusal(requests.delete, old)
    assert client.load("scene:notes") == b"new"
    client.unlink("scene:notes")
    assert refusal(client.load, "scene:notes")


def takes_forks_along():
    client = Smb(server)
    client.save("scene:AFP_Resource", b"icon")
    client.rename("scene", "final")
    assert sorted(os.listdir(node)) == ["._final", "final"]
    subprocess.run(["chmod", "666", *node.iterdir()], check=True)
    # Samba removes only a fork that is empty.
    requests = SmbRequests()
    fork = requests.begin("final:AFP_Resource", requests.CHANGE | requests.DELETE)[0]
    requests.set(fork, 20, bytes(8))
    requests.delete(fork)
    assert os.listdir(node) == ["final"]
    client.save("final:AFP_Resource", b"icon")
    client.unlink("final")
    assert not os.listdir(node)


def takes_vetoed_folders_along():
    (node / "shot/.AppleDouble").mkdir(parents=True)
    put(**{"shot/.DS_Store": "view", "shot/.AppleDouble/.Parent": "fork"})
    subprocess.run(["chmod", "-R", "a+rwX", node], check=True)
    client = SmbRequests()
    client.delete(client.begin("shot")[0])
    assert not os.listdir(node)


def held(change):
    """The test holds the client's call within the node, and meanwhile changes `shot` or replaces the node."""
    (node / "shot").mkdir()
    put(**{"shot/scene": "old", "part": "new"})
    client = SmbRequests()
    said = refusal(change, client, client.begin("shot/scene")[0])
    print("told", {None: "done", COLLISION: "taken"}.get(said, "no"), sorted(shown(node / "shot").items()))


def deletes_held():
    held(SmbRequests.delete)


def renames_held():
    held(lambda client, file: client.move(file, "shot/final"))


def deletes_without_module():
    put(scene="scene")
    client = SmbRequests()
    file = client.begin("scene")[0]
    assert refusal(client.move, file, "final") and refusal(client.delete, file)
    assert shown() == {"scene": "scene"}


def times():
    """Each kind of reply that has the time of writing, while another client has had the file open since before."""
    viewer, client = SmbRequests(), SmbRequests()
    (node / "shot/frames").mkdir(parents=True)
    put(**{"shot/scene": "take 1"})
    for name in ["scene", "frames"]:
        path = node / "shot" / name
        viewed = viewer.begin(f"shot/{name}")[0]
        for moment in [1_700_000_000_123_456_700, 1_600_000_000_000_000_100]:
            os.utime(path, ns=(moment, moment))
            file, at_open = client.begin(f"shot/{name}")
            replies = {"open": at_open, "listing": nanoseconds(client.entry("shot", name), 24)}
            for kind, number in [("basic", 4), ("all", 18), ("network", 34)]:
                reply = client.query(file, number)
                replies |= {
                    kind: nanoseconds(reply, 16),
                    f"viewer's {kind}": nanoseconds(viewer.query(viewed, number), 16),
                }
                assert min(nanoseconds(reply, offset) for offset in [0, 8, 24]) >= 1_600_000_000 * 10**9, kind
            replies["close"] = client.end(file)
            assert set(replies.values()) == {path.stat().st_mtime_ns} == {moment}, (name, replies)


def one_handle():
    """Each name has an inode of its own in the gateway's kernel."""
    put(scene="mine")
    first, second = NfsRequests(1000), NfsRequests(1001)
    top, handle = first.open(""), first.open("scene")
    first.begin(top, "scene", first.FOR_READING, denied=first.FOR_WRITING)
    os.link(node / "scene", node / "linked")
    (node / "scene").rename(node / "approved")
    for name in ["linked", "approved"]:
        assert second.open(name) == handle, name
        assert refusal(second.begin, top, name, second.FOR_WRITING, second.EMPTIED) == SHARE_DENIED, name
    assert shown() == {"linked": "mine", "approved": "mine"}


def one_handle_while_moved():
    client, watcher = NfsRequests(), NfsRequests()
    shots = [f"shot{it}" for it in range(20)]
    for place in ["final", *(f"wip/{it}" for it in shots)]:
        (node / place).mkdir(parents=True)
    handles = {shot: client.open(f"wip/{shot}") for shot in shots}
    for shot in shots:
        mover = job(f"mv wip/{shot} final")
        while mover.poll() is None:
            for place in ["wip", "final"]:
                refusal(watcher.open, f"{place}/{shot}")
        assert watcher.open(f"final/{shot}") == handles[shot], shot
        client.begin(handles[shot], "notes", client.FOR_WRITING, client.EMPTIED)
        assert (node / "final" / shot / "notes").exists()


def lists_held():
    """The test holds the server's lookup of the link, and meanwhile removes that."""
    (node / "frames").mkdir()
    (node / "frames/claim").symlink_to("frame")
    list_when_told()


def lists_two_held():
    """The same with a file, whose node then dies. Nobody else has seen it."""
    frames = Path(farm) / "mnt/2/frames"
    frames.mkdir()
    for name in ["claim", "frame"]:
        (frames / name).touch()
    assert b"frame" in list_when_told()


def list_when_told():
    client = BareNfs()
    frames = client.open("frames")
    print("ready")
    while not (node / "go").exists():
        time.sleep(0.01)
    return client.compound(client.at(frames), words(client.READDIR, 0, 0, 0, 0, 1 << 16, 1 << 16, 0))


def opens_while_published():
    put(preview="pixels")
    if server.startswith("nfs"):
        client = NfsRequests()
        top = client.open("")
        look = lambda: client.begin(top, "preview", client.FOR_READING)
    else:
        client = SmbRequests()
        look = lambda: client.close(client.begin("preview", client.READ)[0])
    publisher = job("for _ in $(seq 150); do echo pixels >part; mv part preview; done")
    while publisher.poll() is None:
        look()


if __name__ == "__main__":
    globals()[name]()
