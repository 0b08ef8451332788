"""Scenes for what goes on through faults: a mount that outlives its node, quotas, and a scrub.

They follow the rules of `scenes.py`.
"""
import contextlib, datetime, json, os, random, re, shutil, signal, subprocess, threading, time
from scenes import ALLMEND, ORDINARY_LOADS, NotSet, Scene, now, wait_for

between = random.uniform


class Rejoin(Scene):
    """Every mount has `--rejoin`, and keeps its clients when its node is killed, fenced or upgraded. `successors.py` says what they may meet."""
    mount_options, rejoins = ["--rejoin"], True
    also = {"B9": "R2", "B2": "R3", "F1": "R4", "N6": "R2", "N1": "R7", "F7": "R1"}
    OWN_FAULTS = ["kill", "pause", "long-pause", "power-cut", "long-cut", "fence", "upgrade"]
    BY_SIGNAL = 0.5  # The share of upgrades that are reloads. The others are by a second mount.

    def prepare(self):
        self.offset = time.time() - now()

    def mounts(self, node):
        """When each process of this machine began to serve."""
        times = re.findall(r"^(\S+)Z +INFO mounted ", open(f"{self.run.dir}/node{node.i}.log", errors="replace").read(), re.M)
        return [datetime.datetime.fromisoformat(it + "+00:00").timestamp() - self.offset for it in times]

    def step(self):
        kind, (node, other) = random.choice(self.kinds + ["upgrade", "upgrade", "fence"] * (len(self.kinds) > 5)), random.sample(self.run.nodes, 2)
        if kind == "two":
            second = threading.Timer(between(0, 1), self.strike, [random.choice(self.OWN_FAULTS), other])
            second.start(), self.strike(random.choice(self.OWN_FAULTS), node), second.join()
        elif kind in self.OWN_FAULTS: self.strike(kind, node)
        else: self.run.strike_any(kind)

    def strike(self, kind, node):
        run, count, start = self.run, len(self.mounts(node)), now()
        children = wait_for(30, node.children)
        slot = next((s for s in run.slots() if s["name"] == f"node{node.i}" and s["state"] == "active"), None)
        def send(signal_):
            for pid in children:
                with contextlib.suppress(ProcessLookupError): os.kill(pid, signal_)
        def fenced():
            self.observe("B6", not slot or wait_for(30, lambda: any(s["slot"] == slot["slot"] and s["generation"] > slot["generation"] for s in run.slots())), "not recovered in 30 s", node=node.i)
        with self.fault(kind, node):
            if kind == "kill": send(signal.SIGKILL)
            elif kind == "pause": send(signal.SIGSTOP), time.sleep(between(0.1, 1)), send(signal.SIGCONT)
            elif kind == "long-pause": send(signal.SIGSTOP), fenced(), time.sleep(between(0, 1.5)), send(signal.SIGCONT)
            elif kind == "power-cut": node.cut("0.0.0.0/0"), send(signal.SIGSTOP), fenced(), send(signal.SIGKILL), time.sleep(between(0, 1.5)), node.cut()
            elif kind == "long-cut": node.cut(*(n.address for n in run.nodes if n is not node)), fenced(), time.sleep(between(0, 1.5)), node.cut()
            elif kind == "fence": run.tool("fence", f"node{node.i}")
            elif random.random() < self.BY_SIGNAL: node.process.send_signal(signal.SIGHUP)
            else: node.take_over()
            if kind != "pause":
                wait_for(45, lambda: len(self.mounts(node)) > count or not node.alive())
                self.observe("R6" if kind == "upgrade" else "R1", len(self.mounts(node)) > count, f"no successor after a {kind}", node=node.i, start=start)

    def relent(self):
        for node in self.run.nodes: self.run.event("served", node=node.i, times=self.mounts(node))


class Reload(Rejoin):
    """The build in ALLMEND_BEFORE makes the volume and runs every node. Each is reloaded, and all once more with the new features. Only then come faults."""
    reloads, BY_SIGNAL = 0, 1

    def program(self, node):
        """Each node has a copy of its own, as each machine has."""
        if not os.path.exists(path := f"{self.run.dir}/allmend{node.i}"): shutil.copy(os.environ["ALLMEND_BEFORE"], path)
        return path

    def step(self):
        nodes = self.run.nodes
        if self.reloads == 2 * len(nodes): return super().step()
        if self.reloads == len(nodes): self.observe("O10", not (done := self.run.tool("features enable", "all")).returncode, "the features are refused", said=done.stderr)
        node, self.reloads = nodes[self.reloads % len(nodes)], self.reloads + 1
        os.unlink(path := self.program(node)), shutil.copy(shutil.which(ALLMEND), path), self.strike("upgrade", node)
        def is_new():  # An old node may linger as a zombie, which has no program.
            with contextlib.suppress(OSError): return [os.readlink(it) for pid in node.children() if os.path.exists(it := f"/proc/{pid}/exe")] == [os.path.realpath(path)]
        self.observe("R6", wait_for(30, is_new), "a reload leaves the old program", node=node.i)

    def mend(self):
        if self.reloads < 2 * len(self.run.nodes): raise NotSet("the time did not last for every node")


class Quotas(Scene):
    """The usual faults. Clients press against one quota, and others are set on trees in use and taken off, also by a node that then dies."""
    loads, LIMIT, also = "thin,saves,logs,publish,frames,moves", 96 << 20, {"B4": "O14", "S1": "O14", "S2": "O14", "F1": "O15"}
    is_limited, has_been_set = True, False

    def furnish(self):
        """The first quota makes the quota file, which stays."""
        self.must(self.run.nodes[0], f"mkdir -m 777 full && {ALLMEND} quota set full --bytes {self.LIMIT} --files 1000 > /dev/null")

    def prepare(self):
        """What must still work at a limit, and what must not."""
        first, second = self.run.nodes[:2]
        self.must(first, f"mkdir tight && cd tight && seq 99999 | tee old > gone && fallocate -l 1M aside && {ALLMEND} quota set . --bytes 8M > /dev/null")
        rename = """python3 -c 'import os; os.rename("new", "../new")'"""
        for command, wanted in [("cat /dev/zero > fill", "quota exceeded"), ("dd if=/dev/urandom of=old bs=4k count=9 conv=notrunc,fsync status=none && echo done", "done"),
                                ("dd if=/dev/urandom of=aside bs=64k count=16 conv=notrunc,fsync status=none && echo done", "done"), ("mv old new && truncate -s 9 new && rm gone && echo done", "done"),
                                (rename, "cross-device link"), ("ln new ../new", "cross-device link"), ("df -B1M --output=size .", " 8")]:
            said = self.ask(second, f"cd tight && {command}")
            self.observe("O16", said and wanted in said, "a call at a quota's limit or edge gives the wrong answer", command=command, said=said)

    def quotas(self, node):
        said = self.ask(node, f"{ALLMEND} quota show . --json")
        return {it["path"]: it for it in json.loads(said)} if said and said[0] == "[" else None

    def step(self):
        run, (node, other) = self.run, random.sample(self.run.nodes, 2)
        tree = random.choice(["data", "pub", f"own{other.i}", f"own{node.i}", f"move{run.generation()}"])
        verb = "remove" if f"/{tree}" in (self.quotas(node) or {}) else "set --bytes 1T"
        command = self.begin(node, f"{ALLMEND} quota {verb} {tree} > /dev/null && echo done")
        time.sleep(between(0, 0.3))
        if is_killed := random.random() < 0.4: run.strike("kill", node)
        else: super().step()
        said, before = self.answer(command, 60), node.name
        self.observe("O15", said is not None, "a quota command does not end", verb=verb, tree=tree, is_killed=is_killed)
        run.settle()
        def settled(): return (shown := self.quotas(other)) and not any(it["estimated"] or it["state"] != shown["/full"]["state"] for it in shown.values() if it["path"]) and shown
        self.observe("O15", shown := wait_for(40, settled), "the counting of a tree does not end", shown=shown or self.quotas(other), node=before)
        if not shown: return
        if said == "done": self.observe("O15", (f"/{tree}" in shown) == (verb != "remove"), "a quota command that succeeded has no effect", verb=verb, tree=tree, shown=shown)
        # Two nodes may die with an allowance each: half of what is left over the nodes, and one call's need.
        bound = self.LIMIT + 2 * (self.LIMIT // 2 // len(run.nodes) + (1 << 20))
        self.observe("O14", shown["/full"]["bytes"] <= bound, "a limit is overshot by more than the bound", shown=shown["/full"])
        self.has_been_set |= shown["/full"]["bytes"] > 0.8 * self.LIMIT

    def mend(self):
        if not self.has_been_set: raise NotSet("the quota was never nearly full")


class Scrubs(Scene):
    """The usual faults, while one node after another scrubs the sound volume."""
    loads, finished = ORDINARY_LOADS + ",maps,moves,streams", 0

    def prepare(self):
        self.is_over = False
        threading.Thread(target=self.scrub, daemon=True).start()

    def scrub(self):
        while not self.is_over:
            node = random.choice(self.run.nodes)
            process, command = node.process, [ALLMEND, "scrub", node.path, "--json", "--state-dir", f"{self.run.dir}/scrub", *random.choice([[], ["--for", "1s"]])]
            done = subprocess.run(command, capture_output=True, text=True)
            is_struck = done.returncode == 8 and wait_for(10, lambda: process.poll() is not None)
            self.observe("O13", done.returncode in (0, 32) or is_struck, f"a scrub of a sound volume exits with {done.returncode}", node=node.i, said=done.stdout[-1000:] + done.stderr[-500:])
            self.finished += not done.returncode
            time.sleep(0.3)

    def relent(self):
        self.is_over = True

    def mend(self):
        if not self.finished: raise NotSet("no scrub got to its end")


SCENES = {"rejoin": Rejoin, "reload": Reload, "quotas": Quotas, "scrubs": Scrubs}
