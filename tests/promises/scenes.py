"""Scenes: rounds with a script in place of random faults, for promises that those never reach. `check.py --scene NAME` plays one.

The clients, the record and the judge are those of any round, so every other promise is checked too. What a script sees for itself, it adds
to the record with `observe`. A scene that could not be set raises NotSet, and so never passes for one that held.
"""
import contextlib, glob, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time
import trials
from initiator import CONFLICT, Initiator

BLOCK, SECTOR, HEARTBEATS = 4096, 512, 161 * 4096  # crates/format/README.md
ORDINARY_LOADS = "saves,logs,cells,names,publish,frames,attributes,locks"
ALLMEND, now = os.environ.get("ALLMEND", "allmend"), time.monotonic


class NotSet(Exception):
    """The volume or the disk never came into the state that the scene is about."""


def wait_for(seconds, test):
    end = now() + seconds
    while not (result := test()) and now() < end:
        time.sleep(0.05)
    return result


class Scene:
    """The round without a script: faults at random."""
    size, journal_size, loads, disk_options, mount_options = "1T", "16M", None, [], []
    rejoins = is_limited = False  # Whether mounts outlive their nodes, and whether `full` has a quota.
    stores = None  # Whether its script stores to mappings: "must", or "may" if it does without on a node that refuses them.
    faults_after_mkfs = []  # Those for which `mkfs` would refuse the disk.
    also = {}  # For a promise that the judge checks in any round, the promise that it stands for in this scene.
    ABOUT = 0.1  # A time that is promised as "about" so many tenths of a second must stay below the next.

    def __init__(self, run, kinds):
        self.run, self.kinds, self.bad, self.slow = run, kinds, [], []
        self.flipped = set()  # The inodes whose data it has damaged.

    def program(self, node):
        """Which build a node runs. The first node's makes the volume."""
        return ALLMEND

    def options(self, node):
        """What a node is mounted with."""
        return self.mount_options

    def mounting(self):
        """A context for each fresh mount."""
        return contextlib.nullcontext()

    def furnish(self):
        """Makes what an emptied volume keeps, before its free space is noted."""

    def prepare(self):
        """Before the load."""

    def step(self):
        """One fault, under load. The round repeats it until its time is up."""
        if kind := random.choice(self.kinds or [None]):
            self.run.strike_any(kind)

    def finish(self):
        """After the last step, before the last crash."""

    def relent(self):
        """After the last crash, before the audit."""

    def mend(self):
        """After the audit, with nothing mounted."""

    def tidy(self):
        """Before everything is removed, with only the first node mounted."""

    def observe(self, promises, ok, kind, **evidence):
        self.run.event("observed", promises=promises, ok=bool(ok), kind=kind, **evidence)

    def spoil(self):
        """Tells the disk of the bad and slow ranges. It is told again after each start."""
        self.run.disk("faults", "bad_ranges=" + json.dumps(self.bad), "slow_ranges=" + json.dumps(self.slow))

    def logged(self, pattern):
        return [found for path in glob.glob(f"{self.run.dir}/node*.log") for found in re.findall(pattern, open(path, errors="replace").read())]

    def slot(self, node):
        return next(s for s in self.run.slots() if s["name"] == f"node{node.i}" and s["state"] != "free")

    def journal(self, slot, tool=None):
        """The offset and the bytes of a slot's journal."""
        layout = (tool or self.run.tool)("inspect", "volume").stdout
        slots, blocks, groups, root = (int(re.search(it, layout)[1]) for it in (r"(\d+) slots,", r"journals of (\d+)", r"blocks, from block (\d+)", r"root inode (\d+)"))
        return (root + 1 + slot["slot"] * ((groups - root - 1) // slots)) * BLOCK, blocks * BLOCK

    def begin(self, node, command):
        """Starts a shell command at the top of a node's mount."""
        return self.run.spawn("scene", "sh", "-c", f"cd {node.path} && {command}", piped=True, env=os.environ | {"LC_ALL": "C"})

    def answer(self, process, seconds=30):
        """What a command printed, or None if it is still waiting."""
        try:
            return process.communicate(timeout=seconds)[0].decode().strip()
        except subprocess.TimeoutExpired:
            return None

    def ask(self, node, command):
        return self.answer(self.begin(node, command))

    def must(self, node, command):
        if (said := self.ask(node, f"({command}) && echo done")) != "done":
            raise NotSet(f"{command}: {said}")

    @contextlib.contextmanager
    def fault(self, kind, *victims, fatal=False):
        start, facts = now(), dict(kind=kind, mounts=[v.name for v in victims], fatal=fatal)
        self.run.event("strike", **facts)
        yield
        self.run.event("fault", start=start, **facts)

    def stop_disk(self):
        self.run.server.kill(), self.run.server.wait()

    def slay(self, victims, meanwhile=lambda is_recovered: None, bad=()):
        """Makes the ranges `bad`, kills nodes at once, and mounts them again only when the survivors have recovered them.

        `meanwhile` is given a function that says whether they have. It goes by the logs, since `status` needs the superblock."""
        def recoveries(): return [len(self.logged(rf"\(node{v.i}\) is recovered")) for v in victims]
        run, slots, before, start = self.run, [self.slot(v) for v in victims], recoveries(), now()
        facts = dict(kind="kill", mounts=[v.name for v in victims], fatal=True)
        run.event("strike", **facts)
        self.bad += bad
        self.spoil()
        for victim in victims:
            victim.send(signal.SIGKILL)
        meanwhile(lambda: all(new > old for new, old in zip(recoveries(), before)))
        for victim, slot in zip(victims, slots):
            rise = wait_for(45, lambda: sum(s["generation"] - slot["generation"] for s in run.slots() if s["slot"] == slot["slot"]))
            run.event("recovery", mount=victim.name, start=start, rise=rise or None)
        for victim in victims:
            run.ended(victim)
            victim.mount()
        run.event("fault", start=start, **facts)


class Full(Scene):
    """All nodes fill the volume at once. Then it stays over 95% full, and two nodes that hold unlinked files die at a time."""
    size, loads, also = "1G", "fillers", {"B6": "B12", "B7": "B12", "A4": "B12"}

    def prepare(self):
        run, first = self.run, self.run.nodes[0]
        self.must(first, "mkdir -m 777 full && fallocate -l 32M full/aside && chmod 666 full/aside && head -c 30M /dev/zero > full/slack")
        stuffers = [run.client(node, 7070, "stuffer") for node in run.nodes]
        if not wait_for(240, lambda: all(it.poll() is not None for it in stuffers)):
            return self.observe("B7 S1", False, "filling the volume does not end")
        space = os.statvfs(first.path)
        run.event("stuffed", size=space.f_blocks * space.f_frsize, free=space.f_bfree * space.f_frsize)
        said = self.ask(run.nodes[1], "rm full/slack")
        self.observe("S2", said == "", "a file cannot be deleted on a full volume", said=said)

    def step(self):
        space = os.statvfs(self.run.nodes[0].path)
        if space.f_bfree > 0.05 * space.f_blocks:
            raise NotSet("the volume is not 95% full")
        self.slay(random.sample(self.run.nodes, 2))


class Replay(Scene):
    """A node dies with a full journal of 256 MiB, which is slow to read. The others work in their own directories."""
    journal_size, loads, also = "256M", "frames", {"F9": "B13"}

    def step(self):
        run, victim = self.run, random.choice(self.run.nodes[1:])  # The first made everybody's directories.
        slot, home = self.slot(victim), f"own{victim.i}/churn{time.monotonic_ns()}"
        offset, size = self.journal(slot)
        self.must(victim, f"mkdir {home}")
        # A checkpoint that waits for one block frees none of the ring.
        self.slow = [dict(offset=os.stat(f"{victim.path}/{home}").st_ino * BLOCK, bytes=BLOCK, delay_ms=25000)]
        self.spoil()
        churners = [run.client(victim, 0, "churner", home, k) for k in range(4)]
        wait_for(22, lambda: time.sleep(1) or max(map(run.idle, churners)) > 1.5)
        self.slow = [dict(offset=offset, bytes=size, delay_ms=200)]
        self.slay([victim], lambda is_recovered: [it.kill() for it in churners])
        self.slow = []
        self.spoil()
        self.must(victim, f"rm -r {home}")
        name = rf"node {slot['slot']}\.{slot['generation']}"
        replayed, took = (max(map(int, self.logged(name + it)), default=0) for it in (r": replayed (\d+) bytes", r" .* is recovered.* replay (\d+) ms"))
        print(f"replayed {replayed >> 20} MiB in {took} ms", flush=True)
        self.has_been_set |= replayed > 0.9 * size and took > 5000

    has_been_set = False

    def mend(self):
        if not self.has_been_set:
            raise NotSet("no replay was of nine tenths of a journal and took 5 s")


class BadSectors(Scene):
    """Sectors under inodes, data and journals stop taking writes, for good. Now and then a node is killed."""
    loads, also = ORDINARY_LOADS, {"F1": "P11", "F4": "P11", "B1": "P11", "B4": "P11"}

    def step(self):
        node = random.choice(self.run.nodes)
        for _ in range(2 * (len(self.bad) < 16)):  # The table has room for 40 runs.
            name = f"data/{random.choice(['written', 'lock', 'log'])}.{self.run.generation()}"
            where = random.choice(["inode", "data", "journal"])
            if where == "inode":
                offset = os.stat(f"{node.path}/{random.choice([name, 'hot0', 'pub'])}").st_ino * BLOCK + random.randrange(8) * SECTOR
            elif where == "data":
                extent = re.search(r"from its block 0: blocks? (\d+)", self.run.tool("inspect", "inode", f"/data/written.{self.run.generation()}").stdout)
                offset = extent and int(extent[1]) * BLOCK + random.randrange(2) * SECTOR
            else:
                start, size = self.journal(self.slot(node))
                offset = start + random.randrange(size // SECTOR // 4) * SECTOR
            if offset:
                self.bad.append(dict(offset=offset, bytes=SECTOR, reads=False, writes=True))
                self.run.event("spoiled", where=where, offset=offset)
        self.spoil()
        if random.random() < 0.3:
            self.run.strike_any("kill")

    def mend(self):
        replaced = self.logged(r"ERROR.*spare")
        print(f"{len(self.bad)} bad sectors, {len(replaced)} replaced", flush=True)
        if not replaced:
            raise NotSet("no write met a bad sector")


class Corrupt(Scene):
    """One bit is wrong in the inodes of two files of each directory. Their neighbours, and the load, must not notice."""
    loads, also, DIRECTORIES = ORDINARY_LOADS, {"F1": "P12", "F4": "P12"}, 12

    def prepare(self):
        run, first, self.left = self.run, self.run.nodes[0], {}
        self.must(first, f"for k in $(seq {self.DIRECTORIES}); do mkdir -p damage/$k; for f in removed replaced sound; do echo $f > damage/$k/$f; done; done")
        for k in range(1, self.DIRECTORIES + 1):
            self.left[k] = [os.stat(f"{first.path}/damage/{k}/{name}").st_ino for name in ("removed", "replaced")]
        run.strike("restart", first)  # Now the blocks are home, and in no cache.
        for block in sum(self.left.values(), []):
            run.disk("flip", block * BLOCK + random.randrange(BLOCK), random.randrange(8))

    def step(self):
        if not self.left:
            return
        (k, blocks), (reader, root) = self.left.popitem(), random.sample(self.run.nodes, 2)
        def expect(node, command, pattern, kind):
            said = self.ask(node, f"cd damage/{k} && {command}")
            self.observe("P12", said is not None and re.fullmatch(pattern, said, re.S), kind, command=command, said=said)
        for name, block in zip(("removed", "replaced"), blocks):
            expect(reader, f"cat {name}", ".*Input/output error", "a corrupt inode does not give EIO")
            self.observe("P12", wait_for(5, lambda: self.logged(rf"\b{block}\b")), "no log line names a corrupt block", block=block)
        expect(reader, "cat sound && echo *", "sound\nremoved replaced sound", "a corrupt inode harms its neighbours")
        expect(root, "rm -f removed", "", "root cannot remove the name of a corrupt inode")
        expect(root, """echo new > new && python3 -c 'import os; os.rename("new", "replaced")'""", "", "root cannot replace the name of a corrupt inode")
        expect(reader, "cat replaced && echo *", "new\nreplaced sound", "the names of corrupt inodes are not as root left them")

    def mend(self):
        if self.left is not None:
            for promise, options, code in ("K2", [], 4), ("K3", ["--repair"], 1):
                done = self.run.tool("fsck", *options)
                self.observe(promise, done.returncode == code, f"fsck {' '.join(options)} does not exit with {code} on a damaged volume", code=done.returncode, said=done.stdout[-1500:])
        self.left = None


class BadRecovery(Scene):
    """A node dies just after it has closed a file, and its heartbeat sector, the superblock or its journal cannot be used."""
    loads, turn = ORDINARY_LOADS, 0

    def step(self):
        (victim, reader), self.turn = random.sample(self.run.nodes, 2), self.turn + 1
        what, slot, name = ["heartbeat", "superblock", "journal"][self.turn % 3], self.slot(victim), f"last{self.turn}"
        offset, size = dict(heartbeat=(HEARTBEATS + slot["slot"] * SECTOR, SECTOR), superblock=(0, SECTOR), journal=self.journal(slot))[what]
        self.must(reader, f"echo old > {name}")
        self.must(victim, f"echo newer > {name}")
        def meanwhile(is_recovered):
            reading = self.begin(reader, f"cat {name}")
            if what == "journal":
                early = self.answer(reading, 8)
                self.observe("P13", early in (None, "newer") and not is_recovered(), "locks are given out though their journal cannot be read", said=early)
            else:
                self.observe("P13", wait_for(25, is_recovered), f"a bad {what} stops a recovery", slot=slot["slot"])
            self.bad = []
            self.spoil()
            said = self.answer(reading)
            self.observe("P13 B1", said == "newer", f"a closed file reads wrong after a recovery with a bad {what}", said=said)
        self.slay([victim], meanwhile, [dict(offset=offset, bytes=size, reads=True, writes=what != "journal")])


class Whole(Scene):
    """The usual faults, beside writes of 1 MiB and writes whose times are put back."""
    loads = "whole"


class Recoverer(Scene):
    """A node dies, and then the one that is recovering it dies or is paused. At the last, one node outlives all the others."""
    loads, turn = ORDINARY_LOADS, 0

    def step(self):
        run, victim, self.turn = self.run, random.choice(self.run.nodes), self.turn + 1
        if self.turn % 3 == 0:
            def alone(is_recovered):
                said = self.ask(victim, f"echo frame > alone{self.turn} && ls -R data pub > /dev/null && cat alone{self.turn}")
                self.observe("F12", said == "frame" and wait_for(30, is_recovered), "one node cannot go on alone", said=said)
            return self.slay([node for node in run.nodes if node is not victim], alone)
        slot, holders = self.slot(victim), {"node {slot}.{generation}".format(**self.slot(node)): node for node in run.nodes}
        offset, size = self.journal(slot)
        def meanwhile(is_recovered):
            holder = wait_for(10, lambda: is_recovered() or next(s["recoverer"] for s in run.slots() if s["slot"] == slot["slot"]))
            time.sleep(random.uniform(0, 0.5))
            if holder in holders and not is_recovered():
                run.strike(random.choice(["kill", "pause", "long-pause"]), holders[holder])
                self.observe("F11", wait_for(20, is_recovered), "a recovery does not outlive its recoverer", slot=slot["slot"])
        self.slow = [dict(offset=offset, bytes=size, delay_ms=300)]
        self.slay([victim], meanwhile)
        self.slow = []
        self.spoil()


class Operator(Scene):
    """The tools are used on a volume under load, and one of them fences a healthy node."""
    loads = ORDINARY_LOADS

    def step(self):
        run, victim = self.run, random.choice(self.run.nodes)
        for promise, command, codes in [("K1", ["fsck"], [8]), ("K1", ["fsck", "--repair"], [8]), ("O1", ["mkfs", "--force"], range(1, 64)), ("K6", ["inspect", "inode", "/"], [0])]:
            done = run.tool(*command)
            self.observe(promise, done.returncode in codes, f"`{' '.join(command)}` does the wrong thing on a mounted volume", code=done.returncode, said=done.stderr[-300:])
        slot, start, facts = self.slot(victim), now(), dict(kind="fence", mounts=[victim.name], fatal=True)
        run.event("strike", **facts)
        done = run.tool("fence", f"node{victim.i}")
        count = run.admitted(victim)
        rise = wait_for(45, lambda: sum(s["generation"] - slot["generation"] for s in run.slots() if s["slot"] == slot["slot"]))
        run.event("recovery", mount=victim.name, start=start, rise=rise or None)
        run.ended(victim)
        writes = run.admitted(victim) - count
        self.observe("O3", not done.returncode and rise and not writes and victim.process.returncode, "`fence` does not shut a node out", said=done.stderr[-300:], writes=writes)
        run.event("fault", start=start, **facts)


class Slow(Scene):
    """A node runs for only a part of the time, or the disk is slow. Neither is silent for long enough to be fenced."""
    def step(self):
        run, start, node = self.run, now(), random.choice(self.run.nodes)
        if random.random() < 0.6:
            facts, stopped, running = dict(kind="pause", mounts=[node.name], fatal=False), random.uniform(0.1, 1.2), random.uniform(0.1, 0.5)
            run.event("strike", **facts)
            while now() < start + 8:
                node.send(signal.SIGSTOP), time.sleep(stopped), node.send(signal.SIGCONT), time.sleep(running)
        else:
            facts = dict(kind="disk-stall", mounts=[], fatal=False)
            run.event("strike", **facts)
            run.disk("faults", f"latency_us={random.randrange(20_000, 300_000)}"), time.sleep(5), run.disk("faults", "latency_us=0")
        run.event("fault", start=start, **facts)


class LostDisk(Scene):
    """A node loses both controllers, and still answers its peers."""
    loads = "frames,cells"

    def step(self):
        run, victim = self.run, random.choice(self.run.nodes)
        slot, start, facts = self.slot(victim), now(), dict(kind="disk-loss", mounts=[victim.name], fatal=True)
        run.event("strike", **facts)
        victim.cut("10.9.0.1")
        rise = wait_for(120, lambda: sum(s["generation"] - slot["generation"] for s in run.slots() if s["slot"] == slot["slot"]))
        run.event("recovery", mount=victim.name, start=start, rise=rise or None)
        self.observe("P8", now() < start + 100, "a node without its disk is not fenced after 90 s", seconds=now() - start)
        victim.cut()
        run.ended(victim)
        run.event("fault", start=start, **facts)


class Unseen(Scene):
    """The usual faults, beside calls that the kernel does not show the node as they are, or at all."""
    loads = "logs,flag,submitted,attributes,rights"


class NoResets(Scene):
    """The usual faults, on an array that refuses to reset its logical unit."""
    loads, faults_after_mkfs = ORDINARY_LOADS, ["refuses_resets=true"]
    mounts, turn = 0, threading.Lock()

    @contextlib.contextmanager
    def mounting(self):
        """A fresh mount would refuse such an array, so it has resets meanwhile."""
        def count(step):
            with self.turn:
                self.mounts += step
                self.run.disk("faults", f"refuses_resets={str(not self.mounts).lower()}")
        count(1)
        try: yield
        finally: count(-1)


class FinePrint(Scene):
    """Each of `trials.py` is made on two nodes, while a fault strikes a third or the disk."""
    loads, turn = "frames,cells,names", 0

    def step(self):
        run, (a, b, c), self.turn = self.run, random.sample(self.run.nodes, 3), self.turn + 1
        under_way = {name: self.begin(a, f"{sys.executable} -B {trials.__file__} {name} {a.path} {b.path} {name}{self.turn}") for name in trials.PROMISES}
        kind = random.choice(["kill", "restart", "pause", "long-pause", "disk-crash", "disk-stall", "failover"])
        run.strike(kind, *[c] * (kind in ("kill", "restart", "pause", "long-pause")))
        for name, process in under_way.items():
            said = self.answer(process, 90)
            self.observe(trials.PROMISES[name], said == "", f"the trial `{name}` fails", said=said and said[-600:], beside=kind)


class Refused(Scene):
    """The disk refuses every write under a file, and no spare can take so many. Whoever asks must be told."""
    stores = "must"
    loads, turn = "frames,names", 0

    def step(self):
        (a, b), self.turn = random.sample(self.run.nodes, 2), self.turn + 1
        name, trial = f"refused{self.turn}", ["refused_write", "refused_store"][self.turn % 2]
        self.must(a, f"fallocate -l 2M {name} && dd if=/dev/urandom of={name} bs=1M count=2 conv=notrunc status=none")
        extents = wait_for(30, lambda: re.findall(r"from its block \d+: blocks? (\d+)", self.run.tool("inspect", "inode", f"/{name}").stdout))
        if len(extents) != 1:
            return
        self.bad = [dict(offset=int(extents[0]) * BLOCK, bytes=2 << 20, reads=False, writes=True)]
        self.spoil()
        said = self.ask(a, f"{sys.executable} -B {trials.__file__} {trial} {a.path} {b.path} {name}")
        self.observe(["D8", "D9"][self.turn % 2], said == "", f"the trial `{trial}` fails", said=said)
        self.bad = []
        self.spoil()


class Thin(Scene):
    """The storage behind a thin disk is full, and nodes leave or die."""
    loads = "thin"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        os.mkdir(f"{self.run.dir}/disk"), self.give("size=250M")

    def give(self, options): subprocess.run(["mount", "-t", "tmpfs", "-o", options, "host", f"{self.run.dir}/disk"], check=True)
    def relent(self): self.give("remount,size=2G")

    def prepare(self):
        self.must(self.run.nodes[0], "mkdir -m 777 full")

    def step(self):
        if not wait_for(120, lambda: os.statvfs(f"{self.run.dir}/disk").f_bfree < 256):
            raise NotSet("the storage is not full")
        self.run.strike_any(random.choice(["restart", "restart", "kill", "pause"]))


class Upkeep(Scene):
    """What an operator does or meets, in turn and under load."""
    loads, size, turn = "frames,cells,publish", "64G", 0

    def step(self):
        acts = [self.sync_elsewhere, self.silent_reader, self.strangers, self.one_portal, self.leave_without_disk, self.bare_directory, self.another_disk, self.confined, self.grow,
                self.give_back, self.lose_reservation]
        self.turn += 1
        acts[(self.turn - 1) % len(acts)](*random.sample(self.run.nodes, 2), f"upkeep{self.turn}")
        self.has_been_set = self.turn >= len(acts)

    def mend(self):
        if not self.has_been_set:
            raise NotSet("the time did not last for every act")

    def sync_elsewhere(self, a, b, name):
        writer = self.begin(a, f"exec {sys.executable} -c 'import os, time; os.write(os.open(\"{name}\", os.O_WRONLY | os.O_CREAT), b\"frame\"); print(flush=True); time.sleep(60)'")
        writer.stdout.readline(), self.must(b, f"sync {name}")
        with self.fault("disk-crash"), self.fault("kill", a, b, fatal=True):
            self.stop_disk(), a.send(signal.SIGKILL), b.send(signal.SIGKILL), writer.kill()
            self.run.start_disk(), self.run.ended(a), self.run.ended(b), a.mount(), b.mount()
        self.observe("D4", (said := self.ask(b, f"cat {name}")) == "frame", "an fsync does not cover what another node wrote", said=said)

    def silent_reader(self, a, b, name):
        """Its bytes would wait for the fence, as the table in crates/cluster/README.md says, so the file's mode is changed."""
        self.must(a, f"echo old > {name}"), self.must(b, f"cat {name} > /dev/null")
        fd, slot = os.open(f"{a.path}/{name}", os.O_RDONLY), self.slot(b)
        with self.fault("long-pause", b, fatal=True):
            b.send(signal.SIGSTOP)
            start = now()
            os.fchmod(fd, 0o600)
            self.observe("F10", (took := now() - start) < 0.7 + self.ABOUT, "a silent reader holds up a chmod for longer than it may", seconds=took)
            os.close(fd)
            self.observe("O2", wait_for(10, lambda: next(s for s in self.run.slots() if s["slot"] == slot["slot"])["state"] != "active"), "`status` calls a silent node active")
            wait_for(45, lambda: next(s for s in self.run.slots() if s["slot"] == slot["slot"])["generation"] > slot["generation"])
            b.send(signal.SIGCONT), self.run.ended(b), b.mount()

    def strangers(self, a, b, name):
        """Callers that say nothing, or nonsense, at a node's port and at the disk's. Meanwhile another node must join."""
        (host, port), callers = self.slot(a)["address"].rsplit(":", 1), []
        for k in range(800):
            with contextlib.suppress(OSError):
                callers.append(socket.create_connection((host, int(port)) if k % 20 else ("10.9.0.1", 3260), 1))
                callers[-1].send(random.randbytes(random.choice([0, 0, 7, 48, 5000]) if k % 20 else 48))
        self.run.strike("restart", b), self.must(a, f"echo frame > {name}")
        self.observe("X6 T4", (said := self.ask(b, f"cat {name}")) == "frame" and self.run.server.poll() is None, "strangers keep a node from its peer or its disk", said=said)
        for caller in callers: caller.close()

    def one_portal(self, a, b, name):
        with self.fault("failover"):
            self.run.disk("controller", number := random.randrange(2), "dead"), self.run.strike("kill", a), self.must(a, f"echo frame > {name}")
            self.run.disk("controller", number, "optimized")
            self.observe("P7", wait_for(30, lambda: self.slot(a)["paths"] == 2), "a node does not take up a path that was down when it mounted")

    def leave_without_disk(self, a, b, name):
        with self.fault("disk-crash"), self.fault("restart", a, fatal=True):
            self.stop_disk(), a.send(signal.SIGTERM), time.sleep(5)
            has_waited = a.alive()
            self.run.start_disk(), self.run.ended(a)
            self.observe("O4", has_waited and a.process.returncode == 0, "a node does not leave once its disk is back", code=a.process.returncode)
            a.mount()

    def bare_directory(self, a, b, name):
        job = self.begin(a, "echo; exec sleep 60")
        job.stdout.readline()
        with self.fault("restart", a, fatal=True):
            a.send(signal.SIGTERM), self.run.ended(a)
            self.observe("B1 D10", (said := self.ask(a, f"echo frame > {name} && echo saved")) != "saved", "a job that outlives a leave saves in the bare directory", said=said)
            job.kill(), a.mount()

    def another_disk(self, a, b, name):
        with self.fault("disk-crash"):
            self.stop_disk(), self.run.start_disk("other"), time.sleep(4)
            writes = sum(it["counters"]["admitted"] for it in json.loads(self.run.disk("stats", "--json", directory="other"))["initiators"])
            self.observe("P10", not writes, "another disk at the same address is written to", writes=writes)
            self.stop_disk(), self.run.start_disk()

    def confined(self, a, b, name):
        """The load has no node to spare, so this is one more, under another name."""
        self.must(a, f"mkdir -p {name}/in && echo frame > {name}/in/file")
        os.mkdir(path := f"{self.run.dir}/mnt-{name}")
        for is_first in True, False:  # The second replaces a dead one.
            process = self.run.guest(path, "--read-only", "--subdir", f"/{name}/in")
            self.observe("N10", (said := self.ask(b, f"cd {path} && cat file; touch new file; rm file; ls")) and said.count("Read-only") == 3 and said.endswith("\nfile"), "a read-only mount takes a change", said=said)
            if is_first:
                with self.fault("kill"): process.kill(), process.wait(), time.sleep(2)
        self.must(a, f"mv {name}/in {name}/moved && echo new > {name}/moved/file")
        self.observe("N10", (said := self.ask(b, f"cat {path}/file")) == "new", "a mount of a directory does not follow its move", said=said)
        process.terminate(), process.wait(45)

    def give_back(self, a, b, name):
        def taken(): return sum(os.stat(path).st_blocks * SECTOR for path in glob.glob(f"{self.run.dir}/disk/**", recursive=True))
        for _ in range(10): self.must(a, f"dd if=/dev/urandom bs=1M count=40 status=none >> {name}")
        before = taken()
        self.must(b, f"rm {name} && sync ."), self.run.strike("kill", b)
        self.observe("S5", wait_for(45, lambda: taken() < before - (300 << 20)), "free space does not go back to a thin disk", returned=before - taken())

    def lose_reservation(self, a, b, name):
        """The disk comes back with the reservations of the other one, which has none."""
        run = self.run
        self.must(a, f"echo frame > {name}")
        with self.fault("disk-crash"), self.fault("kill", *run.nodes, fatal=True):
            self.stop_disk(), shutil.copy(f"{run.dir}/other/reservations", f"{run.dir}/disk"), run.start_disk()
            self.observe("P9", wait_for(30, lambda: not any(node.alive() for node in run.nodes)), "a node goes on without the reservation")
            [run.ended(node) for node in run.nodes], os.mkdir(path := f"{run.dir}/mnt-{name}")
            self.observe("P9", run.tool("mount", path).returncode, "a node mounts without the reservation")
            self.observe("P9", (done := run.tool("fsck")).returncode in (0, 1), "fsck does not take the reservation back", said=done.stdout[-500:] + done.stderr[-300:])
            [node.mount() for node in run.nodes]
        self.observe("P9 B1", (said := self.ask(b, f"cat {name}")) == "frame", "a closed file is lost with the reservation", said=said)

    def grow(self, a, b, name):
        before, slots, self.size = os.statvfs(a.path).f_blocks, len(self.run.slots()), f"{int(self.size[:-1]) + 32}G"
        self.run.strike("disk-crash")
        done = self.run.tool("grow", "--slots", slots + 2)
        has_grown = wait_for(15, lambda: all(os.statvfs(node.path).f_blocks > before for node in self.run.nodes))
        self.observe("S6", not done.returncode and has_grown and len(self.run.slots()) == slots + 2, "a volume does not grow while in use", said=done.stderr[-300:])
        self.run.strike("kill", a)


class Model(Scene):
    """The usual faults, and crashes of all nodes and the disk, beside programs that know every byte of their files: see `model.py`."""
    stores = "may"
    loads, FILES = "frames", 16

    def prepare(self):
        run, self.programs = self.run, {}
        for name in (f"model{k}" for k in range(self.FILES)):
            self.must(run.nodes[0], f"touch {name} && ln {name} {name}.link && sync .")
            self.programs[name] = run.spawn("scene", sys.executable, "-B", f"{os.path.dirname(trials.__file__)}/model.py", f"{run.dir}/{name}", name, *(node.path for node in run.nodes))

    def step(self):
        if not self.kinds or random.random() < 0.8:
            return super().step()
        with self.fault("disk-crash"), self.fault("kill", *self.run.nodes, fatal=True):
            self.stop_disk(), [node.send(signal.SIGKILL) for node in self.run.nodes], [self.run.ended(node) for node in self.run.nodes]
            self.run.start_disk(), [node.mount() for node in self.run.nodes]

    def relent(self):
        for program in self.programs.values(): program.terminate()

    def mend(self):
        for name, program in self.programs.items():
            program.kill()
            if program.wait() > 0:
                raise NotSet(f"{name} failed: see scene.log")
            for line in open(f"{self.run.dir}/{name}"): self.run.event(**json.loads(line))
        self.programs = {}


class Twin(Model):
    """The same faults, beside programs that compare every answer with that of the file system under /var/tmp: see `twin.py`."""
    stores = None
    FILES = 6

    def prepare(self):
        run, self.programs, self.twins = self.run, {}, tempfile.mkdtemp(dir="/var/tmp")
        for name in (f"twin{k}" for k in range(self.FILES)):
            self.must(run.nodes[0], f"mkdir {name} && cd {name} && mkdir -m 777 $(seq 0 999) && sync .")
            self.programs[name] = run.spawn("scene", sys.executable, "-B", f"{os.path.dirname(trials.__file__)}/twin.py", f"{run.dir}/{name}", name, self.twins, *(node.path for node in run.nodes))

    def mend(self):
        shutil.rmtree(self.twins, ignore_errors=True), super().mend()


class Cramped(Model):
    """`model` with the smallest journals and caches, on a small disk that fails some commands and is late to unmap. Attributes make the files' trees deep."""
    size, journal_size, mount_options = "1G", "4M", ["--cache-size", "1M"]
    disk_options = [it for fault in ("read_error_rate=0.01", "write_error_rate=0.01", "unmap_delay_ms=500") for it in ("--fault", fault)]

    def prepare(self):
        super().prepare()
        for name in random.sample(sorted(self.programs), self.FILES // 2): os.setxattr(f"{self.run.nodes[0].path}/{name}", "user.ballast", bytes(60000))


class HeldWrites(Model):
    """The same on a slow array that cannot abort a write, and holds it for as long as its controller hangs. No late write may undo another."""
    also = {"B1": "P6"}
    disk_options = [it for fault in ("unabortable_writes=true", "hangs_hold_writes=true", "late_writes_ms=3000", "latency_us=3000") for it in ("--fault", fault)]

    def step(self):
        run, number, victim = self.run, random.randrange(2), random.choice(self.run.nodes)
        with self.fault("failover"):
            run.disk("controller", number, random.choice(["hung", "hung", "dead"]))
            mending = threading.Timer(random.uniform(1, 7), run.disk, ["controller", number, "optimized"])
            mending.start(), time.sleep(random.uniform(0, 2))
            if kind := random.choice([None, "kill", "long-pause"]): run.strike(kind, victim)
            mending.join(), wait_for(30, lambda: all(s["paths"] == 2 for s in run.slots() if s["state"] == "active"))


class Aside(Scene):
    """A scene that plays on a disk of its own, beside the load. That disk is at PORT, and its nodes have no clients."""
    loads, PORT, turn, server = "frames", 3270, 0, None
    url = f"iscsi://10.9.0.1:{PORT}"

    def serve(self, *options):
        """Starts that disk, or crashes it and starts it again."""
        if self.server: self.server.kill(), self.server.wait()
        self.server = self.run.spawn("aside", ALLMEND, "disk", "serve", "--dir", f"{self.run.dir}/aside", "--size", "4G", "--listen", f"10.9.0.1:{self.PORT}", "--seed", str(random.randrange(1 << 30)), *options)
        if not wait_for(30, lambda: not self.command(ALLMEND, "disk", "stats", "--dir", f"{self.run.dir}/aside").returncode): raise NotSet("the second disk did not start")

    def command(self, *words, **options): return subprocess.run([*map(str, words)], capture_output=True, text=True, errors="replace", timeout=120, **options)
    def tool(self, verb, *arguments): return self.command(ALLMEND, verb, self.url, *arguments)
    def faults(self, *settings): self.run.disk("faults", *settings, directory="aside")

    def mount(self, name, *options):
        """A node and its directory. The node has ended if it could not mount."""
        trials.refusal(os.mkdir, path := f"{self.run.dir}/mnt-{name}")
        log = f"aside-{name}{len(self.run.processes)}"
        node = self.run.spawn(log, ALLMEND, "mount", self.url, path, "--name", name, *options)
        wait_for(60, lambda: node.poll() is not None or " mounted" in open(f"{self.run.dir}/{log}.log").read() and not trials.refusal(os.statvfs, path) and os.path.ismount(path))
        return node, path

    def relent(self):
        if self.server: self.server.kill(), self.server.wait(), shutil.rmtree(f"{self.run.dir}/aside")


class Sectors(Aside):
    """Initiators of our own write, count by COMPARE AND WRITE and preempt each other, while the disk crashes."""
    OPTIONS = "--preset nasty --fault latency_us=2000 --fault lost_answer_rate=0 --fault late_writes_ms=300".split()

    def prepare(self):
        self.serve(*self.OPTIONS)
        for key in range(1, 8): Initiator(self.PORT, key).register(key)
        if Initiator(self.PORT, 1).reserve(1): raise NotSet("no reservation")

    def step(self):
        self.crash(), self.late_write("preemption"), self.late_write("login")

    def crash(self):
        def sector(tag): return tag.to_bytes(8, "big") * 64
        def number(data): return int.from_bytes(data[:8], "big")
        first, durable, won = number(Initiator(self.PORT, 1).read(0, 1)), {}, []
        def write(disk, key):
            tag, fua = time.monotonic_ns(), random.random() < 0.5
            if not disk.write(64 * key, sector(tag) * 64, fua) and (fua or random.random() < 0.5 and not disk.flush()): durable[key] = tag
        def count(disk, key):
            if not disk.swap(0, old := disk.read(0, 1), sector(number(old) + 1)): won.append(number(old) + 1)
        def work(fn, key):
            with contextlib.suppress(OSError):
                disk = Initiator(self.PORT, key)
                while True: fn(disk, key)
        threads = [threading.Thread(target=work, args=(write if key < 4 else count, key)) for key in range(1, 7)]
        [it.start() for it in threads], time.sleep(random.uniform(0.3, 1)), self.server.kill(), [it.join() for it in threads], self.serve(*self.OPTIONS)
        disk = Initiator(self.PORT, 1)
        last = number(disk.read(0, 1))
        self.observe("T1 T2", len(set(won)) == len(won) and max(won, default=first) <= last <= first + len(won) + 3, "a count by COMPARE AND WRITE is taken twice, or lost", first=first, last=last, won=won[-9:])
        for key, tag in durable.items():
            sectors = re.findall(b".{512}", disk.read(64 * key, 64), re.S)
            self.observe("T1", all(it == sector(number(it)) for it in sectors), "a sector is torn")
            self.observe("T2", min(map(number, sectors)) >= tag, "a write that was flushed, or had FUA, is lost")

    def late_write(self, ended_by):
        victim, other, new = Initiator(self.PORT, 7), Initiator(self.PORT, 1), random.randbytes(64 * SECTOR)
        self.faults("latency_us=100000", f"unabortable_writes={random.choice(['true', 'false'])}")
        victim.begin(*victim.writing(1024, b"old!" * 8192)), time.sleep(random.uniform(0, 0.1)), self.faults("latency_us=2000")
        if random.random() < 0.5: victim.socket.close()
        if ended_by == "login": other = Initiator(self.PORT, 7)
        elif other.preempt(1, 7): raise NotSet("a preemption failed")
        if other.write(1024, new): raise NotSet("a write failed")
        time.sleep(0.5)
        if random.random() < 0.5: self.serve(*self.OPTIONS)
        victim = Initiator(self.PORT, 7)
        is_fenced = ended_by == "login" or victim.write(1024, bytes(SECTOR)) == CONFLICT
        self.observe("T3", is_fenced and victim.read(1024, 64) == new, f"a write lands after a {ended_by}"), victim.register(7)


class Repairs(Aside):
    """A volume is damaged, and its repair is killed again and again, at times with the disk or with garbled reads. Some files hold copies of metadata."""

    def step(self):
        self.serve("--preset", "nasty")
        if self.tool("mkfs", "--force", "--slots", 4, "--journal-size", "8M").returncode: raise NotSet("mkfs failed")
        (node, top), disk, files = self.mount("a"), None, {}
        for k in range(12): os.makedirs(f"{top}/{k}/inner")
        for k in range(600): files[f"{k % 12}/{'inner/' * (k % 5 == 0)}{k}"] = b"%5d" % k + random.randbytes(random.choice([100, 5000, 70000]))
        for name, data in files.items(): trials.write(f"{top}/{name}", data)
        inodes = {name: os.stat(f"{top}/{name}").st_ino for name in [*files, *map(str, range(12))]}
        node.terminate(), node.wait(60), self.faults("lost_answer_rate=0")
        (node, top), disk = self.mount("a"), Initiator(self.PORT, "reader")
        for name in random.sample(sorted(files), 40):  # True inodes, seals and all, of files that are then deleted.
            trials.write(f"{top}/{(copied := f'copy{inodes[name]}')}", copy := disk.read(inodes[name] * 8, 8) * 2), os.unlink(f"{top}/{name}")
            files[copied], inodes[copied] = copy, os.stat(f"{top}/{copied}").st_ino
            del files[name]
        node.terminate(), node.wait(60)
        damaged = random.sample(sorted(files), 10) + [next(name for name in files if name.startswith("copy"))] + random.sample([*map(str, range(12))], 2)
        for name in set(damaged): self.run.disk("flip", inodes[name] * BLOCK + random.randrange(BLOCK), 0, directory="aside")
        self.serve("--preset", "nasty", "--fault", "latency_us=3000", "--fault", f"flip_rate={random.choice([0, 0.02])}")
        for _ in range(6):
            admitted = lambda: json.loads(self.run.disk("stats", "--json", directory="aside"))["total"]["admitted"]
            enough, repair = admitted() + random.randrange(1, 80), self.run.spawn("repair", ALLMEND, "fsck", self.url, "--repair", "--no-digests")
            while repair.poll() is None and admitted() < enough: pass
            repair.kill(), self.run.event("repair", code=repair.wait())
            self.observe("K4 X10", repair.returncode in (-9, 0, 1), "a repair that was cut short cannot be run again", code=repair.returncode)
            if random.random() < 0.5: self.serve("--preset", "nasty", "--fault", "latency_us=3000", "--fault", "flip_rate=0.02")
        self.faults("flip_rate=0", "latency_us=0")
        codes = [self.tool("fsck", *options).returncode for options in (["--repair"], [])]
        self.observe("K3 K4", codes in ([0, 0], [1, 0]), "a repair does not leave a clean volume", codes=codes)
        node, top = self.mount("a")
        found = {os.path.relpath(f"{path}/{name}", top): trials.read(f"{path}/{name}") for path, _, names in os.walk(top) for name in names}
        for name, data in files.items():
            if name not in damaged: self.observe("K3 K4", data in found.values() if name.split("/")[0] in damaged else found.get(name) == data, "a repair loses a sound file", name=name, damaged=damaged)
        self.observe("X1", not (strange := [name for name, data in found.items() if data not in files.values()]), "a repair makes a file of a user's bytes", names=strange[:5])
        node.terminate(), node.wait(60)


class Salvage(Aside):
    """A node hands files on, and another deletes them and reuses their blocks. Both die, and one bit of the first one's journal is wrong."""

    def step(self):
        self.serve()
        if self.tool("mkfs", "--force", "--slots", 4, "--journal-size", "16M").returncode: raise NotSet("mkfs failed")
        (first, a), (second, b), kept = self.mount("a"), self.mount("b"), {}
        os.mkdir(f"{a}/old"), os.mkdir(f"{b}/new")
        for k in range(40):
            trials.write(f"{a}/old/{k}", random.randbytes(random.choice([100, 50000])))
            if k % 4 == 0: trials.read(f"{b}/old/{k}"), os.unlink(f"{b}/old/{k}")
            else: trials.write(f"{b}/old/{k}", kept.setdefault(f"old/{k}", random.randbytes(30000)))
            for i in range(3): trials.write(f"{b}/new/{k}.{i}", kept.setdefault(f"new/{k}.{i}", random.randbytes(random.choice([100, 50000]))))
        first.send_signal(signal.SIGSTOP), second.send_signal(signal.SIGSTOP), first.kill(), second.kill(), first.wait(), second.wait()
        slot = next(s for s in json.loads(self.tool("status", "--json").stdout)["slots"] if s["name"] == "a" and s["state"] != "free")
        (offset, _), disk = self.journal(slot, self.tool), Initiator(self.PORT, "reader")
        ring = b"".join(disk.read(offset // SECTOR + k * 128, 128) for k in range(32))
        commits = [at for at in range(0, len(ring), SECTOR) if ring[at + 8:at + 12] == b"AlJc" and ring[at + 12:at + 42] == ring[12:42]]
        self.run.disk("flip", offset + random.choice(commits[1:-3]) + 72, 0, directory="aside")
        codes = [self.tool("fsck", *options).returncode for options in (["--repair"], [])]
        self.observe("K3", codes in ([0, 0], [1, 0]), "a salvage does not leave a clean volume", codes=codes)
        node, top = self.mount("a")
        found = {trials.read(f"{path}/{name}") for path, _, names in os.walk(top) for name in names}
        if codes[0] == 1: self.observe("K5", not (lost := [name for name, data in kept.items() if data not in found]), "a salvage undoes what another node wrote later", lost=lost[:9])
        node.terminate(), node.wait(60)


class Secrets(Aside):
    """What the tools print and whom they admit, and what they make of a superblock with other flags."""

    def step(self):
        run, secret, path = self.run, random.randbytes(12).hex(), f"{self.run.dir}/chap"
        self.serve()
        self.observe("X7", "CHAP" in self.tool("mkfs", "--force", "--slots", 4).stderr, "mkfs does not warn of a disk without a secret")
        sound = Initiator(self.PORT, "reader").read(0, 1)
        self.flags(sound)
        os.makedirs(blind := f"{run.dir}/mnt-blind", exist_ok=True)
        done = self.command("timeout", 20, "unshare", "--pid", "--fork", "--kill-child", ALLMEND, "mount", self.url, blind)
        self.observe("X5", done.returncode == 1 and "/proc" in done.stderr, "a node mounts where it cannot see its callers", code=done.returncode, said=done.stderr[-300:])
        trials.write(path, f"farm:{secret}\n".encode()), os.chmod(path, 0o644)
        self.observe("X7", self.tool("status", "--chap-file", path).returncode, "a secret that others can read is taken"), os.chmod(path, 0o600)
        self.serve("--chap-file", path)
        self.observe("X7", self.tool("status").returncode and trials.refusal(Initiator, self.PORT, "stranger"), "the disk admits a caller without its secret")
        node, top = self.mount("a", "--chap-file", path)
        trials.write(f"{top}/frame", b"frame")
        said = [os.getxattr(top, "user.allmend.stats").decode(), *(open(f"/proc/{it.pid}/cmdline").read() for it in (node, self.server))]
        node.kill(), node.wait()
        for verb, *rest in [["status"], ["status", "--json"], ["inspect", "volume"], ["inspect", "journal", 0], ["inspect", "inode", "/"], ["inspect", "block", 0], ["inspect", "block", (4 << 30) // BLOCK - 1], ["fsck", "--json"]]:
            done = self.tool(verb, "--chap-file", path, *rest)
            said.append(done.stdout + done.stderr)
        said = "".join(said + [open(it).read() for it in glob.glob(f"{run.dir}/aside*.log")])
        self.observe("X7", secret not in said, "the secret is printed")
        for at in range(28, 92, 8):
            self.observe("X1", sound[at:at + 8].hex() not in said.lower().replace(" ", "") and str([*sound[at:at + 8]])[1:-1] not in said, "a tool prints a key", offset=at)

    def flags(self, sound):
        def put(data):
            (disk := Initiator(self.PORT, "forger")).register(1)
            for sector in 0, (4 << 30) // SECTOR - 8: disk.write(sector, data)
            disk.reserve_out(6, 0, 0)
        def crc32c(data):
            crc = 0xffffffff
            for byte in data:
                crc ^= byte
                for _ in range(8): crc = crc >> 1 ^ 0x82f63b78 * (crc & 1)
            return (crc ^ 0xffffffff).to_bytes(4, "little")
        for what, at, byte, wanted in [("a compatible flag", 99, 0x80, "status inspect fsck mount"), ("a read-only flag", 107, 0x80, "status inspect"), ("an incompatible flag", 115, 0x80, ""), ("format 1", 8, 1, "")]:
            body = sound[:at] + bytes([byte]) + sound[at + 1:-4]
            put(body + crc32c(body + bytes(4)))
            worked = [verb for verb, *rest in (["status"], ["inspect", "volume"], ["fsck"]) if not self.tool(verb, *rest).returncode]
            node, _ = self.mount("a")
            worked += ["mount"] * (node.poll() is None)
            node.terminate(), node.wait(60)
            self.observe("O7", worked == wanted.split() and Initiator(self.PORT, "reader").read(0, 1)[:-4] == body, f"{what} is not treated as the table says", worked=worked)
        put(sound)


class Limits(Scene):
    """One user goes to the limits of a node's tables. Then that node dies."""
    loads, journal_size = "frames,cells", "4M"

    def step(self):
        (a, b), name = random.sample(self.run.nodes, 2), f"limits{time.monotonic_ns()}"
        for trial, promises in ("deleted_and_open", "S4"), ("many_ranges", "N7 X8"):
            said = self.answer(self.begin(a, f"mkdir -pm 777 {name} && {sys.executable} -B {trials.__file__} {trial} {a.path} {b.path} {name}"), 200)
            self.observe(promises, said == "", f"the trial `{trial}` fails", said=said and said[-600:])
        self.run.strike("kill", a)


class Upgrade(Scene):
    """The build in ALLMEND_BEFORE makes the volume and runs every node. They are upgraded one at a time, with two faults after each."""
    loads, upgraded = "frames,publish,attributes,locks", 0

    def program(self, node):
        return ALLMEND if node.i < self.upgraded else os.environ["ALLMEND_BEFORE"]

    def step(self):
        if self.upgraded < len(self.run.nodes):
            node, other, self.upgraded = self.run.nodes[self.upgraded], self.run.nodes[self.upgraded - 1], self.upgraded + 1
            self.must(node, f"echo frame > before{node.i}"), self.run.strike("restart", node), self.must(node, f"echo frame > after{node.i}")
            said = self.ask(node, f"cat before{node.i}"), self.ask(other, f"cat after{node.i}")
            self.observe("O6 O7", said == ("frame", "frame") and all(it.alive() for it in self.run.nodes), "an upgrade costs a file or a mount", said=said)
        super().step(), self.run.settle(), super().step()

    def mend(self):
        if self.upgraded < len(self.run.nodes):
            raise NotSet("the time did not last for every node")


SCENES = {"upgrade": Upgrade, "sectors": Sectors, "repairs": Repairs, "salvage": Salvage, "secrets": Secrets, "limits": Limits, "model": Model, "twin": Twin, "cramped": Cramped, "held-writes": HeldWrites, "unseen": Unseen, "no-resets": NoResets, "fine-print": FinePrint, "upkeep": Upkeep, "thin": Thin, "refused": Refused,
          "slow": Slow, "lost-disk": LostDisk, "whole": Whole, "recoverer": Recoverer, "operator": Operator, "full": Full, "replay": Replay, "bad-sectors": BadSectors, "corrupt": Corrupt, "bad-recovery": BadRecovery}
