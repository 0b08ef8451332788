"""What the judge allows on a mount with `--rejoin`.

A client asks its mount three times a second, and after each error, whether it is barred. If the successor says no, the client has *gone on*,
and is judged as if its node had never failed: it may have lost nothing, and have seen nothing that was lost. Any other client, such as one that the successor has killed, is judged
as one of a mount that died at that takeover. An upgrade is no takeover, and excuses nothing.
"""
import collections, errno

Takeover = collections.namedtuple("Takeover", "name mount start at")
DURABLE = set("symlink noreplace exchange link mkdir rmdir unlink rename publish delete move set".split())  # as soon as they return
SHARED_WRITABLE = ("data/mapped", "data/pinned", "data/lock")  # the files that some client opens for both reading and writing


def takeovers(events, faults, note):
    """Each time that a mount's node was replaced, with the start of the fault that caused it."""
    found = []
    for served in events["served"]:
        mounts = [e for e in events["mount"] if e["node"] == served["node"]]
        for number, (mount, following) in enumerate(zip(mounts, mounts[1:] + [dict(start=float("inf"))]), 1):
            name, upgrades = f"{served['node']}-{number}", set()
            for at in [t for t in served["times"] if mount["start"] < t < following["start"]][1:]:
                causes = [f for f in faults if name in f["mounts"] and f["start"] < at < f["at"] + 5 and f["start"] not in upgrades]
                if upgrade := next((f for f in causes if f["kind"] == "upgrade" and at < f["at"]), None):
                    upgrades.add(upgrade["start"])
                    continue
                near = [f for f in faults if f["start"] < at < f["at"] + 5]
                note("F4 F17", causes, "a node was replaced with no fault of its own", name, at, *near)
                found.append(Takeover(f"{name} until {at:.2f}", name, min([f["start"] for f in causes or near] + [at - 3] * (not causes)), at))
    return found


def last_asked(calls):
    """When a client last asked whether it was barred, and was not."""
    return max((c.t0 for c in calls if c.op == "barred" and not c.err), default=0)


def fate(calls, takeovers, loss):
    """The first takeover after which a client was not seen to go on, if it was at work near one."""
    asked = last_asked(calls)
    return next((t for t in takeovers if calls and asked < t.at and calls[0].t0 < t.at and calls[-1].t1 > t.start - loss), None)


def known_error(c, takeovers, is_change, opened):
    """Names the two known errors that bar nobody: a change that was under way, and an old descriptor of a file that a barred job could store to."""
    if c.err == errno.EIO and is_change and any(c.t0 < t.at and t.start < c.t1 for t in takeovers): return "EIO from a change that was under way at a takeover"
    if c.err in (errno.ESTALE, errno.EFAULT) and c.obj.startswith(SHARED_WRITABLE) and any(opened.get(c.obj, c.t0) < t.at and t.start < c.t1 for t in takeovers): return "a descriptor from before a takeover is stale"
