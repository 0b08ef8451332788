"""Judges the records of `check.py` against tests/promises/list.md. It knows nothing of the file system, and excuses none of its documented limits.

A crash allows two things only. A change that failed may or may not have happened. A change that returned less than LOSS seconds before its
node was struck, and that was neither confirmed nor seen on another node, may be lost. Every other change is *firm* from when it returned.
"""
import bisect, collections, errno, glob, itertools, json, math, os
from errno import EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, EPERM
import jobs, successors

LOSS, DYING, HANG, UNTOUCHED, RECOVERY, NEVER = 1, 1, 30, 0.1, 2.5, math.inf
DEAD, SURE = {errno.ENOTCONN, errno.ECONNABORTED, errno.EIO}, {"save", "frame", "create", "O_SYNC", "bump"}  # a SURE change includes its close or sync
CHANGES = SURE | set("truncate append pwrite store symlink noreplace exchange link mkdir rmdir unlink rename publish delete move set".split()) | {"direct read"}
WAYS = dict(fresh="C1", audit="C1", read="C2", direct="C2", seek="C3", fstat="C3", stat="C3", sendfile="C4", splice="C4", aio="C4", io_uring="C4", mmap="C5")
GATED = WAYS.keys() - {"seek", "fstat", "stat", "mmap"} | {"direct read"}  # what passes the read gate
KINDS = {"cut": "P3", "long-cut": "P1", "pair-cut": "P2", "disk-crash": "P4", "disk-stall": "P4", "disk-cut": "P4", "failover": "P5"}
fates = collections.defaultdict(collections.Counter)  # for each job, how often a takeover barred it, and how often it went on
seen, kinds, broken, examples, unset = collections.Counter(), collections.Counter(), collections.defaultdict(collections.Counter), {}, []
SPACE = dict(finish="S1", reread="S2", mine="S2", free="S2", settle="S3")  # calls that a full volume may not refuse


class Broken(Exception):
    """The cluster failed so that a round could not go on."""


class Call:
    __slots__ = "op obj t0 t1 err arg val job mount end firm confirmed failing last asked".split()
    def __repr__(c): return f"{c.job}@{c.mount} {c.op}({c.obj}, {c.arg}) [{c.t0:.4f}, {c.t1:.4f}] = {errno.errorcode.get(c.err, 'killed') if c.err else str(c.val)[:160]}"


def note(promises, ok, kind, *evidence):
    for p in {q for p in promises.split() for q in (p, also.get(p, p))}:
        seen[p] += 1
        if not ok: broken[p][kind] += 1
    if not ok: kinds[kind] += 1
    if not ok and len(examples.setdefault(kind, [])) < 3: examples[kind].append(f"round {os.path.basename(here)}: " + "\n          ".join(map(str, evidence)))


def read_note(r, need, promises, ok, kind, *evidence):
    """A read that must show the change `need`. Which promises that is about depends on what befell the two nodes."""
    where = ", on a paused, cut-off or dead node" if r.failing else ", after the last crash" if r.job == "audit" else ""
    if r.op in ("dotdot", "getcwd"): return note(promises, ok, kind, r, *evidence, f"must show {need}")  # these go wrong with no fault
    if need and r.mount != need.mount and r.t0 > struck.get(need.mount, NEVER) and not r.failing:
        if safe[need.mount] == NEVER: promises, where = promises + " D10", where + ", the writer's node having left cleanly"
        elif need.confirmed: promises += " B10 B1" + " D1" * (r.job == "audit") + " D3" * (need.op in ("store", "O_SYNC", "direct read"))
        else: promises += " B10 D5 D6"
    note(promises + " B10 F2" * r.failing, ok, kind + where, r, *evidence, *[f"must show {need}"] * bool(need))


def latest(changes):
    """Returns a function that gives, of the changes that were firm before a time, the one that began last."""
    firm = sorted((w for w in changes if w.firm < NEVER), key=lambda w: w.firm)
    times, best = [w.firm for w in firm], list(itertools.accumulate(firm, lambda a, b: max(a, b, key=lambda w: w.t0)))
    return lambda t: best[i - 1] if (i := bisect.bisect_left(times, t)) else None


def cut_short(r, size): return r.last and size and size % 4096 == 0  # POSIX lets a read that meets an error return its first part
def fell_together(w, r):
    """Whether a change failed at a takeover of the reader's own node, after which the reader did not go on."""
    return w.err == errno.EIO and any(t.name == r.mount and t.mount == w.mount.split()[0] and w.t0 < t.at and t.start < w.t1 for t in takeovers)


def went_on(w, r):
    """Whether a change failed at a takeover of the reader's own node, after which the reader went on."""
    return w.err == errno.EIO and any(t.mount == r.mount.split()[0] == w.mount.split()[0] and w.t0 < t.at and t.start < w.t1 and r.t0 < t.at < r.asked for t in takeovers)


def witness(w, r):
    if w and w.t0 < r.t1 and (w.mount != r.mount and not fell_together(w, r) and not r.failing or went_on(w, r)): w.firm = min(w.firm, max(w.end, r.t1))


def register(changes, reads, first, promises, what):
    """Each read gives the value of a change that had begun, and that no later change had firmly replaced."""
    by = collections.defaultdict(list)
    for w in sorted(changes, key=lambda w: w.t0): by[w.arg[0]].append(w)
    for r, v in reads:
        if v != first and len(by.get(v, ())) == 1: witness(by[v][0], r)
    index, last = {v: ([w.t0 for w in ws], list(itertools.accumulate((w.end for w in ws), max))) for v, ws in by.items()}, latest(changes)
    for r, v in reads:
        need, (starts, ends) = last(r.t0), index.get(v, ([], []))
        i = bisect.bisect(starts, r.t1)
        ok = (v == first and not need) or (i > 0 and ends[i - 1] >= (need.t0 if need else 0))
        read_note(r, need, promises(r), ok, f"{what}: {'stale' if i or v == first else 'invented'}, by {r.op}", *([] if ok else [f"gave {v}, of {by.get(v, [])[:i][-1:]}"]))


def cells(calls):
    reads = [r for r in calls if r.op in WAYS and not r.err]
    for cell, how in {(w.arg[1], w.op) for w in calls if w.op in CHANGES}:
        promises = lambda r: f"B9 {WAYS[r.op]}" + " C7" * ("written" not in r.obj) + " C6" * (cell == jobs.BACKDATED)
        register([w for w in calls if w.op in CHANGES and w.arg[1] == cell], [(r, r.val[cell] if cell < len(r.val) else None) for r in reads if cell < len(r.val) or not cut_short(r, 512 * len(r.val))], 1, promises, f"{how} to a {calls[0].obj[5:].split('.')[0]} file")


def saves(calls):
    steps, appends = [c for c in calls if c.op in ("save", "truncate")], [c for c in calls if c.op == "append"]
    by, starts, began = {w.arg[0]: w for w in steps + appends}, [s.t0 for s in steps], [a.t0 for a in appends]
    last, last_save, ends = latest(steps), latest([s for s in steps if s.op == "save"]), list(itertools.accumulate((a.end for a in appends), max))
    for r in (c for c in calls if c.op in WAYS and not c.err):
        need, base, data = last(r.t0), last_save(r.t0), r.val if isinstance(r.val, list) else []
        size, since = r.val if isinstance(r.val, int) else sum(n for _, n in data), need.t0 if need else 0
        others = [s for s in steps[max(0, bisect.bisect_left(starts, since) - 3):bisect.bisect(starts, r.t1)] if s is not need and s.end > since]
        added = appends[bisect.bisect(ends, since):bisect.bisect(began, r.t1)]
        most = max(s.arg[1] if s else 0 for s in [need, *others]) + 64 * len(added)
        least = min(s.arg[1] if s and (s is need or s.op == "truncate") else 0 for s in [need, *others]) + 64 * sum(not others and a.firm < r.t0 and a.t0 > (need.t1 if need else 0) for a in added)
        racing = {s.op for s in others if s.end > r.t0}
        when, promises = f"during a {max(racing)}" if racing else "with no save or truncate under way", f"{'C11' if racing else 'B9'} {WAYS[r.op] * (not racing)}"
        if racing and r.op in ("sendfile", "splice"): continue  # they lend pages, which a truncate clears on any file system
        zeros = [i for i, (tag, _) in enumerate(data) if tag == 0]
        if data: note("B3 A2", all(tag in by or tag == 0 for tag, _ in data), f"saves: bytes that nobody wrote, by {r.op}", r)
        if zeros: why = f"zeros {'at the end' if zeros == [len(data) - 1] else 'in the middle'}"
        elif any(base and tag in by and by[tag].end < base.t0 for tag, _ in data): why = "bytes of an older save"
        elif size < least and cut_short(r, size): why = None
        elif not least <= size <= most: why = f"too {'large' if size > most else 'small'} a size"
        elif data and need and not others and need.arg[1] and data[0] != [base.arg[0], need.arg[1]]: why = "not the last save"
        else: why = None
        verdict = promises + " B3" * bool(zeros), not why, f"saves: {why}, by {r.op}, {when}"
        evidence = [f"size {size}, allowed {least} to {most}", *others[:3]] if why else []
        if zeros or size > most: note(*verdict, r, *evidence, f"must show {need}")  # too much, so nothing was lost
        else: read_note(r, need, *verdict, *evidence)


def logs(calls):
    final = next((c.val for c in calls if c.op == "audit" and not c.err), None)
    if final is None: return
    appends, layout = [c for c in calls if c.op == "append"], [tag for tag, n in final for _ in range(n // 8)]
    by, count, end, what = {a.arg[0]: a for a in appends}, collections.Counter(layout), {tag: 8 * i + 8 for i, tag in enumerate(layout)}, "RWF_APPEND beside O_APPEND" if "flag" in calls[0].obj else "log"
    reads = [c for c in calls if c.op in WAYS and c.op != "audit" and not c.err]
    for r in reads:
        for tag, _ in r.val if isinstance(r.val, list) else []: witness(by.get(tag), r)
    note("B3 A2", all(tag in by for tag in count), f"{what}: bytes that nobody wrote", [x for x in final if x[0] not in by][:5])
    firm = sorted((a for a in appends if a.firm < NEVER and a.arg[0] in end), key=lambda a: a.firm)
    times, best = [a.firm for a in firm], list(itertools.accumulate(firm, lambda a, b: max(a, b, key=lambda w: end[w.arg[0]])))
    last = lambda t: best[i - 1] if (i := bisect.bisect_left(times, t)) else None
    for a in appends:
        n, need = count[a.arg[0]], last(a.t0)
        note("C13" + " B9" * (a.firm < NEVER) + " B1" * a.confirmed, n or a.firm == NEVER, f"{what}: {'a confirmed' if a.confirmed else 'an'} append is lost", a)
        if n: note("C13 B2", n == a.arg[1] // 8 and (not need or end[need.arg[0]] < end[a.arg[0]]), f"{what}: an append is torn, doubled or out of order", a, n * 8, need)
    for c in calls:
        if c.op == "offset" and not c.err and c.arg in end: note("C13", c.val == end[c.arg], "log: the offset after an O_APPEND write is not that write's end", c, f"ends at {end[c.arg]}")
    for r in reads:
        need, got = last(r.t0), [tag for tag, n in r.val for _ in range(n // 8)] if isinstance(r.val, list) else None
        size = r.val if got is None else r.arg + 8 * len(got)
        doubtful = r.mount in struck and r.t1 > safe[r.mount]  # it may have seen its own node's appends, which were then lost
        read_note(r, need, f"B9 {WAYS[r.op]}", not need or size >= end[need.arg[0]] or len(got or []) == 4096 or got and cut_short(r, size), f"log: ends early, by {r.op}" + " with SIGBUS, where a read then worked" * (got is not None and r.val[-1:] == [[0, 0]]))
        if not doubtful: note("C11 D5", size <= 8 * len(layout) and (not got or got == layout[r.arg // 8:size // 8]), f"log: not what it finally holds, by {r.op}", r)


def outcomes(state, c, held):
    """The states that can follow if the call takes effect now. A `link` takes two steps, as in the kernel; `held` is what its first found."""
    (tag, i, j), op = c.arg, c.op
    a, b, s = state[i], state[j], list(state)
    if op in ("lstat", "readlink", "listed"):
        answer = bool(a) if op == "listed" else None if not a else a[0] if op == "lstat" else a[1:] if a[0] == "s" else EINVAL
        return [state] if answer == (c.val if not c.err else None if c.err == ENOENT else c.err) else []
    if op in ("create", "mkdir", "symlink"): errors, s[i] = {EEXIST: a}, dict(create="f", mkdir="d", symlink="s")[op] + str(tag)
    elif op == "unlink": errors, s[i] = {ENOENT: not a, EISDIR: a and a[0] == "d"}, None
    elif op == "rmdir": errors, s[i] = {ENOENT: not a, ENOTDIR: a and a[0] != "d"}, None
    elif op == "exchange": errors, s[i], s[j] = {ENOENT: not a or not b}, b, a
    elif op == "link": errors, s[j] = {ENOENT: not held or held not in state, EEXIST: b, EPERM: held and held[0] == "d"}, held
    else:
        errors = {ENOENT: not a, EEXIST: b} if op == "noreplace" else {ENOENT: not a, EISDIR: a and b and a[0] != "d" == b[0], ENOTDIR: a and b and a[0] == "d" != b[0]}
        if a != b: s[i], s[j] = None, a
    return [state] * bool(errors.get(c.err)) if c.err in jobs.ANSWERS else [] if any(errors.values()) else [tuple(s)]


def order(ops, grace=0):
    """Looks for one order of the calls, within their times, that explains every answer. Returns the calls that it could explain, and what stopped it."""
    events = sorted([(c.t0, 0, k) for k, (c, _) in enumerate(ops)] + [(c.end + grace * (c.err == -1), 1, k) for k, (c, _) in enumerate(ops)])
    worlds, pending, explained = {((None,) * 4, frozenset())}, set(), []
    for _, returns, k in events:
        if not returns: pending.add(k); continue
        (c, optional), todo, reached, after = ops[k], list(worlds), set(worlds), set()
        while todo and len(reached) < 300000:
            state, done = todo.pop()
            if (k, True) in done or optional: after.add((state, frozenset(x for x in done if x[0] != k)))
            if (k, True) in done: continue
            steps, moves = dict(done), []
            for p in pending:
                if steps.get(p) is True: continue
                if ops[p][0].op == "link" and p not in steps: moves.append((state, done | {(p, state[ops[p][0].arg[1]])})); continue
                new = [(s, done - {(p, steps.get(p))} | {(p, True)}) for s in outcomes(state, ops[p][0], steps.get(p))]
                if new and (ops[p][0].op not in CHANGES or ops[p][0].err in jobs.ANSWERS): moves = new; break  # it changes nothing, so it may as well go now
                moves += new
            for move in moves:
                if move not in reached: reached.add(move), todo.append(move)
        if todo or not after: return explained, (c, "the search gave up" if todo else f"no order explains a {c.op}", list({s for s, _ in worlds})[:4])
        worlds = after; pending.remove(k), explained.append(ops[k])
    return explained, None


def names(calls):
    """The calls on one group of four names. A group is judged up to its first contradiction."""
    ops, unsure = [], set()
    for c in sorted(calls, key=lambda c: c.t1):
        optional = c.op in CHANGES and c.err not in jobs.ANSWERS and c.firm == NEVER
        if optional or (not c.err or c.err in jobs.ANSWERS) and (c.mount not in unsure or c.firm < NEVER and not c.err): ops.append((c, optional))
        if optional and c.mount in struck and c.t1 > safe[c.mount]: unsure.add(c.mount)  # it may see this change, which is then lost
    explained, stop = order(ops)
    if stop and (killed := [o for o, _ in ops if o.err == -1 and o.end < stop[0].t1]) and (not (again := order(ops, 10))[1] or again[1][0].t1 > stop[0].t1):
        note("F7 N1", False, "names: a call took effect after its killed process was gone", stop[0], f"could have been {stop[2]}", *killed[-4:])
        explained, stop = again
    for c, optional in explained:
        note("N1 C8 C9 B9" + " N2" * (c.op == "exchange") + " B2 A1" * (optional or c.job == "audit") + " B10 F2" * c.failing + " D7" * (c.job == "audit"), True, "")
    if stop: note("N1 C8 C9 B9", False, f"names: {stop[1]}", stop[0], f"could have been {stop[2]}", *[o for o, _ in ops if o.t0 < stop[0].t1 and o.end > stop[0].t0 - 0.05][-14:])


def tagged(calls):
    """A file that is made once, and may be overwritten and deleted. A change that found it absent counts as a read."""
    what, absent = calls[0].obj.split("/")[0], [[0, 0]]
    changes, reads = [c for c in calls if c.op in CHANGES and c.val != absent], [c for c in calls if not c.err and (c.op == "fresh" or c.val == absent)]
    promises, size = dict(series=("B9 C1 C8 C9", 8000), handle=("N13", 6000))[what]
    for r in (r for r in reads if r.val != absent and not r.last):
        note(promises, [n for _, n in r.val] == [size] or any(w.op != "delete" and w.t0 < r.t1 and r.t0 < w.firm for w in changes), f"{what}: a file is not whole", r, *changes[-4:])
    register(changes, [(r, r.val[0][0]) for r in reads if len(r.val) == 1], 0, lambda r: promises, what)


def others(obj, calls):
    changes, done = [c for c in calls if c.op in CHANGES], [c for c in calls if c.op not in CHANGES and not c.err]
    if obj.startswith("pub/"):
        for r in (c for c in calls if c.op in ("fresh", "first", "open") and c.err in (0, ENOENT)):
            note("C15 B2 D2", not r.err and (r.op == "open" or len(r.val) == 1 and r.val[0][1] == 6000), "publish: the name is absent, or its file not whole", r)
        for r in (c for c in done if c.op == "replaced"): note("N3", r.val == r.arg, "publish: a replaced file has changed", r)
        register(changes, [(r, r.val[0][0]) for r in done if r.op == "fresh" and r.val], 1, lambda r: "B9 C9", "publish")
    elif obj.startswith("move"):
        for r in (c for c in done if c.op == "inside"): note("N4", r.val, "moves: a file in the working directory reads wrong", r)
        for r in (c for c in done if c.op == "places"): note("N2 B2", len(r.val) == 1, "moves: the directory is lost or doubled", r)
        reads = [(r, r.val[0] if r.op == "places" else r.val) for r in done if r.op in ("dotdot", "getcwd", "path", "places") and r.val not in (None, [])]
        register(changes, reads, 0, lambda r: "C9" + " N4" * (r.op in ("dotdot", "getcwd")) + " B9" * (r.op != "getcwd"), "a moved directory")
    elif obj == "expected":
        for c in done: note(c.arg[0], c.val == c.arg[2], f"{c.arg[1]} says {errno.errorcode.get(c.val, 'yes')}", c)
    elif obj.startswith(("series/", "handle/")): tagged(calls)
    elif obj.startswith("attr") and obj.split()[-1] in jobs.PROTECTED: register(changes, [(r, r.val) for r in done], 1, lambda r: "N20", obj.split()[1])
    elif obj.startswith("attr") and " " in obj: register(changes, [(r, r.val) for r in done], 1, lambda r: "B9 C10" + " X3" * (obj.split()[1] not in ("mtime", "xattr")), obj.split()[1])
    elif obj.startswith("data/lock"):
        bumps = [c for c in changes if not c.err]
        for a, b in zip(bumps, bumps[1:]): note("N6", a.arg < b.arg, "locks: a count was taken twice", a, b)


def frames(calls):
    found, deleted = {p: s for c in calls if c.op == "frames" and not c.err for p, s in c.val.items()}, {c.obj: c for c in calls if c.op == "delete"}
    for c in calls if any(c.job == "audit" for c in calls) else []:
        if c.op == "orphan" and not c.err: note("N3", c.val, "frames: an unlinked open file reads wrong", c)
        if c.op != "frame": continue
        state, gone = found.get(c.obj, "absent"), deleted.get(c.obj)
        if gone: note("B2 B5 D6", state in ("absent", "whole")[:1 + (gone.firm == NEVER)], f"frames: a deleted one is {state}", c, gone)
        elif not c.err: note("B1 D1 D2 B3 A2 B5", state == "whole", f"frames: a closed one is {state}", c)
        else: note("B2 B3 A2", state in ("absent", "empty", "whole") or state == "part" and c.mount not in struck, f"frames: an unfinished one is {state}", c)


def parts_of(reads, torn):
    """Each write that shows in each read of 1 MiB, or 0 for what is absent. A cached read beside a write may mix them, but none may be stale."""
    is_short = lambda r: sum(n for _, n in r.val) < 1 << 20 and not (r.last and r.val)
    is_torn = lambda r: r.val and r.val[0][1] < 1 << 20 and any(tag in torn for tag, _ in r.val)
    return [(r, tag) for r in reads if not is_torn(r) for tag in {tag for tag, _ in r.val + [[0, 0]] * is_short(r)}]


def whole(calls):
    """Every write covers the file. Only one that a crash has cut short may show in part to a direct read, and then by sectors."""
    writes, reads = [c for c in calls if c.op == "pwrite"], [c for c in calls if c.op == "direct" and not c.err and c.val]
    torn = {w.arg[0] for w in writes if w.firm == NEVER and w.t1 > safe.get(w.mount, NEVER)}
    for r in reads:
        if len(r.val) > 1 and any(tag in torn for tag, _ in r.val): note("A3", all(n % 512 == 0 for _, n in r.val), "whole: a crash tore a sector", r)
        else: note("C12", len(r.val) == 1 and r.val[0][1] == 1 << 20, "whole: a part of a write shows", r)
    register(writes, [(r, r.val[0][0]) for r in reads if len(r.val) == 1], None, lambda r: "B9 C2", "whole")
    cached = [c for c in calls if c.op == "read" and not c.err]
    for r in cached: note("B3 A2", all(tag for tag, _ in r.val), "whole: zeros that nobody wrote", r)
    register(writes, parts_of(cached, torn), 0, lambda r: "B9 C2", "whole")


def stream(calls):
    """One MiB of a large file. A read may be mixed only beside a write, or after one that a crash may have torn."""
    writes, reads = [c for c in calls if c.op == "pwrite"], [c for c in calls if c.op in ("read", "copy") and not c.err]
    torn, is_whole = {w.arg[0] for w in writes if w.firm == NEVER}, lambda r: not r.val or r.val[0][1] == 1 << 20
    for r in (r for r in reads if not r.last):
        note("C11", is_whole(r) or any(tag in torn for tag, _ in r.val) or any(w.t0 < r.t1 and r.t0 < w.end for w in writes), f"streams: a part of a write shows, by {r.op}", r)
    register(writes, parts_of(reads, torn), 0, lambda r: "B9 " + ("C2" if r.op == "read" else "C4"), "streams")


def stuffing(calls, space):
    """Nothing is freed meanwhile, so whatever was written after a refusal, or is free at the end, was there to be had."""
    fills = [c for c in calls if c.op == "fill" and not c.err]
    for c in (c for c in calls if c.err == errno.ENOSPC):
        room = space["free"] + sum(w.val for w in fills if w.t0 > c.t1)
        note("S1", room < (c.arg or 0) + 0.005 * space["size"], "full: ENOSPC with over 0.5% of the volume free", c, f"{room} of {space['size']} bytes")


def filled(calls):
    """The calls on one file of a full volume. If it was closed, it holds what its write said that it took."""
    written, closed = (next((c for c in calls if c.op == op and not c.err), None) for op in ("fill", "finish"))
    for r in (c for c in calls if c.op == "reread" and c.err in (0, ENOENT) and written and closed):
        if not any(c.op == "free" and c.t0 < r.t1 for c in calls): note("S1 B1", r.val == [[int(r.obj.split(".")[-1]), written.val]], "full: a closed file reads wrong", r, written)


def judge(directory):
    global here, struck, safe, also, takeovers
    here, events = directory, collections.defaultdict(list)
    for e in map(json.loads, open(f"{directory}/events")): events[e["what"]].append(e)
    also = events["scene"][0]["also"] if events["scene"] and not events["not set"] else {}
    unset.extend(e["why"] for e in events["not set"])
    for e in events["observed"]: note(e["promises"], e["ok"], e["kind"], e)
    faults, exits, clients, gone = events["fault"], {e["mount"]: e for e in events["exit"]}, {e["record"]: e for e in events["client"]}, {e["mount"]: e["at"] for e in events["recovery"]}
    faults += [dict(e, start=e["at"], at=NEVER) for e in events["strike"] if not any(f["mounts"] == e["mounts"] and f["start"] <= e["at"] <= f["at"] for f in faults)]
    during = lambda t0, t1, slack=0: [f for f in faults if f["start"] < t1 and t0 < f["at"] + slack]
    struck, safe, unexplained = {}, {}, []
    for m, e in exits.items():
        cause = max((f for f in faults if m in f["mounts"] and f["fatal"] and f["start"] < e["at"] < f["at"] + 50), key=lambda f: f["start"], default=None)
        if not cause or cause["kind"] == "pair-cut" and e["at"] > cause["at"] + 3: unexplained.append(e); cause = dict(kind="", start=e["at"] - 8)
        if cause["kind"] == "restart": note("D10", e["code"] == 0, "a clean leave ends with an error", e)
        elif cause["kind"] in ("long-pause", "long-cut"): note("F3", e["code"] != 0, "a fenced node exits with 0", e)
        struck[m] = cause["start"]
        safe[m] = NEVER if cause["kind"] == "restart" and not e["code"] else cause["start"] - LOSS
        while (earlier := [f["start"] - LOSS for f in during(safe[m], struck[m], 1) if f["start"] - LOSS < safe[m] < NEVER and f is not cause and (m in f["mounts"] or not f["mounts"])]): safe[m] = min(earlier)
    rejoins, is_limited = (bool(events["scene"] and events["scene"][0].get(it)) for it in ("rejoins", "is_limited"))
    takeovers = successors.takeovers(events, faults, note)
    for t in takeovers: struck[t.name], safe[t.name], gone[t.name] = t.start, t.start - LOSS, t.at
    for e in events["lost"]:
        # The last mount that had begun by then. It may have ended already, since a client reads the clock after its call has returned.
        m = f"{e['node']}-{sum(x['node'] == e['node'] and x['start'] < e['returned'] for x in events['mount'])}"
        note("D10" if safe.get(m) == NEVER else "D6", e["returned"] >= safe.get(m, NEVER), "model: a change is lost that had time to become durable", e, f"{m} was struck at {struck.get(m)}")
    for e in unexplained: note("F4 " + " ".join(KINDS.get(f["kind"], "") for f in during(e["at"], e["at"], 3)), False, "a node lost its mount for no reason", e, *during(e["at"], e["at"], 6))
    for f in faults:
        lost = [m for m in f["mounts"] if m in exits and exits[m]["at"] < f["at"] + 3 and exits[m]["code"] > 0]
        note("F4 " + KINDS.get(f["kind"], ""), f["kind"] != "pair-cut" or len(lost) < 2, "a cut between two nodes cost both", f)
    for e in events["recovery"]: note("B6 B11", e["rise"] and e["at"] - e["start"] < 30, "not recovered in 30 s", e), note("B5", e["rise"] in (1, None), "the generation rose twice", e)
    for what, promises, ok, kind in [("mount", "F6 B11", lambda e: e["ok"] and e["at"] - e["start"] < 30, "a mount failed or hung"), ("woke", "B8", lambda e: e["writes"] <= 0, "a fenced node wrote"),
                                     ("stays", "F3 D10", None, "a node does not exit"), ("stuck", "B7", None, "a client is stuck"), ("broken", "B7", None, "the round could not go on"),
                                     ("fsck", "B4 A5", lambda e: e["code"] == 0, "fsck is not clean"), ("emptied", "B4 A4", lambda e: e["missing"] <= 16 and not e["errors"], "space does not return")]:
        for e in events[what]: note(promises, ok and ok(e), kind, e)
    objects, bystanders, usual = collections.defaultdict(list), [], collections.defaultdict(float)
    for path in glob.glob(f"{directory}/calls/*"):
        (job, mount, _), client, calls, unconfirmed = os.path.basename(path).split("."), clients.get(os.path.basename(path)), [], []
        ended, own = exits[mount]["at"] if mount in exits else NEVER, [f for f in faults if mount in f["mounts"]]
        for line in open(path):
            if not line.endswith("\n"): break
            c = Call()
            c.op, c.obj, c.t0, c.t1, c.err, c.arg, c.val = json.loads(line)
            if calls and calls[-1].t1 is None: calls.pop()
            c.job, c.mount, c.confirmed = job, mount, False
            calls.append(c)
        if calls and calls[-1].t1 is None: calls[-1].t1, calls[-1].err = client["at"] if client else NEVER, -1
        if is_loser := bool(client and client.get("is_named")):  # A successor has killed it, and said so. That counts as a refused question.
            calls.append(c := Call())
            c.op, c.obj, c.t0, c.t1, c.err, c.arg, c.val, c.job, c.mount, c.confirmed = "barred", "", client["at"], client["at"], errno.EIO, None, None, job, mount, False
        if client and client["killed"] and client["killed"] < ended and not any(f["start"] < client["at"] and client["killed"] < f["at"] and f["kind"] in ("pause", "long-pause", "power-cut") for f in own):
            note("F7", client["at"] - client["killed"] < DYING, f"a killed {job} lives on for over a second", f"{client['at'] - client['killed']:.1f} s", client, *during(client["killed"], client["at"]))
        replaced, opened = [t for t in takeovers if t.mount == mount], {}
        asked = successors.last_asked(calls)
        if last := successors.fate(calls, replaced, LOSS): mount = last.name
        is_barred = rejoins and client and (is_loser or client["code"] == jobs.BARRED) and calls[-1].t1 > struck.get(mount, NEVER)
        if client and not client["killed"] and not is_barred: note("F1" + " R4" * rejoins, False, f"a {job} ended by itself", client, *calls[-2:])
        if client and calls and any(t.at < calls[0].t0 for t in replaced): note("R5", client["killed"] or is_barred, "a job that began after a takeover is barred", client)
        for t in (t for t in replaced if calls and calls[0].t0 < t.at and t.start < calls[-1].t1 and (t is not last or is_barred)): fates[job][t is last] += 1
        for c in calls:
            c.mount, c.asked, dying = mount, asked, c.t1 > struck.get(mount, NEVER)
            if c.op == "open": opened[c.obj] = c.t0
            c.failing, c.end, c.firm = dying or any(f["start"] < c.t1 and c.t0 < f["at"] for f in own), c.t1, NEVER
            c.last = c.op in ("read", "fresh") and c.t0 < ended and abs(c.t1 - ended) < 0.2  # under way as its node ended
            if c.op in CHANGES:
                c.confirmed = (c.op in SURE or rejoins and c.op in successors.DURABLE) and not c.err
                if not c.err and (c.confirmed or c.t1 < safe.get(mount, NEVER)): c.firm = c.t1
                if c.err and dying and c.err not in jobs.ANSWERS: c.end = max(c.t1, gone.get(mount, ended + 5))
                if not c.err and not c.confirmed: unconfirmed.append(c)
            elif c.op == "confirm" and not c.err:
                for w in unconfirmed:
                    if c.obj in ("*", w.obj): w.firm, w.confirmed = w.t1, True
                unconfirmed = [w for w in unconfirmed if not w.confirmed]
            answer = c.err <= 0 or c.err in jobs.ANSWERS and c.obj[:1].isdigit() and c.op != "list" or c.err == ENOENT and c.op in ("path", "remove", "enter", "reread")
            answer = answer or c.err == (errno.EDQUOT if is_limited else errno.ENOSPC) and c.op in ("begin", "fill")
            known = successors.known_error(c, replaced, c.op in CHANGES or c.op in ("prepare", "home", "inside", "O_CREAT", "remove", "copy", "expect") or c.op.startswith("meddle"), opened)
            if known and not dying: note("R4", False, f"known issue: {known}, in a job that was not barred", c)
            answer = answer or bool(known)
            if c.op in SPACE and not dying: note(SPACE[c.op], answer, f"full: {errno.errorcode.get(c.err)} from {c.op}", c)
            name, near = errno.errorcode.get(c.err), during(c.t0, c.t1, 1)
            if not dying:
                note("F1" + " F8" * (job in ("names", "saver", "framer") or c.err == errno.EINTR) + " N1" * (job in ("names", "burster") and not answer) + " N4" * (job == "dweller"), answer, f"{name} from {c.op} in {job}", c, *near)
                note("B7", c.t1 - c.t0 < HANG, f"a {c.op} in {job} took over {HANG} s", c, *near)
                if job == "framer" and c.op in ("frame", "delete") and near and not c.failing and all(f["mounts"] and mount not in f["mounts"] for f in near):
                    note("F9", c.t1 - c.t0 < RECOVERY, f"a call in a node's own directory waited over {RECOVERY} s for another node", c, *near)
                    bystanders.append((c, near))
                elif job == "framer" and not near: usual[c.op] = max(usual[c.op], c.t1 - c.t0 if not c.err else 0)
            elif c.err == EPERM and c.op in GATED: note("F3", False, "known issue: EPERM for a read that was waiting at the gate", c)
            else: note("F3", answer or c.err in DEAD or c.op == "getcwd" or c.err == errno.EFAULT and c.op in ("mmap", "store", "direct read"), f"{name} from {c.op} on a dying node", c)
            if c.t0 > ended + 1 and c.op not in ("mmap", "store", "close", "offset", "getcwd", "path"): note("F3 F5", c.err, f"a dead mount answers {c.op}", c)
            if c.t0 < ended or not c.err: objects["own" if c.obj.startswith("own") else c.obj].append(c)
    for c, near in bystanders:  # each is several system calls, so it is compared with the slowest of its kind that met no fault
        note("F19", c.t1 - c.t0 < usual[c.op] + UNTOUCHED, f"another node's fault added over {UNTOUCHED} s to a call in a node's own directory", c, f"at most {usual[c.op]:.3f} s otherwise", *near)
    for obj, calls in list(objects.items()):
        for r in (c for c in calls if c.op == "list" and not c.err):
            note("C14", sorted(n for n in r.val if n[0] == "s") == sorted(f"s{i}" for i in range(jobs.STATIC)), "a listing misses or repeats a name", r)
            for k, i in itertools.product(range(jobs.HOT), (0, 1)):
                c = Call()
                for field in Call.__slots__: setattr(c, field, getattr(r, field))
                c.op, c.obj, c.arg, c.val = "listed", f"{obj}.{k}", [0, i, i], jobs.group_names(obj, k)[i][5:] in r.val
                objects[c.obj].append(c)
    for obj, calls in objects.items():
        calls.sort(key=lambda c: c.t0)
        kind = obj.split(".")[0].rstrip("012").removeprefix("data/")
        check = names if obj[:1].isdigit() and "." in obj else dict(save=saves, log=logs, flaglog=logs, written=cells, mapped=cells, pinned=cells, own=frames, whole=whole, stream=stream).get(kind)
        if obj == "full/stuffing": [stuffing(calls, space) for space in events["stuffed"]]
        elif obj.startswith("full/"): filled(calls)
        else: check(calls) if check else others(obj, calls)
    return sum(map(len, objects.values())), collections.Counter(f["kind"] for f in faults)


def report(directories):
    totals = [judge(d) for d in directories]
    met = sum((n for job, n in fates.items() if job not in ("locker", "cell_writer")), collections.Counter())  # those two hold locks, or may store
    if met.total() >= 100: note("R8", met[True] < met.total() / 100, "1% or more of the jobs that met a takeover were barred", f"{met[True]} of {met.total()}")
    number = {kind: f"#{i + 1}" for i, kind in enumerate(sorted(kinds))}
    for kind in number: print(f"\n{number[kind]} {kinds[kind]} times: {kind}", *examples[kind], sep="\n    ")
    print(f"\n{len(totals)} rounds, {sum(n for n, _ in totals)} calls, faults: {dict(sum((f for _, f in totals), collections.Counter()))}\n\npromise observations violations  kinds, as numbered above")
    for p in sorted(seen, key=lambda p: ("BCDAFRPNSXKOT".index(p[0]), int(p[1:]))):
        print(f"{p:7} {seen[p]:12} {sum(broken[p].values()):10} ", *(number[kind] for kind in sorted(broken[p])))
    if fates: print("barred, of those that met a takeover:", ", ".join(f"{job} {n[True]} of {n[True] + n[False]}" for job, n in sorted(fates.items())))
    for why in unset: print(f"a scene was not set: {why}")
    print("FAIL" if examples else "PASS" if seen and not unset else "NOTHING TO JUDGE")
    return 1 if examples else 0 if seen and not unset else 2
