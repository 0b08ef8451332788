"""Scenes for what keeps a file from harm: its checksums and the trash.

They follow the rules of `scenes.py`. As a program, this file makes their calls on a mount: `keeping.py UID FUNCTION ARGUMENT...`.
"""
import contextlib, errno, hashlib, json, mmap, os, queue, random, re, shlex, stat, sys, threading, time
from jobs import acl, get, opened, put
from lasting import Scrubs
from scenes import ALLMEND, BLOCK, ORDINARY_LOADS, Full, Model, NotSet, Scene, wait_for

ARTIST, STRANGER = 7100, 7101
WRITERS = ["write", "overwrite", "append", "store", "preallocate", "shorten", "copy"]


def content(path, size): return random.Random(path).randbytes(size)


def write_all(sizes):
    """Gives each file its content, in one of several ways."""
    for k, (path, size) in enumerate(sizes.items()):
        data, how, fd = content(path, size), WRITERS[k % len(WRITERS)], os.open(path, os.O_RDWR | os.O_CREAT)
        if how in ("overwrite", "store"): os.pwrite(fd, os.urandom(size), 0), os.fsync(fd)
        if how == "preallocate": os.posix_fallocate(fd, 0, size)
        if how == "append":
            for at in range(0, size, step := size // 7 + 1): os.write(fd, data[at:at + step]), os.fsync(fd)
        elif how == "store":
            with mmap.mmap(fd, 0) as pages: pages[:] = data
        elif how == "shorten": os.write(fd, data + b"more" * 2000), os.fsync(fd), os.ftruncate(fd, size)
        elif how == "copy": put(source := f"{path}.source", data), opened(source, os.O_RDONLY, lambda it: list(iter(lambda: os.copy_file_range(it, fd, size), 0))), os.unlink(source)
        else: os.write(fd, data)
        os.close(fd)


def read_all(places):
    """Reads some blocks of each file, each in a way picked at random. The kernel copies from a mapping for us, so a SIGBUS becomes EFAULT."""
    def read(path, size, at, way):
        fd, count = os.open(path, os.O_RDONLY | os.O_DIRECT * (way == "direct")), min(BLOCK, size - at)
        to = os.open(".", os.O_TMPFILE | os.O_RDWR) if way == "copy" else os.memfd_create("")
        try:
            if way == "mapping": os.write(to, memoryview(mmap.mmap(fd, 0, prot=mmap.PROT_READ))[at:at + count])
            elif way == "sendfile": os.sendfile(to, fd, at, count)
            elif way == "copy": os.copy_file_range(fd, to, count, at)
            else: os.write(to, (page := mmap.mmap(-1, BLOCK))[:os.preadv(fd, [page], at)])
            return "right" if os.pread(to, BLOCK, 0) == content(path, size)[at:at + count] else "wrong bytes"
        except OSError as error: return errno.errorcode[error.errno]
        finally: os.close(fd), os.close(to)
    return [[path, at, way, read(path, size, at, way)] for path, size, at in places for way in [random.choice(["read", "read", "direct", "mapping", "sendfile", "copy"])]]


def overwrite(path, size, at, count): put(path, content(path, size)[at:at + count], os.O_SYNC, at)


def plant(top):
    for part in "a/deep/deeper", "b", "empty", "private": os.makedirs(f"{top}/{part}")
    for k in range(40):
        put(path := f"{top}/{random.choice(['a', 'a/deep/deeper', 'b', 'private'])}/{k}", os.urandom(random.choice([0, 100, 9000, 200000])))
        if k % 5 == 0: os.setxattr(path, "user.tag", os.urandom(random.choice([9, 9000])))
        if k % 7 == 0: os.setxattr(path, "system.posix_acl_access", acl(4))
    put(f"{top}/a/linked", b"linked"), os.link(f"{top}/a/linked", f"{top}/b/linked"), os.symlink("a", f"{top}/link"), os.mkfifo(f"{top}/fifo")
    put(f"{top}/secret", b"secret"), os.chmod(f"{top}/secret", 0o600), os.chmod(f"{top}/private", 0o700), put(f"{top}/scene", b"old"), opened(top, os.O_RDONLY, os.fsync)


def describe(path):
    """All that a restore must bring back, for each name at and below a path."""
    it = os.lstat(path)
    found = {path: [it.st_ino, it.st_mode, it.st_uid, it.st_gid, it.st_nlink]}
    if stat.S_ISDIR(it.st_mode): [found.update(describe(f"{path}/{name}")) for name in os.listdir(path)]
    else: found[path] += [it.st_size, it.st_mtime_ns]
    if stat.S_ISREG(it.st_mode): found[path].append(hashlib.md5(get(path) + b"".join(os.getxattr(path, name) for name in sorted(os.listxattr(path)))).hexdigest())
    return found


def program(function, *arguments, user=0): return shlex.join([sys.executable, "-B", os.path.abspath(__file__), str(user), function.__name__, *map(json.dumps, arguments)])
def run_tool(*arguments): os.execve(tool, ["allmend", *arguments], os.environ)


class Sums(Scene):
    """A node closes some files, and is killed or leaves. A bit of every other file is then flipped, and another node goes through them all."""
    stores = "must"
    loads, FILES, turn, has_been_set = "frames,streams", 42, 0, False

    def must_say(self, node, function, *arguments):
        said = self.answer(self.begin(node, program(function, *arguments)), 120)
        try: return json.loads(said)
        except (TypeError, ValueError): raise NotSet(f"{function.__name__}: {said}")

    def damage(self, path, size):
        """Flips a bit, and returns the offset of its block in the file."""
        at, said = random.randrange(size), self.run.tool("inspect", "inode", f"/{path}").stdout
        extents = [(int(start), int(block)) for start, block in re.findall(r"from its block (\d+): blocks? (\d+)", said) if int(start) * BLOCK <= at]
        if not extents: raise NotSet(f"{path} has no blocks: {said}")
        self.run.disk("flip", (max(extents)[1] - max(extents)[0]) * BLOCK + at, random.randrange(8))
        return at // BLOCK * BLOCK

    def step(self):
        (writer, reader), self.turn = random.sample(self.run.nodes, 2), self.turn + 1
        top, end = f"sums{self.turn}", ["restart", "kill"][self.turn % 2]
        sizes = {f"{top}/{k:03}": random.randrange(2 * BLOCK, random.choice([30000, 30000, 300000, 6 << 20])) for k in range(self.FILES)}
        self.must(writer, f"mkdir {top}"), self.must_say(writer, write_all, sizes), self.run.strike(end, writer)
        damaged = {path: self.damage(path, sizes[path]) for path in list(sizes)[1::2]}
        self.flipped |= {os.stat(f"{writer.path}/{path}").st_ino for path in damaged}
        places = [[path, size, at] for path, size in sizes.items() for at in sorted({0, *(damaged.get(path, 0) + k * BLOCK for k in (-1, 0, 1))}) if 0 <= at < size]
        for path, at, way, said in self.must_say(reader, read_all, places):
            facts = dict(path=path, offset=at, damaged=damaged.get(path), written_by=WRITERS[int(path[-3:]) % len(WRITERS)], end=end)
            if at == damaged.get(path): self.observe("D14", said == ("EFAULT" if way == "mapping" else "EIO"), f"a damaged block gives {said}, by {way}", **facts)
            else: self.observe("D15", said == "right", f"a sound block near a damaged one gives {said}, by {way}", **facts)
        said = self.ask(writer, f"{ALLMEND} scrub {top} --state-dir {self.run.dir}/scrub; echo $?") or ""
        self.observe("D14 O13", said.endswith("\n4") and set(re.findall(rf"{top}/\d+", said)) == set(damaged), "scrub does not name just the damaged files", missed=[it for it in damaged if it not in said], said=said[-300:])
        for path, at in damaged.items(): self.observe("D14", self.logged(rf"/{path} .* offset {at}\b"), "no log line names a damaged block", path=path, offset=at)
        whole = [[path, sizes[path], at] for path, at in damaged.items() if at + BLOCK <= sizes[path]][:4]
        for place, count in zip(whole, [100, BLOCK] * 2):
            wrote, read = self.ask(reader, program(overwrite, *place, count)), self.must_say(writer, read_all, [place])[0][3]
            self.observe("D16", (wrote, read) == ("null", "right") if count == BLOCK else "Input/output" in wrote and read in ("EIO", "EFAULT"), f"a write of {count} bytes to a damaged block", wrote=wrote[-200:], read=read, place=place)
        self.must(reader, f"rm -r {top} && sync .")
        self.has_been_set = True

    def mend(self):
        if not self.has_been_set: raise NotSet("nothing was damaged")


class Garbled(Model):
    """`model` on a disk that returns a wrong bit in some reads. That may cost no error, and show in no file whose sums are known."""
    faults_after_mkfs, also = ["flip_rate=0.002"], {"F1": "D15", "A2": "D17"}
    has_been_set = False

    def step(self):
        self.has_been_set |= bool(re.search(r'"flipped_bits": [1-9]', self.run.disk("stats", "--json")))
        super().step()

    def mend(self):
        super().mend()
        if not self.has_been_set: raise NotSet("no bit was flipped")


class GarbledOften(Garbled):
    """The same with ten times the flips."""
    faults_after_mkfs = ["flip_rate=0.02"]


class ScrubbedModel(Model):
    """`model` beside scrubs, which fill in the sums that crashes have left unknown."""
    scrub, finished, is_over = Scrubs.scrub, 0, False

    def prepare(self):
        Model.prepare(self), Scrubs.prepare(self)

    def relent(self):
        Model.relent(self), Scrubs.relent(self)

    def mend(self):
        Model.mend(self), Scrubs.mend(self)


class Trash(Scene):
    """The usual faults, on a volume that keeps all that is removed. Users remove trees and restore them, each step on any node."""
    loads, USERS, finished, is_over = ORDINARY_LOADS + ",series", 3, 0, False

    def furnish(self):
        self.must(self.run.nodes[0], f"{ALLMEND} trash enable . --min-age 0s > /dev/null")

    def prepare(self):
        self.must(self.run.nodes[0], "mkdir -m 777 shots && sync .")
        self.at_work = queue.Queue()
        self.users = [threading.Thread(target=self.use, daemon=True) for _ in range(self.USERS)]
        for user in self.users: user.start()

    def step(self):
        """Every other fault is the death of a node that is removing or restoring, or has just ended a restore."""
        self.at_work = queue.Queue()
        with contextlib.suppress(queue.Empty):
            node = self.at_work.get(timeout=3)
            time.sleep(random.uniform(0, 0.2)), self.run.strike("kill", node)
        self.run.settle(), super().step()

    def insist(self, command, is_aimed_at=False):
        """Runs a command until it has not failed with its node. Returns whether it succeeded, what it said, and whether that took several runs."""
        for turn in range(20):
            node = random.choice(self.run.nodes)
            server, process = node.process, self.begin(node, command)
            if is_aimed_at and random.random() < 0.4: self.at_work.put(node)
            said = self.answer(process, 90)
            if is_aimed_at and "restore" in command: self.at_work.put(node)
            self.observe("B7", said is not None, "a step with the trash hangs", command=command, node=node.i)
            if not process.returncode or not wait_for(5, lambda: server.poll() is not None): break
        return process.returncode == 0, said, turn > 0

    def use(self):
        while not self.is_over:
            try: self.remove_and_restore(f"shots/{time.monotonic_ns()}")
            except NotSet: pass

    def remove_and_restore(self, top):
        def do(what, command):
            ok, said, _ = self.insist(command, what == "rm -r")
            self.observe("O20", ok, f"trash: {what} fails", top=top, said=said and said[-500:])
            if not ok: raise NotSet(what)
            return said
        def restore(*arguments, user=ARTIST): return self.insist(program(run_tool, "trash", "restore", *arguments, user=user), user == ARTIST)
        def listed(user): return {it["path"].rstrip("/") for it in json.loads(do("a listing", program(run_tool, "trash", "list", top, "--json", user=user)))}
        ok, _, is_repeated = self.insist(program(plant, top, user=ARTIST))
        if is_repeated: return
        before, is_taken = json.loads(do("a walk", program(describe, top))), random.random() < 0.3
        for path in f"{top}/a", f"{top}/b", top: do("rm -r", f"rm -rf {path}" + " && sync shots" * (path == top))
        own, others = listed(ARTIST), listed(STRANGER)
        self.observe("O20", own == set(before), "trash: the owner's listing is not what was removed", top=top, differ=sorted(own ^ set(before))[:9])
        readable = {path for path, facts in before.items() if "/private/" not in path and (facts[1] & 4 or stat.S_ISDIR(facts[1]))}
        self.observe("O21", others and others <= readable, "trash: a stranger lists what he could not read, or nothing", shown=sorted(others - readable))
        self.observe("O21", not restore(f"{top}/secret", "--to", f"{top}.stolen", user=STRANGER)[0], "trash: a stranger restores what he could not read", top=top)
        ok, said, is_repeated = restore(top)
        self.observe("O20", ok or is_repeated, "trash: a restore fails", top=top, said=said)  # The first run may have left it nothing to do.
        after = json.loads(do("a walk", program(describe, top)))
        self.observe("O20", after == before, "trash: a tree does not come back the same", said=said, is_repeated=is_repeated,
                     differ=[[path, before.get(path), after.get(path)] for path in before | after if before.get(path) != after.get(path)][:5])
        if is_taken:
            do("a rename", f"echo new > {top}/new && mv {top}/new {top}/scene && sync {top}"), restore(f"{top}/scene")
            said = do("a read", f"cat {top}/scene")
            self.observe("O20", said == "new", "trash: a restore replaces a file", top=top, said=said)
        self.finished += 1

    def finish(self):
        self.is_over = True
        for user in self.users: user.join()

    def tidy(self):
        self.must(self.run.nodes[0], f"{ALLMEND} trash disable . > /dev/null")

    def mend(self):
        if not self.finished: raise NotSet("no tree was restored")


class FullTrash(Full):
    """`full` on a volume that keeps all that is removed."""
    furnish, tidy, also = Trash.furnish, Trash.tidy, Full.also | {"S1": "O22", "S2": "O22"}

    def prepare(self):
        self.must(self.run.nodes[1], "for k in $(seq 50); do head -c 10M /dev/zero > old$k; done && rm old*"), super().prepare()


SCENES = {"sums": Sums, "garbled": Garbled, "garbled-often": GarbledOften, "scrubbed-model": ScrubbedModel, "trash": Trash, "full-trash": FullTrash}

if __name__ == "__main__":
    user, tool = int(sys.argv[1]), os.open(ALLMEND, os.O_RDONLY)  # The user may have no way to it by its path.
    os.umask(0o22), os.setgroups([]), os.setgid(user), os.setuid(user)
    print(json.dumps(globals()[sys.argv[2]](*map(json.loads, sys.argv[3:]))))
