"""One program makes each call twice, as one of several users: on some node, and in a twin of that directory on a local file system.

    twin.py RECORD NAME TWIN MOUNT...

The answers must be the same, and so must the two trees. Each change is synced, so a crash leaves only the last in doubt. SIGTERM ends it.
"""
import contextlib, errno, json, os, random, signal, stat, struct, sys, time, zlib
import jobs, trials

pick, chance, USERS = random.choice, jobs.chance, [0, 0, 0, 7090, 7091]
ACLS = ["system.posix_acl_access", "system.posix_acl_default"]


def observe(promises, ok, kind, **evidence):
    print(json.dumps(dict(what="observed", promises=promises, ok=ok, kind=f"twin: {kind}", **({} if ok else dict(name=name, time=time.monotonic(), past=past[-4:], **evidence)))), file=record, flush=True)


def facts(s): return oct(s.st_mode), s.st_nlink, s.st_uid, s.st_gid, not stat.S_ISDIR(s.st_mode) and s.st_size, s.st_mtime_ns if s.st_mtime_ns < 1000 else None
def attributes(it): return sorted((key, os.getxattr(it, key).hex()) for key in os.listxattr(it))
def acl(): return struct.pack("I", 2) + b"".join(struct.pack("HHi", tag, pick([7, 7, 7, 5, 4, 0]), who) for tag, who in [(1, -1), (2, pick(USERS[3:])), (4, -1), (16, -1), (32, -1)])


def opened(at, path, flags, fn, mode=0):
    fd = os.open(path, flags | os.O_NONBLOCK, mode, dir_fd=at)
    try: return fn(fd)
    finally: os.close(fd)


def tree(at, prefix=""):
    found = {}
    for entry in os.listdir(at):
        s = os.lstat(entry, dir_fd=at)
        found[prefix + entry] = facts(s), os.readlink(entry, dir_fd=at) if stat.S_ISLNK(s.st_mode) else opened(at, entry, 0, lambda fd: (attributes(fd), stat.S_ISREG(s.st_mode) and zlib.crc32(os.read(fd, 1 << 20))))
        if stat.S_ISDIR(s.st_mode): found |= opened(at, entry, 0, lambda fd: tree(fd, f"{prefix}{entry}/"))
    return found


def invent(is_directory, is_top):
    """A call, as its description and a function of a descriptor. One that returns a Held keeps a file open."""
    def path(): return "/".join([".."] * (not is_top and chance(0.3)) + random.choices("abc", k=pick([1, 1, 1, 2, 2, 3])))
    a, b, target, mode, user, group = path(), path(), pick(["a", "b", "c/a"]), pick([0o777, 0o777, 0o777, 0o755, 0o700, 0o666, 0o640, 0o1777, 0o2777, 0o6777]), pick([-1, *USERS]), pick([-1, *USERS])
    data, size, flag, access = random.randbytes(pick([1, 50, 5000])), pick([0, 7, 4096, 9000]), pick([0, 0, 1, 2]), pick([os.O_RDONLY, os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
    key, value = pick([("user.a", data), ("user.b", data[:9]), (pick(ACLS), acl()), (pick(ACLS), acl())])
    through = lambda at: f"/proc/self/fd/{at}/{a}"
    calls = dict(fstat=lambda at: facts(os.fstat(at)), fchmod=lambda at: os.fchmod(at, mode), fchown=lambda at: os.fchown(at, user, group), attributes=attributes,
                 fsetxattr=lambda at: os.setxattr(at, key, value[:200]), futimens=lambda at: os.utime(at, ns=(1, size % 999))) if not is_top else {}
    if not is_directory:
        calls |= dict(pread=lambda at: zlib.crc32(os.pread(at, 1 << 20, 0)), pwrite=lambda at: os.pwrite(at, data, size), ftruncate=lambda at: os.ftruncate(at, size), reopen=lambda at: opened(None, f"/proc/self/fd/{at}", access, lambda fd: facts(os.fstat(fd))))
        # POSIX leaves open whether the time moves if the size does not, so a truncate to the same size follows.
        calls |= dict(fallocate=lambda at: (trials.fallocate(at, [0, 1, 3][flag], size, 100), os.ftruncate(at, os.fstat(at).st_size)))
    else:
        calls |= dict(create=lambda at: opened(at, a, os.O_WRONLY | os.O_CREAT | [0, os.O_EXCL, os.O_TRUNC][flag], lambda fd: None, mode), mkdir=lambda at: os.mkdir(a, mode | 0o700, dir_fd=at),
                      symlink=lambda at: os.symlink(target, a, dir_fd=at), link=lambda at: os.link(a, b, src_dir_fd=at, dst_dir_fd=at, follow_symlinks=False),
                      unlink=lambda at: os.unlink(a, dir_fd=at), rmdir=lambda at: os.rmdir(a, dir_fd=at), rename=lambda at: jobs.raw(jobs.libc.renameat2(at, a.encode(), at, b.encode(), flag)),
                      chmod=lambda at: os.chmod(a, mode, dir_fd=at), chown=lambda at: os.chown(a, user, group, dir_fd=at, follow_symlinks=bool(flag)), truncate=lambda at: os.truncate(through(at), size),
                      setxattr=lambda at: os.setxattr(through(at), key, value[:200]), removexattr=lambda at: os.removexattr(through(at), key), stat=lambda at: facts(os.stat(a, dir_fd=at)),
                      access=lambda at: jobs.raw(jobs.libc.faccessat(at, a.encode(), [4, 2, 1][flag], 0x200)), list=lambda at: sorted(os.listdir(at)), hold=lambda at: Held(os.open(a, access, dir_fd=at)))
    op = pick([*calls] + ["mkdir", "mkdir", "rename", "rename", "rename", "hold", "rmdir", "unlink"] * is_directory)
    return f"{op} a={a} b={b} mode={mode:o} owner={user}:{group} flag={flag} access={access} size={size} key={key}", calls[op]


class Held(int):
    pass


def answer(fn, at, user):
    os.setegid(user), os.seteuid(user)
    try: return fn(at)
    except OSError as error: return errno.errorcode[error.errno]
    finally: os.seteuid(0), os.setegid(0)


def drop(node):
    for fd in (fd for pair in held.pop(node) for fd in pair): trials.refusal(os.close, fd)


def forget_removed():
    """No tree shows whether these are still like their twins."""
    for node, pair in [(node, pair) for node in held for pair in held[node][1:] if not os.fstat(pair[1]).st_nlink]:
        held[node].remove(pair), [trials.refusal(os.close, fd) for fd in pair]


def some_node():
    """One that answers. Its first pair of descriptors is of the top, there and in the twin."""
    while True:
        with contextlib.suppress(OSError):
            if (node := random.randrange(len(paths))) not in held: held[node] = [(os.open(f"{paths[node]}/{name}", os.O_RDONLY), os.open(twin, os.O_RDONLY))]
            return node
        time.sleep(0.01)


def has_died(node):
    is_dead = any(trials.refusal(os.fstatvfs, held[node][0][0]) or time.sleep(0.1) for _ in range(30))
    if is_dead: drop(node)
    return is_dead


def differences():
    while True:
        node = some_node()
        there, here = (answer(lambda at: opened(at, ".", 0, tree), fd, 0) for fd in held[node][0])
        if there == here or not has_died(node):
            return there if isinstance(there, str) else {it: str((node, there.get(it), here.get(it)))[:500] for it in there | here if there.get(it) != here.get(it)}


def step():
    """One call. Says whether the trees can still be compared."""
    node, user = some_node(), pick(USERS)
    pairs = held[node]
    there, here = pick([pairs[0], pick(pairs), pick(pairs)])
    is_directory, links = stat.S_ISDIR(os.fstat(here).st_mode), os.fstat(here).st_nlink
    text, fn = invent(is_directory, os.path.samestat(os.fstat(here), os.fstat(pairs[0][1])))
    past.append(f"node {node}, user {user}, in {os.readlink(f'/proc/self/fd/{here}')[len(twin):] or '/'}: {text}"), past.__delitem__(slice(-20))
    got = answer(fn, there, user)
    if got in ("ENOTCONN", "ECONNABORTED", "EIO") or trials.refusal(os.fsync, pairs[0][0]):
        here = os.dup(here)
        forget_removed()
        if isinstance(got, Held): trials.refusal(os.close, got)
        observe("F1", has_died(node), f"{got} from a node that lives on")
        if differences(): answer(fn, here, user)
        os.close(here), observe("B1 B2 A1 D2 D7", not (wrong := differences()), "a crash leaves a part of a call", wrong=wrong)
        return not wrong
    wanted = answer(fn, here, user)
    past[-1] += f" = {str(got)[:60]}"
    is_either = not links and {str(got), str(wanted)} == {"ENOENT", "EACCES"}  # Where both are true, POSIX allows either.
    ok = got == wanted or is_either or isinstance(got, Held) and isinstance(wanted, Held)
    if ok or not has_died(node):
        promises = "N9" + " F1" * (got == "ESTALE") + (" N4" * (there != pairs[0][0]) if is_directory else " N3" * (not links))
        ours, theirs = (it if isinstance(it, str) else "an answer" for it in (got, wanted))
        observe(promises, ok, f"{text.split()[0]}{' of something removed' * (not links)} gives {ours}, and its twin {theirs}", got=str(got)[:200], wanted=str(wanted)[:200])
    if ok and isinstance(got, Held): pairs.append((got, wanted))
    if len(pairs) > 5 and node in held: [trials.refusal(os.close, fd) for fd in pairs.pop(random.randrange(1, 6))]
    if ok and chance(0.9) and "chown" not in text: return True
    if not ok: forget_removed()
    wrong = differences()
    if ok: observe("N9 C10", not wrong, "the trees differ", wrong=wrong)
    return not wrong


def look_on():
    """Walks the tree on every node without judging, so that the calls meet lookups that are under way."""
    while True:
        trials.refusal(opened, None, f"{pick(paths)}/{name}", 0, tree), time.sleep(pick([0, 0.01]))


if __name__ == "__main__":
    record, stem, twins, paths, held, past = open(sys.argv[1], "w"), sys.argv[2], sys.argv[3], sys.argv[4:], {}, []
    os.umask(0), os.setgroups([]), signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    for number in range(1000):  # The scene has made that many.
        os.makedirs(twin := f"{twins}/{(name := f'{stem}/{number}')}")
        onlookers = [os.fork() or (jobs.libc.prctl(1, signal.SIGKILL), look_on()) for _ in range(int(stem[-1]) % 3)]
        for _ in range(1500):
            if not step(): break
        for child in onlookers: os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
        while held: drop(next(iter(held)))
