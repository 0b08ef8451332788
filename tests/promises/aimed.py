"""More scenes, each aimed at a state that random load does not reach: a busy node, gigabytes mapped, mixed releases, a wrong or weak disk.

They follow the rules of `scenes.py`.
"""
import contextlib, glob, itertools, json, os, random, re, select, signal, sqlite3, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
import trials
from scenes import ALLMEND, BLOCK, SECTOR, Aside, HeldWrites, Model, NotSet, Scene, Upgrade, now


class Stepped:
    """A process of `stepped.py`."""

    def __init__(self, run):
        with open(f"{run.dir}/scene.log", "a") as log:
            self.process = subprocess.Popen([sys.executable, "-B", f"{os.path.dirname(__file__)}/stepped.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, bufsize=0, start_new_session=run.scene.rejoins)
        run.processes.append(self.process)

    def begin(self, *call): self.process.stdin.write(json.dumps(call).encode() + b"\n")
    def ask(self, *call): return self.begin(*call) or self.answer(120)
    def kill(self): self.process.kill()

    def answer(self, seconds):
        if not select.select([self.process.stdout], [], [], seconds)[0]: return "waiting"
        if not (line := self.process.stdout.readline()): raise NotSet(f"a stepped client ended with {self.process.wait()}: see scene.log")
        return json.loads(line)


class InTurn(Scene):
    """Plays `act` with each of CASES, and then again. It is set only if the time lasts for all."""
    turn = 0

    def step(self):
        self.act(*random.sample(self.run.nodes, 2), f"turn{self.turn}", *self.CASES[self.turn % len(self.CASES)])
        self.turn += 1

    def mend(self):
        if self.turn < len(self.CASES): raise NotSet("the time did not last for every case")


class Confirmed(InTurn):
    """A write or a store is confirmed by other means than its own `fsync` or `close`, and at once its node dies with the disk.

    The node is busy, or the disk is stopped: then a call that does not wait returns before the periodic commit can hide that."""
    stores = "must"
    loads, PROMISES = "frames", dict(syncfs="D7 D11", sync="D7 D11", directory="D7", unlock="D12")
    CASES = [("syncfs", False, "stopped"), ("unlock", True, "busy"), ("sync", False, "stopped"), ("directory", True, "busy"), ("syncfs", True, "stopped"), ("syncfs", True, "busy"), ("unlock", True, "stopped")]

    def act(self, a, b, name, how, is_mapped, state):
        run, job, crowd = self.run, Stepped(self.run), Stepped(self.run)
        if state == "busy":
            crowd.ask("keep_busy", a.path, 128)
            for promise, call, wanted, kind in ("C17", "store_and_date", 1000, "a store undoes a later futimens"), ("N12", "run_and_replace", "replaced", "a program that has ended cannot be written"):
                self.observe(promise, (said := job.ask(call, f"{a.path}/{name}.{call}", f"{b.path}/{name}.{call}")) == wanted, kind, said=said)
        if said := job.ask("hold", f"{a.path}/{name}", is_mapped): raise NotSet(f"hold: {said}")
        with self.fault("disk-crash"), self.fault("kill", a, fatal=True):
            if state == "stopped": run.server.send_signal(signal.SIGSTOP)
            job.begin("change_and_confirm", how)
            if (said := job.answer(2)) == "waiting":
                run.server.send_signal(signal.SIGCONT)
                said = job.answer(120 if how == "sync" else 30)  # `sync` also waits for the machine's other file systems.
            a.send(signal.SIGKILL), self.stop_disk(), job.kill(), crowd.kill(), run.start_disk(), run.ended(a), a.mount()
        found = self.ask(b, f"cat {name}")
        self.observe(self.PROMISES[how] + " D13" * (state == "busy"), (said, found) == ("confirmed", "new"), f"a change is not durable after `{how}`", said=said, found=found, is_mapped=is_mapped, state=state)


class Silent(InTurn):
    """A node that has much mapped is killed, paused or cut off. Another changes and extends those files, and the first one's kernel is then asked."""
    loads, LARGE, MANY, SMALL = "frames,cells", (1, 4 << 30), (20001, 3000), (1, 3000)  # How many files, and of what size.
    CASES = [("kill", *LARGE), ("long-pause", *SMALL), ("long-cut", *MANY), ("power-cut", *LARGE), ("kill", *MANY), ("long-pause", *LARGE)]

    def prepare(self):
        for count, size in self.LARGE, self.MANY, self.SMALL:
            os.mkdir(top := f"{self.run.nodes[0].path}/{count}x{size}")
            with ThreadPoolExecutor(32) as pool: list(pool.map(lambda k: self.end_with(f"{top}/{k}", size, b"old"), range(count)))

    def end_with(self, path, size, data):
        os.pwrite(fd := os.open(path, os.O_WRONLY | os.O_CREAT), data, size - 3), os.close(fd)

    def act(self, a, b, name, kind, count, size):
        run, job, top, chosen = self.run, Stepped(self.run), f"{count}x{size}", sorted({count - 1, count // 200 * 100, 0}, reverse=True)
        if (said := job.ask("map_all", f"{a.path}/{top}", count)) != "mapped": raise NotSet(f"map_all: {said}")
        with self.fault(kind, a, fatal=True):
            if kind.endswith("cut"): a.cut("0.0.0.0/0")
            if kind != "long-cut": a.send(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            for k in chosen:
                start = now()
                self.end_with(f"{b.path}/{top}/{k}", size, b"newnew")
                self.observe("F15", (took := now() - start) < 20, "a change waits for over 20 s for a silent node's pages", seconds=took, fault=kind, files=top)
                found = job.ask("look", k)
                for promise, is_mapping in ("F13 C5", True), ("F14 C4", False):
                    wrong = {way: it for way, it in found.items() if ("mapping" in way) == is_mapping and it not in ("new", "EFAULT", "ENOTCONN", "ECONNABORTED", "EIO") + ("EPERM",) * (not is_mapping)}
                    self.observe(f"{promise} B9 B10 F2", not wrong, "a silent node's kernel shows old bytes or an old end", wrong=wrong, fault=kind, files=top)
            a.cut(), a.send(signal.SIGKILL if kind == "power-cut" else signal.SIGCONT), run.ended(a), job.kill(), a.mount()
        for k in chosen: os.truncate(f"{b.path}/{top}/{k}", size), self.end_with(f"{b.path}/{top}/{k}", size, b"old")


class CutAppends(InTurn):
    """An append of several requests is held up after its first, and another node appends meanwhile. A slow sector does the holding.

    Before that, jobs are killed in such appends."""
    loads, CASES = "frames", [[1500], [5000]]

    def prepare(self):
        for path in (f"{self.run.nodes[0].path}/killed{k}" for k in range(20)):
            (job := Stepped(self.run)).ask("keep_appending", path), time.sleep(0.1), job.kill(), job.process.wait(30)
            self.observe("C16 F7", (size := os.stat(path).st_size) % 600 == 0, "a killed job leaves a part of an append", size=size)

    def act(self, a, b, name, delay_ms):
        run, job, third = self.run, Stepped(self.run), next(it for it in self.run.nodes if it not in (a, b))
        trials.write(f"{b.path}/{name}", b""), trials.write(f"{b.path}/{name}.source", b"a" * 2 * BLOCK), run.strike("restart", b)  # Now `inspect` finds it.
        block = int(re.search(r"from its block 0: blocks? (\d+)", run.tool("inspect", "inode", f"/{name}.source").stdout)[1])
        with self.fault("disk-stall"):
            self.slow = [dict(offset=block * BLOCK, bytes=BLOCK, delay_ms=delay_ms)]
            self.spoil(), job.ask("append_slowly", f"{a.path}/{name}", f"{third.path}/{name}.source")
            if job.answer(0.5) != "waiting": raise NotSet("the append was not held up")
            self.must(b, f"printf b >> {name}")
            count, self.slow = job.answer(30), []
            self.spoil(), job.kill()
        found = [trials.read(f"{it.path}/{name}") for it in (a, b)]
        is_right = count in (range(1, 601) if delay_ms > 3000 else [600]) and found in ([b"a" * count + b"b"] * 2, [b"b" + b"a" * count] * 2)
        self.observe("C13 C16", is_right, "an append that was held up is torn, or is not what it returned", count=count, delay_ms=delay_ms, found=[(chr(k), len([*g])) for k, g in itertools.groupby(found[1])])


class Databases(Scene):
    """The usual faults, beside a job on each node that inserts into one SQLite database in WAL mode. The jobs outlive their nodes."""
    stores = "must"
    loads = "frames"

    def connect(self): return contextlib.closing(sqlite3.connect(f"{self.run.nodes[0].path}/rows.db", timeout=30, isolation_level=None))

    def prepare(self):
        with self.connect() as database: database.execute("pragma journal_mode=wal"), database.execute("create table rows (row)")

    def step(self):
        jobs, record = [Stepped(self.run) for _ in self.run.nodes], f"{self.run.dir}/rows"
        for job, node in zip(jobs, self.run.nodes): job.begin("insert_rows", f"{node.path}/rows.db", record)
        time.sleep(1), super().step(), [job.kill() for job in jobs], [job.process.wait(60) for job in jobs], self.run.settle()
        with self.connect() as database:
            found, soundness = {row for row, in database.execute("select row from rows")}, database.execute("pragma integrity_check").fetchall()
        if not (confirmed := set(open(record).read().split())): raise NotSet("no commit returned")
        self.observe("N11", confirmed <= found and soundness == [("ok",)], "a database in WAL mode loses a commit", lost=sorted(confirmed - found)[:5], confirmed=len(confirmed), soundness=soundness[:3])


class Features(Upgrade):
    """`upgrade` with mappings and names too. Features are refused until the last old node is gone; one node goes back and forth; then they are turned on."""
    loads, is_enabled = "frames,publish,cells,maps,saves,names,locks", False

    def states(self): return {it["name"]: it["state"] for it in json.loads(self.run.tool("features list", "--json").stdout)}

    def step(self):
        run, last = self.run, self.run.nodes[-1]
        if self.upgraded < len(run.nodes):
            before, done = self.states(), run.tool("features enable", "all")
            self.observe("O10", done.returncode and f"node{last.i}" in done.stderr and self.states() == before and set(before.values()) == {"on", "off"}, "a feature is turned on beside an old node", said=done.stderr[-300:])
        elif not self.is_enabled:
            for self.upgraded in last.i, last.i + 1: run.strike("kill", last)
            done, self.is_enabled = run.tool("features enable", "all"), True
            self.observe("O10", not done.returncode and set(self.states().values()) == {"on"}, "features cannot be turned on under load", said=done.stderr[-300:])
            os.mkdir(path := f"{run.dir}/mnt-old")
            done = run.tool("mount", path, program=os.environ["ALLMEND_BEFORE"])
            self.observe("O7 O10", done.returncode and all(it.alive() for it in run.nodes), "an old release takes a volume with new features", said=done.stderr[-300:])
        super().step()

    def mend(self):
        if not self.is_enabled: raise NotSet("the time did not last for turning the features on")


class Bypass(InTurn):
    """A node's control sector takes no more writes, and the node is then killed or paused. The sector is mended only after the recovery."""
    loads, CASES, CONTROL_SECTORS = "frames,cells,names,publish,locks", [["kill"], ["long-pause"], ["power-cut"]], 33 * BLOCK  # crates/format/README.md
    also = dict.fromkeys(["B5", "B6", "B8"], "P19")

    def act(self, a, b, name, kind):
        self.bad = [dict(offset=self.CONTROL_SECTORS + self.slot(a)["slot"] * SECTOR, bytes=SECTOR, reads=False, writes=True)]
        self.spoil(), self.run.strike(kind, a), self.bad.clear(), self.spoil()


class WeakPreemption(HeldWrites):
    """`held-writes` on an array whose PREEMPT AND ABORT waits for no write."""
    also, disk_options = {"B1": "P17"}, [*HeldWrites.disk_options, "--fault", "preempts_without_waiting=true"]


class LioReboots(Model):
    """`model` on a disk that restarts as Linux's LIO does. No controller fails, since leaving one of LIO's takes 3 minutes."""
    also, disk_options = {"P4": "P18"}, ["--fault", "restarts_like_lio=true", "--fault", "one_portal_group=true"]

    def __init__(self, run, kinds): super().__init__(run, ["disk-crash", "disk-crash", "kill", "restart", "long-pause"])


class WrongDisk(Aside):
    """The tools are given two LUNs, another volume, a disk that does not know its secret, and one that cannot fence."""

    def step(self):
        self.serve()
        if (made := self.tool("mkfs", "--force", "--slots", 4)).returncode: raise NotSet(f"mkfs: {made.stderr}")
        os.makedirs(path := f"{self.run.dir}/mnt-wrong", exist_ok=True)
        self.two_luns(path), self.other_volume(path, re.search(r"[0-9a-f-]{32,36}", made.stdout)[0]), self.check_disk(), self.impostor()

    def two_luns(self, path):
        def writes(): return json.loads(self.run.disk("stats", "--json", directory="aside"))["total"]["admitted"]
        before = writes()
        for ports, (verb, *rest) in itertools.product([(3260, self.PORT), (self.PORT, 3260)], [["status"], ["mount", path], ["fsck", "--repair"], ["mkfs", "--force"], ["grow"]]):
            done = self.command(ALLMEND, verb, "iscsi://10.9.0.1:{},10.9.0.1:{}".format(*ports), *rest)
            self.observe("P14", done.returncode and "different LUNs" in done.stderr and writes() == before, f"`{verb}` takes a URL with two LUNs", said=done.stderr[-300:])

    def other_volume(self, path, volume):
        """The mount that fails is a sealed one, so its directory must then refuse files."""
        done = self.run.tool("mount", path, "--volume", volume, "--seal")
        self.observe("P15", done.returncode and volume in done.stderr, "a node mounts another volume than it was told to", said=done.stderr[-300:])
        self.observe("O12", trials.refusal(trials.write, f"{path}/frame", b"") == "EPERM", "a job writes under a sealed mount that failed")
        node, _ = self.mount("wrong", "--volume", volume, "--seal")
        self.observe("P15", node.poll() is None, "a node refuses the volume that it was told to mount")
        trials.write(f"{path}/frame", b"frame"), self.command("umount", path), node.wait(60)
        self.observe("O12", not trials.refusal(os.rmdir, path), "`umount` leaves a directory sealed")

    def check_disk(self):
        def written():
            """The bytes of the disk's sparse files, by block."""
            blocks = {}
            for path in glob.glob(f"{self.run.dir}/aside/stripe-*"):
                with open(path, "rb", buffering=0) as file:
                    while not trials.refusal(file.seek, file.tell(), os.SEEK_DATA):
                        if (data := file.read(BLOCK)) != bytes(BLOCK): blocks[path, file.tell()] = data
            return blocks
        done = self.run.tool("check-disk")
        self.observe("O11", done.returncode == 1 and all(it.alive() for it in self.run.nodes), "`check-disk` tries a mounted volume", said=done.stdout[-300:] + done.stderr[-300:])
        for fault in None, "refuses_resets", "refuses_takeovers":
            self.serve(*["--fault", f"{fault}=true"] * bool(fault))
            if not (before := written()): raise NotSet("the disk's files were not found")
            done = self.tool("check-disk", "--nodes", 16)
            self.observe("O11", bool(done.returncode) == ("LACKS" in done.stdout) == bool(fault), f"`check-disk` misjudges a disk with {fault or 'no fault'}", said=done.stdout[-600:] + done.stderr[-300:])
            self.observe("O11", written() == before, "`check-disk` changes the disk")
            if fault:
                self.observe("O1", is_refused := self.tool("mkfs", "--force").returncode, f"`mkfs` takes a disk with {fault}")
                if not is_refused: return
            node, top = self.mount("a", *["--read-only"] * bool(fault))
            self.observe("O1 O11", node.poll() is None and trials.read(f"{top}/frame") == b"frame", "a volume does not outlast the trials of its disk")
            node.terminate(), node.wait(60)

    def impostor(self):
        ours = f"farm:{random.randbytes(12).hex()}\n"
        for name, second in ("mutual", f"array:{'a' * 24}\n"), ("wrong", f"array:{'b' * 24}\n"), ("one-way", ""):
            trials.write(path := f"{self.run.dir}/chap-{name}", (ours + second).encode()), os.chmod(path, 0o600), self.serve("--chap-file", path)
            done = self.tool("status", "--chap-file", f"{self.run.dir}/chap-mutual")
            self.observe("X11", bool(done.returncode) == (name != "mutual"), "mutual CHAP takes the wrong disk, or refuses the right one", disk=name, said=done.stderr[-300:])


class Large(Model):
    """Faults that end no mount, beside programs that know every byte of a large file: see `large.py`."""
    stores = None
    FILES = 3

    def prepare(self):
        run, self.programs = self.run, {}
        for name in (f"large{k}" for k in range(self.FILES)):
            self.must(run.nodes[0], f"touch {name}")
            self.programs[name] = run.spawn("scene", sys.executable, "-B", f"{os.path.dirname(__file__)}/large.py", f"{run.dir}/{name}", name, *(node.path for node in run.nodes))

    def step(self):
        self.run.strike_any(random.choice(["pause", "cut", "disk-cut", "disk-crash", "disk-stall", "failover"]))

    def finish(self):
        [it.terminate() for it in self.programs.values()]
        self.observe("F1", not any(it.wait(60) for it in self.programs.values()), "large: a call fails; see scene.log")


SCENES = {"large": Large, "confirmed": Confirmed, "silent": Silent, "cut-appends": CutAppends, "databases": Databases, "features": Features, "bypass": Bypass, "weak-preemption": WeakPreemption, "lio-reboots": LioReboots, "wrong-disk": WrongDisk}
