"""Scenes for promises that each need a setting of their own: racks, spare paths, a short array, what is kept for a successor, and the whole farm.

They follow the rules of `scenes.py`.
"""
import itertools, json, os, re, signal, sys, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
import trials
from aimed import InTurn, Stepped
from lasting import Rejoin
from scenes import ALLMEND, BLOCK, SECTOR, Aside, NotSet, Scene, Thin, now, wait_for

# It lists its standard input as a 32-bit C library does, which gives up at a number that does not fit. It prints a dot for each name.
LISTER = r"""
static int call(int n, int a, void *b, int c) { __asm__ volatile("int $0x80" : "+a"(n) : "b"(a), "c"(b), "d"(c) : "memory"); return n; }
struct entry { unsigned long long inode, next; unsigned short size; };
void _start(void) {
    static char all[4096];
    int count;
    while ((count = call(220, 0, all, sizeof all)) > 0)
        for (struct entry *it = (void *)all; (char *)it < all + count; it = (void *)it + it->size)
            it->inode >> 32 || it->next >> 31 ? call(1, 1, 0, 0) : call(4, 1, ".", 1);
    call(1, -count, 0, 0);
}
"""


class Edges(InTurn):
    """Short trials in turn, each with a fault."""
    loads, size, CASES = "frames,cells", "200T", [["bad_sector"], ["fenced_without_disk"], ["busiest_job"], ["narrow_listing"], ["memory"], ["metrics"]]

    def furnish(self):
        self.must(self.run.nodes[0], f"mkdir telltale && {ALLMEND} quota set telltale --bytes 1G > /dev/null")

    def options(self, node): return ["--metrics", f"{node.address}:9100"]
    def act(self, a, b, name, trial): getattr(self, trial)(a, b, name)

    def bad_sector(self, a, b, name):
        self.must(a, f"head -c 4M /dev/urandom > {name}"), self.run.strike("restart", a)
        at, job, said = 333, Stepped(self.run), self.run.tool("inspect", "inode", f"/{name}").stdout
        start, block = max((int(start), int(block)) for start, block in re.findall(r"from its block (\d+): blocks? (\d+)", said) if int(start) <= at)
        self.bad = [dict(offset=(block - start + at) * BLOCK + SECTOR, bytes=SECTOR, reads=True, writes=False)]
        self.spoil()
        self.observe("P23", (said := job.ask("failing_blocks", f"{b.path}/{name}")) == [[at, "EIO"]], "a bad sector fails other reads than its own", said=said[:9])
        self.bad.clear(), self.spoil(), job.kill()

    def fenced_without_disk(self, a, b, name):
        with self.fault("fence", a, fatal=True):
            a.cut("10.9.0.1")
            if (done := self.run.tool("fence", f"node{a.i}")).returncode: raise NotSet(f"fence: {done.stderr}")
            self.observe("F18", wait_for(10, lambda: not a.alive()), "a fenced node without its disk goes on for 10 s")
            a.cut(), self.run.ended(a), a.mount()

    def busiest_job(self, a, b, name):
        self.run.strike("kill", b)
        job = self.begin(a, f"exec {sys.executable} -c 'import os, sys; fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)\nwhile True: os.pwrite(fd, bytes(4096), 0)' {name}")
        def is_named():
            shown = json.loads(self.run.tool("top", "--json").stdout)["jobs"]
            return any((it["pid"], it["name"]) == (job.pid, f"node{a.i}") and "python" in it["command"] and f"/{name}" in [file["path"] for file in it["files"]] for it in shown)
        self.observe("O24", wait_for(10, is_named), "`top` does not name the busiest job"), job.kill()

    def narrow_listing(self, a, b, name):
        trials.write(source := f"{self.run.dir}/lister.c", LISTER.encode())
        self.must(a, f"gcc -m32 -nostdlib -static -fno-pie -no-pie -fno-stack-protector -o {name}.lister {source} && mkdir {name} && cd {name} && touch $(seq 500) && sync .")
        self.must(b, f"cd {name} && touch $(seq 501 1000)"), self.run.strike("kill", a)
        self.observe("N14", (said := self.ask(b, f"./{name}.lister < {name}; echo $?")) == "." * 1002 + "0", "a 32-bit program cannot list a directory", said=said)

    def memory(self, a, b, name):
        """Twice the default cache is written, and then copied on another node."""
        def taken(node): return sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", open(f"/proc/{node.process.pid}/status").read()))) >> 10
        for node, source, target in (a, "/dev/urandom", name), (b, name, f"{name}.copy"):
            job, most = self.begin(node, f"dd if={source} of={target} bs=1M count=1024 status=none"), 0
            while job.poll() is None: most, _ = max(most, taken(node)), time.sleep(0.05)
            self.observe("X12", not job.returncode and most <= 512 * 4 / 3 + 64, "a node takes more memory than its bound", mib=most, said=self.answer(job))
        self.must(b, f"rm {name} {name}.copy"), self.run.strike("kill", b)

    def metrics(self, a, b, name):
        def scrape(node): return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{node.address}:9100/metrics", timeout=30).read().decode()
        self.must(a, f"echo frame > telltale/{name}"), self.run.strike("kill", b)
        shown = wait_for(3, lambda: [line for node in self.run.nodes for line in scrape(node).splitlines() if "telltale" in line])
        self.observe("X9", not shown, "the metrics name a directory", shown=shown[:2])


def serving(node):
    """The pid of a supervisor's living node. A dead one may not be reaped before the next takeover."""
    return next(pid for pid in node.children() if "State:\tZ" not in open(f"/proc/{pid}/status").read())


class Heirs(InTurn, Rejoin):
    """A job keeps an unlinked file through a fence of its node, also while a third node mounts afresh. Another keeps a lock through upgrades."""
    loads, CASES = "frames,cells", [["unlinked", False], ["locked"], ["unlinked", True]]

    def act(self, a, b, name, trial, *arguments): getattr(self, trial)(a, b, name, *arguments)

    def unlinked(self, a, b, name, does_a_third_mount):
        run, job, count, slot = self.run, Stepped(self.run), len(self.mounts(a)), self.slot(a)
        self.must(b, f"seq 9999 > {name}"), job.ask("keep_open", f"{a.path}/{name}"), self.must(b, f"rm {name}")
        with self.fault("long-pause", a):
            os.kill(pid := serving(a), signal.SIGSTOP)
            if not wait_for(30, lambda: any(s["slot"] == slot["slot"] and s["generation"] > slot["generation"] for s in run.slots())): raise NotSet("no fence")
            if does_a_third_mount: run.strike("restart", next(it for it in run.nodes if it not in (a, b)))
            time.sleep(5), os.kill(pid, signal.SIGCONT), wait_for(45, lambda: len(self.mounts(a)) > count)
        said = job.ask("read_kept")
        self.observe("F20 R4", said.split() == [*map(str, range(1, 10000))], "an unlinked file is not kept for a successor" + ", beside a fresh mount" * does_a_third_mount, said=said[:50]), job.kill()

    def locked(self, a, b, name):
        holder, waiter = Stepped(self.run), Stepped(self.run)
        if said := holder.ask("hold", f"{a.path}/{name}", False): raise NotSet(f"hold: {said}")
        waiter.begin("hold", f"{b.path}/{name}", False)
        for _ in range(3):
            self.strike("upgrade", a)
            self.observe("F21 R6", (said := waiter.answer(0.5)) == "waiting", "an upgrade lets go of a lock", said=said)
        holder.kill(), self.observe("N6", not (said := waiter.answer(30)), "a lock outlives its job after an upgrade", said=said), waiter.kill()


class Prompt(InTurn, Rejoin):
    """A node that has just changed a file fails, and another reads the file. It needs a calm machine."""
    loads, CASES = "frames", [("kill", 0.5), ("long-pause", 0.5), ("power-cut", 0.5), ("long-cut", 1)]

    def act(self, a, b, name, kind, seconds):
        count, pid, job = len(self.mounts(a)), serving(a), Stepped(self.run)
        self.must(b, f"touch {name}"), job.ask("keep_open", f"{b.path}/{name}"), self.must(a, f"setsid -w sh -c 'printf frame > {name}'")
        with self.fault(kind, a):
            if kind.endswith("cut"): a.cut(*["0.0.0.0/0"] * (kind == "power-cut") or [it.address for it in self.run.nodes if it is not a])
            if kind != "long-cut": os.kill(pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            start, said = now(), job.ask("read_kept")
            self.observe("F16", (took := now() - start) < seconds + self.ABOUT and said == "frame", "a node with `--rejoin` is not recovered promptly", fault=kind, seconds=took, said=said)
            a.cut(), kind in ("long-pause", "power-cut") and os.kill(pid, signal.SIGCONT), wait_for(45, lambda: len(self.mounts(a)) > count), job.kill()


class Racks(Scene):
    """Every other node is in one rack, and that falls silent. The others change files of many partitions, which it never held. Give it 6 nodes."""
    loads, FILES = "frames", range(0, 2560, 64)  # 64 new files in a row share a partition.

    def options(self, node): return ["--rack", f"rack{node.i % 2}"]

    def prepare(self):
        os.mkdir(top := f"{self.run.nodes[0].path}/racks")
        with ThreadPoolExecutor(16) as pool: list(pool.map(lambda k: trials.write(f"{top}/{k}", b""), range(self.FILES.stop)))

    def step(self):
        run, lost = self.run, self.run.nodes[1::2]
        def rewrite(node):
            with ThreadPoolExecutor(len(self.FILES)) as pool: list(pool.map(lambda k: trials.write(f"{node.path}/racks/{k}", b"frame"), self.FILES))
        def recoveries(): return len(self.logged(r"\) is recovered"))
        before = rewrite(run.nodes[0]) or recoveries()
        with self.fault("long-pause", *lost, fatal=True):
            [it.send(signal.SIGSTOP) for it in lost]
            start = now()
            rewrite(run.nodes[2]), self.observe("F19", recoveries() == before, "locks that a lost rack never held wait for its recovery", seconds=now() - start)
            self.observe("B6", wait_for(30, lambda: recoveries() >= before + len(lost)), "not recovered in 30 s")
            for it in lost: it.send(signal.SIGCONT), run.ended(it), it.mount()


class BarredSessions(Scene):
    """The usual faults, beside streams, on an array that lets no session read that may not write."""
    loads, also = "streams,frames", {"F1": "P22", "B7": "P22"}

    def step(self):
        """`status` could not read either, so the bar is lifted for each fault."""
        self.run.disk("faults", "bars_strangers=true"), time.sleep(4), self.run.disk("faults", "bars_strangers=false"), super().step()


class Spares(Aside):
    """A node has four controllers, of which each pair dies in turn."""
    url = "iscsi://" + ",".join(f"10.9.0.1:{Aside.PORT + k}" for k in range(4))

    def step(self):
        self.serve(*(f"--listen=10.9.0.1:{self.PORT + k}" for k in (1, 2, 3)))
        if (made := self.tool("mkfs", "--force", "--slots", 4)).returncode: raise NotSet(f"mkfs: {made.stderr}")
        node, top = self.mount("a")
        def paths(): return sum(it["paths"] for it in json.loads(self.tool("status", "--json").stdout)["slots"] if it["state"] == "active")
        for k, pair in enumerate(itertools.combinations(range(4), 2)):
            self.observe("P16", wait_for(30, lambda: paths() == 2), "a node does not use two paths", paths=paths())
            for number in pair: self.run.disk("controller", number, "dead", directory="aside")
            said = self.ask(self.run.nodes[0], f"echo {k} > {top}/frame && sync {top}/frame && cat {top}/frame")
            self.observe("P16", said == str(k), "no spare path takes over", dead=pair, said=said)
            for number in pair: self.run.disk("controller", number, "optimized", directory="aside")
        node.terminate(), node.wait(60)


class ThinCrash(Thin):
    """`thin`, and all nodes die after each of its faults."""

    def step(self):
        super().step(), self.run.settle()
        with self.fault("kill", *(nodes := self.run.nodes), fatal=True):
            [it.send(signal.SIGKILL) for it in nodes], [self.run.ended(it) for it in nodes]
            try: [it.mount() for it in nodes]
            finally: self.observe("P21", all(it.alive() for it in nodes), "no node mounts after all have died on a full thin disk")


class Farm(Scene):
    """The usual faults on the studio's volume. Its clients are far slower than the studio's, so it does not count for B14."""
    loads, size = "frames,publish,saves,cells,attributes,locks", "200T"


SCENES = {"edges": Edges, "heirs": Heirs, "prompt": Prompt, "racks": Racks, "barred-sessions": BarredSessions, "spares": Spares, "thin-crash": ThinCrash, "farm": Farm}
