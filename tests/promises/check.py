#!/usr/bin/env python3
"""Records what clients send and get back while nodes fail, and judges the record against tests/promises/list.md. See README.md.

    ALLMEND=target/release/allmend ./check.py DIR [--nodes 6] [--seconds 60] [--rounds 1] [--faults kill,pause] [--jobs saves,names]
    ALLMEND=target/release/allmend ./check.py DIR --scene full      a script in place of random faults: see scenes.py, aimed.py, lasting.py, keeping.py and edges.py
    ./check.py DIR --local /var/tmp/a            the control: one local directory plays every node. It must pass
    ./check.py DIR --local /var/tmp/a,/var/tmp/b   nodes that never hear of each other. It must fail
    ./check.py DIR --judge                       judge the records in DIR again

Exit status: 0 no violation, 1 a violation, 2 it could not run. Needs root, ip, nft and Python 3.10.
"""
import argparse, glob, json, os, random, re, shutil, signal, subprocess, sys, threading, time, traceback
sys.dont_write_bytecode = True
import aimed, edges, jobs, judge, keeping, lasting, scenes

os.environ["ALLMEND_TRUST_LOCAL_USERS"] = "true"
ALLMEND, HERE, URL = os.environ.get("ALLMEND", "allmend"), os.path.dirname(os.path.abspath(__file__)), "iscsi://10.9.0.1:3260,10.9.0.1:3261"
now, between, wait_for = time.monotonic, random.uniform, scenes.wait_for
NODE_FAULTS = ["kill", "restart", "pause", "long-pause", "power-cut", "cut", "long-cut", "pair-cut", "disk-cut"]
FAULTS = NODE_FAULTS + ["pause", "kill", "two", "disk-crash", "disk-stall", "failover"]
BYTES, SIZES = ["read", "sendfile", "splice", "mmap"], ["seek", "fstat"]
STORING_LOADS, STORING_WAYS = {"maps", "direct", "submitted"}, ("store", "direct read", "aio", "io_uring")
SCENES = scenes.SCENES | aimed.SCENES | lasting.SCENES | keeping.SCENES | edges.SCENES


def plan(n):
    """For each load, its clients as (node, uid, job and arguments). Node numbers count round from a random one."""
    every = range(n)
    return dict(
        saves=[c for k in range(3) for c in [(k, 7001, "saver", k), (k + 1, 7002, "watcher", k, "read"), (k + 1, 7002, "watcher", k, "read", "read", *SIZES)]
               + [(k + 1, 7003, "appender", f"save{k}", "O_APPEND")] * (k < 2)] + [(2, 0, "watcher", 0, "fresh", "direct", "sendfile", "splice", "stat")],
        logs=[(i, 7010 + i, "appender", "log", "O_APPEND") for i in (0, 1, 2)] + [(2, 0, "follower", *BYTES, *SIZES), (3, 0, "follower", *BYTES, *SIZES), (4, 0, "follower", "mmap", "splice")],
        flag=[(0, 7001, "appender", "flaglog", "RWF_APPEND"), (1, 7002, "appender", "flaglog", "O_APPEND")],
        cells=[(0, 7001, "cell_writer", "written", 0, "pwrite"), (1, 7002, "cell_writer", "written", 1, "O_SYNC"), (2, 0, "cell_reader", "written", *BYTES, "fresh", "direct"),
               (3, 0, "cell_reader", "written", *BYTES), (1, 0, "cell_reader", "written", "read")],
        maps=[(2, 7001, "cell_writer", "mapped", 0, "store"), (3, 7002, "cell_writer", "mapped", 1, "store"), (2, 7003, "cell_writer", "mapped", 2, "pwrite"),
              (0, 7004, "cell_writer", "mapped", 3, "pwrite"), (1, 0, "cell_reader", "mapped", *BYTES, "fresh"), (3, 0, "cell_reader", "mapped", "read", "mmap", "direct")],
        direct=[(1, 7001, "cell_writer", "pinned", 16, "direct read"), (3, 7002, "cell_writer", "pinned", 0, "pwrite"), (2, 0, "cell_reader", "pinned", "read", "fresh")],
        names=[(i, 7000, "names") for i in every] + [(0, 7000, "names")], bursts=[(i, 7000, "burster") for i in every], publish=[(i, 7020 + i, "publisher") for i in every],
        frames=[(i, 7030, "framer") for i in every], moves=[(3, 7001, "mover"), (0, 7002, "dweller"), (1, 7003, "dweller")],
        attributes=[(0, 0, "setter"), (1, 7040, "stranger"), (2, 7041, "stranger")], locks=[(i, 7050, "locker") for i in (1, 2, 3)], probes=[(i, 7060, "prober") for i in every],
        submitted=[(2, 7003, "submitter", "aio"), (3, 7004, "submitter", "io_uring"), (0, 7005, "submitter", "writev"), (1, 7001, "cell_writer", "pinned", 16, random.choice(["aio", "io_uring"])),
                   (3, 7002, "cell_writer", "pinned", 0, "pwrite"), (2, 0, "cell_reader", "pinned", "read", "aio", "io_uring"), (4, 0, "follower", "aio", "io_uring")],
        rights=[(3, 0, "warden")] + [(i, jobs.VISITOR, "visitor") for i in (0, 1, 2)],
        claims=[(i, 7000, "claimer") for i in every], convoys=[(i, 7020 + i, "contender") for i in every for _ in range(2)],
        series=[(0, 7090, "producer"), (1, 7090, "consumer", "fresh", 0), (2, 7090, "consumer", "fresh", 1), (3, 7090, "consumer", "save", 0), (0, 7090, "consumer", "save", 1), (2, 7090, "consumer", "delete", 2), (3, 7090, "consumer", "delete", 2)],
        handles=[(i, 0, "minter") for i in (0, 1)] + [(i, 0, "bearer") for i in every], chattr=[(0, 0, "protector")] + [(i, 0, "meddler") for i in every],
        fillers=[(i, 7070, "filler", i, k) for i in every for k in range(2)] + [(i, 7071, "settler") for i in (0, 1)], thin=[(i, 7070, "filler", i, 0) for i in every],
        streams=[(0, 7080, "streamer"), (0, 7081, "viewer", "read"), (1, 7081, "viewer", "read"), (2, 7082, "viewer", "read", "copy")],
        whole=[(i, 0, "overwriter") for i in (0, 0, 1, 2)] + [(i, 0, "onlooker", way) for i in (0, 3) for way in ("direct", "read")] + [(0, 0, "backdater")]
              + [(i, 0, "cell_reader", "written", *BYTES, "fresh") for i in (1, 2)])


def without_stores(job): return [*job[:-1], "pwrite"] if job[0] == "cell_writer" and job[-1] in STORING_WAYS else job


def mapping_modes():
    """Which nodes have `--writable-mappings`, in one round after another."""
    if SCENE.stores == "must": return ["all"]
    return ["all", "none", "even"] if SCENE.stores or STORING_LOADS & set(opts.jobs) else ["none"]


def sh(*command, ok=True, **kw):
    done = subprocess.run([str(c) for c in command], capture_output=True, text=True, timeout=120, **kw)
    if ok and done.returncode: raise RuntimeError(f"{command}: {done.stderr}")
    return done


def mount_id(fd): return re.search(r"mnt_id:\s*(\d+)", open(f"/proc/self/fdinfo/{fd}").read())[1]
def together(*tasks): [t.join() for t in [t for t in (threading.Thread(target=task) for task in tasks) if not t.start()]]


def stacks(pid):
    """Where in the kernel the threads of a process wait."""
    try: return sorted({" ".join(re.findall(r"(\w+)[\w.]*\+0x", open(path).read())[:8]) for path in glob.glob(f"/proc/{pid}/task/*/stack")})
    except OSError: return None


class Node:
    def __init__(self, run, i):
        self.run, self.i, self.epoch, self.process, self.root, self.address = run, i, 0, None, None, f"10.9.0.{10 + i}"
        self.path = opts.local[i % len(opts.local)] + f"/{os.path.basename(run.dir)}" if opts.local else f"{run.dir}/mnt{i}"
        os.makedirs(self.path, exist_ok=True)

    name = property(lambda self: f"{self.i}-{self.epoch}")
    takes_stores = property(lambda self: self.run.mode == "all" or self.run.mode == "even" and self.i % 2 == 0)
    def alive(self): return opts.local or self.process.poll() is None

    def children(self):
        """The pids of a supervisor's nodes."""
        try: return [int(pid) for path in glob.glob(f"/proc/{self.process.pid}/task/*/children") for pid in open(path).read().split() if open(f"/proc/{pid}/comm").read() == "allmend-node\n"]
        except OSError: return []

    def send(self, signal_): self.process.send_signal(signal_)
    def start(self): return self.run.spawn(f"node{self.i}", *spaces[self.i], self.run.scene.program(self), "mount", URL, self.path, "--name", f"node{self.i}", *self.run.scene.options(self), *opts.mount_with,
                                           env=os.environ | {"ALLMEND_WRITABLE_MAPPINGS": str(self.takes_stores), "ALLMEND_BUFFERED": "true"})

    def watch(self, process, name):
        def wait():
            code = process.wait()
            if not hasattr(process, "heir") or code: self.run.event("exit", mount=name, code=code)
        self.process = process
        threading.Thread(target=wait, daemon=True).start()

    def take_over(self):
        """An upgrade by a second `mount --rejoin`."""
        old = self.process
        old.heir = self.start()
        wait_for(45, lambda: old.poll() is not None or old.heir.poll() is not None)
        self.watch(old.heir, self.name) if old.poll() == 0 else delattr(old, "heir")

    def mount(self):
        start, root = now(), os.open(self.path, os.O_PATH)
        if not opts.local:
            def replaced():
                if mount_id(fd := os.open(self.path, os.O_PATH)) != mount_id(old): return fd
                return os.close(fd) or process.poll() is not None and -1
            with self.run.scene.mounting():
                old, process = root, self.start()
                root = wait_for(60, replaced)
            self.run.event("mount", node=self.i, start=start, ok=root > 0)
            if root <= 0: raise judge.Broken(f"node {self.i} could not mount")
            self.watch(process, f"{self.i}-{self.epoch + 1}")
        with self.run.lock: self.root, self.epoch = root, self.epoch + 1

    def cut(self, *addresses, way=("saddr", "daddr")):
        rules = "".join(f"chain {w} {{ type filter hook {dict(saddr='input', daddr='output')[w]} priority 0; ip {w} {{ {','.join(addresses)} }} drop; }}\n" for w in way if addresses)
        sh(*spaces[self.i], "nft", "-f", "-", input=f"flush ruleset\ntable ip cut {{\n{rules}}}\n")


class Run:
    def __init__(self, directory, mode):
        self.mode = mode
        self.dir, self.lock, self.processes, self.clients, self.loaded, self.began = directory, threading.Lock(), [], {}, False, now()
        os.makedirs(f"{directory}/calls")
        self.events, self.nodes = open(f"{directory}/events", "w", buffering=1), [Node(self, i) for i in range(opts.nodes)]
        self.scene = SCENE(self, opts.faults)
        self.event("scene", also=SCENE.also, rejoins=SCENE.rejoins, is_limited=SCENE.is_limited)

    def event(self, what, **facts): self.events.write(json.dumps(dict(what=what, at=now(), **facts)) + "\n")
    def disk(self, verb, *args, directory="disk"): return sh(ALLMEND, "disk", verb, "--dir", f"{self.dir}/{directory}", *args).stdout
    def tool(self, verb, *args, program=ALLMEND): return sh(program, *verb.split(), URL, *args, ok=False)
    def generation(self): return int((now() - self.began) / jobs.PERIOD)
    def slots(self): return json.loads(sh(ALLMEND, "status", URL, "--json", ok=False).stdout or '{"slots": []}')["slots"]
    def admitted(self, node): return sum(i["counters"]["admitted"] for i in json.loads(self.disk("stats", "--json"))["initiators"] if i["address"].startswith(node.address + ":"))

    def spawn(self, log, *command, piped=False, **kw):
        with open(f"{self.dir}/{log}.log", "a") as out:
            self.processes.append(process := subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE if piped else out, stderr=subprocess.STDOUT, **kw))
        return process

    def start_disk(self, directory="disk", is_formatted=True):
        self.server = self.spawn("disk", ALLMEND, "disk", "serve", "--dir", f"{self.dir}/{directory}", "--size", self.scene.size, *self.scene.disk_options, "--preset", opts.preset, "--seed", str(random.randrange(1 << 30)),
                                 "--listen", "10.9.0.1:3260", "--listen", "10.9.0.1:3261")
        if not wait_for(30, lambda: sh(ALLMEND, "disk", "stats", "--dir", f"{self.dir}/{directory}", ok=False).returncode == 0): raise RuntimeError("the disk did not start")
        if self.scene.bad: self.scene.spoil()
        if is_formatted: self.add_late_faults(directory)

    def add_late_faults(self, directory="disk"):
        if self.scene.faults_after_mkfs: sh(ALLMEND, "disk", "faults", "--dir", f"{self.dir}/{directory}", *self.scene.faults_after_mkfs)

    def guest(self, path, *options):
        """One more node, without clients."""
        log, mounts = f"guest{len(self.processes)}", lambda: open(f"{self.dir}/{log}.log").read().count("mounted")
        process = self.spawn(log, ALLMEND, "mount", URL, path, "--name", "guest", *options)
        if not wait_for(60, mounts): raise judge.Broken("a guest could not mount")
        return process

    def client(self, node, uid, *job):
        job = job if node.takes_stores else without_stores(job)
        record = f"{self.dir}/calls/{job[0]}.{node.name}.{time.monotonic_ns()}"  # A pid can come round again within a round.
        process = self.spawn("clients", sys.executable, "-BS", f"{HERE}/jobs.py", json.dumps([record, node.root, uid, self.began, opts.pace, SCENE.rejoins, job]), pass_fds=[node.root], start_new_session=SCENE.rejoins)
        process.record, process.mount, process.killed, process.where, process.born = record, node.name, None, None, time.time()
        process.is_named = lambda: not process.killed and process.returncode == -9 and bool(re.search(f"of process group {process.pid} .* its job is killed", open(f"{self.dir}/node{node.i}.log").read()))
        return process

    def idle(self, client): return time.time() - (os.path.getmtime(client.record) if os.path.exists(client.record) else client.born)

    def keep_clients(self):
        """Gives each new mount its clients, kills one now and then, and ends those of a dead mount after they have tried it for a while."""
        shift, n, old = random.randrange(opts.nodes), opts.nodes, []
        wanted = [(self.nodes[(i + shift) % n], uid, *job, *[(i + shift) % n] * (job == ["framer"])) for load in opts.jobs for i, uid, *job in plan(n)[load]]
        def kill(client):
            if not client.killed: client.killed = now(); client.kill()
        while self.loaded or self.clients or old:
            for key, client in [*self.clients.items(), *old]:
                if client.poll() is not None:
                    self.event("client", record=os.path.basename(client.record), killed=client.killed, code=client.returncode, where=client.where, is_named=client.is_named())
                    self.clients.pop(key) if self.clients.get(key) is client else old.remove((key, client))
                elif client.killed and not client.where and now() > client.killed + 1.2: client.where = stacks(client.pid)
                elif not self.loaded or (key, client) in old and key < now(): kill(client)
                elif self.clients.get(key) is client and client.mount != wanted[key][0].name: old.append((now() + 1.5, self.clients.pop(key)))
            for key, spec in enumerate(wanted):
                with self.lock:
                    if self.loaded and key not in self.clients: self.clients[key] = self.client(*spec)
            if self.clients and random.random() < opts.client_kills / 50 and self.idle(victim := random.choice(list(self.clients.values()))) < 5: kill(victim)
            time.sleep(0.02)

    def strike_any(self, kind): self.strike(kind, *random.sample(self.nodes, 2 if kind == "pair-cut" else kind in NODE_FAULTS))

    def strike(self, kind, node=None, other=None):
        """One fault, from its start until every node is mounted again."""
        if kind == "two":
            a, b = random.sample(self.nodes, 2)
            first, second = (random.choice(["kill", "kill", "pause", "long-pause", "restart"]) for _ in "ab")
            return together(lambda: self.strike(first, a), lambda: (time.sleep(between(0, 1)), self.strike(second, b)))
        victims = [v for v in (node, other) if v]
        before = {v: next((s for s in self.slots() if s["name"] == f"node{v.i}" and s["state"] != "free"), None) for v in victims}
        fatal, start, mounts = kind in ("kill", "restart", "long-pause", "power-cut", "long-cut", "pair-cut"), now(), [v.name for v in victims]
        def recovered(v, name):  # the slot's generation rises when its journal has been replayed
            slot = before[v] and wait_for(45, lambda: next((s for s in self.slots() if s["slot"] == before[v]["slot"] and s["generation"] > before[v]["generation"]), None))
            if before[v]: self.event("recovery", mount=name, start=start, rise=slot and slot["generation"] - before[v]["generation"])
        watch, peers, way = lambda: recovered(node, mounts[0]), [n.address for n in self.nodes if n is not node], random.choice([["saddr"], ["daddr"], ["saddr", "daddr"]])
        self.event("strike", kind=kind, mounts=mounts, fatal=fatal)
        if kind in ("kill", "restart"):
            node.send(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            together(watch, lambda: (self.ended(node), time.sleep(random.choice([0, 0, between(0, 1), between(1, 3)])), node.mount()))
        elif kind == "pause": node.send(signal.SIGSTOP), time.sleep(between(0.3, 2.5)), node.send(signal.SIGCONT)
        elif kind == "long-pause":
            node.send(signal.SIGSTOP), watch(), time.sleep(between(0, 1.5))
            count = self.admitted(node)
            node.send(signal.SIGCONT), self.ended(node), self.event("woke", mount=mounts[0], writes=self.admitted(node) - count)
        elif kind == "power-cut": node.cut("0.0.0.0/0"), node.send(signal.SIGSTOP), watch(), node.send(signal.SIGKILL), self.ended(node), node.cut()
        elif kind == "cut": node.cut(*peers, way=way), time.sleep(between(0.2, 1.5)), node.cut()
        elif kind == "long-cut": node.cut(*peers, way=way), watch(), node.cut(), self.ended(node)
        elif kind == "pair-cut": node.cut(other.address, way=way), time.sleep(4), node.cut(), time.sleep(1.5)
        elif kind == "disk-cut": node.cut("10.9.0.1"), time.sleep(between(0.5, 3)), node.cut()
        elif kind == "disk-crash": self.server.kill(), self.server.wait(), time.sleep(between(0, 2)), self.start_disk()
        elif kind == "disk-stall": self.disk("stall", f"{(ms := random.randrange(300, 4000))}ms"), time.sleep(ms / 1000)
        elif kind == "failover":
            number, state = random.randrange(2), random.choice([["dead"], ["dead", "--lose-registrations"], ["hung"], ["standby"], ["transitioning"]])
            self.disk("controller", number, *state), time.sleep(between(0.5, 3)), self.disk("controller", number, "optimized")
            wait_for(30, lambda: all(s["paths"] == 2 for s in self.slots() if s["state"] == "active"))
        self.event("fault", kind=kind, mounts=mounts, fatal=fatal, start=start)

    def ended(self, node):
        if not wait_for(45, lambda: not node.alive()): self.event("stays", mount=node.name), node.send(signal.SIGKILL), node.process.wait(30)

    def settle(self):
        """No fault follows while a client is stuck, since it might free it."""
        for node in self.nodes:
            if not node.alive(): node.mount()
        stuck = lambda limit: [c for c in list(self.clients.values()) if self.idle(c) > limit and c.poll() is None]
        wait_for(45, lambda: not stuck(5))
        for c in stuck(35): self.event("stuck", record=os.path.basename(c.record), where=open(f"/proc/{c.pid}/stack").read().split()[1:12:2]), c.kill()

    def once(self, node, job, uid=0):
        try: return self.client(node, uid, job, self.generations, opts.nodes).wait(120) == 0
        except subprocess.TimeoutExpired: raise judge.Broken(f"{job} hung")

    def leave_and_check(self, nodes, mend=lambda: None):
        self.event("fault", kind="restart", mounts=[n.name for n in nodes], fatal=True, start=now())
        [n.send(signal.SIGTERM) for n in nodes], [self.ended(n) for n in nodes], mend()
        done = sh(ALLMEND, "fsck", URL, "--json", ok=False)
        self.event("fsck", code=done.returncode, report=done.stdout[:2000] + done.stderr[-300:])
        if not done.returncode and "--data" in sh(ALLMEND, "fsck", "--help").stdout:
            done = self.tool("fsck", "--data", "--json")
            found = json.loads(done.stdout)["found"]["described"] if done.stdout else []
            is_ours = lambda it: it["problem"] == "bad_data" and "path" not in it and it["subject"]["inode"] in self.scene.flipped  # deleted, and not yet freed
            self.scene.observe("D15", not done.returncode or bool(found) and all(map(is_ours, found)), "fsck --data finds damage", said=done.stdout[-1000:] + done.stderr[-300:])

    def play(self):
        first, self.generations = self.nodes[0], (opts.seconds + 150) // jobs.PERIOD
        if not opts.local: self.start_disk(is_formatted=False), sh(self.scene.program(first), "mkfs", URL, "--slots", opts.nodes + 4, "--journal-size", SCENE.journal_size), self.add_late_faults()
        for node in self.nodes: node.mount()
        self.scene.furnish()
        free = os.statvfs(first.path).f_bfree
        if not all(self.once(node, "setup") for node in self.nodes[:len(opts.local or "1")]): raise RuntimeError("the set-up failed")
        self.scene.prepare()
        self.began, self.loaded, keeper = now(), True, threading.Thread(target=self.keep_clients, daemon=True)
        keeper.start()
        while not time.sleep(between(0.5, 2.5) * opts.calm) and now() < self.began + opts.seconds:
            self.scene.step(), self.settle()
        self.scene.finish()
        if not opts.local:  # all nodes and the disk die under load
            self.event("fault", kind="kill", mounts=[n.name for n in self.nodes], fatal=True, start=now())
            self.server.kill(), [n.send(signal.SIGKILL) for n in self.nodes], [self.ended(n) for n in self.nodes]
        self.loaded = False
        keeper.join(60), self.scene.relent()
        if opts.local: return self.once(first, "audit", 7099), "chattr" in opts.jobs and [self.once(node, "unprotect") for node in self.nodes]
        self.start_disk(), first.mount(), self.once(first, "audit", 7099), self.leave_and_check([first], self.scene.mend), first.mount()
        self.scene.tidy(), "chattr" in opts.jobs and self.once(first, "unprotect")
        removed = sh("find", first.path, "-mindepth", "1", "-delete", ok=False)
        has_returned = lambda: os.statvfs(first.path).f_bfree >= free - 16
        if not wait_for(30, has_returned) and (SCENE.rejoins or "--rejoin" in opts.mount_with) and wait_for(60, has_returned):
            self.scene.observe("A4", False, "known issue: a fresh mount frees nothing for a minute, for the sake of dead nodes that might rejoin")
        self.event("emptied", missing=free - os.statvfs(first.path).f_bfree, errors=removed.stderr[:300]), self.leave_and_check([first])

    def close(self):
        self.loaded = False
        for process in self.processes: process.kill()
        for line in open("/proc/self/mountinfo").read().splitlines():
            if (f := line.split())[4].startswith(f"{self.dir}/mnt"): sh("sh", "-c", f"echo 1 >/sys/fs/fuse/connections/{int(f[2].split(':')[0]) << 20 | int(f[2].split(':')[1])}/abort; umount -lc {f[4]}", ok=False)
        for path in {n.path for n in self.nodes} if opts.local else [] if opts.keep_disk else [f"{self.dir}/disk"]: shutil.rmtree(path, ignore_errors=True)


def network():
    """A bridge, on which the disk listens, and a namespace for each node. Returns the commands that enter those."""
    sh("sh", "-ec", "ip link set lo up; ip link add name hub type bridge; ip link set hub address 02:00:00:00:00:01 up; ip addr add 10.9.0.1/24 dev hub; mount -t tmpfs none /run")
    for i in range(opts.nodes):
        sh("sh", "-ec", f"ip netns add n{i}; ip link add name port{i} type veth peer name eth0 netns n{i}; ip link set port{i} master hub up; "
           f"ip -n n{i} link set lo up; ip -n n{i} link set eth0 up; ip -n n{i} addr add 10.9.0.{10 + i}/24 dev eth0")
    return [["nsenter", f"--net=/run/netns/n{i}"] for i in range(opts.nodes)]


if __name__ == "__main__":
    parser, items = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter), lambda s: [x for x in s.split(",") if x]
    parser.add_argument("dir", type=os.path.abspath, help="for the disk, the logs and the records, best under /dev/shm")
    for name, default, kind, text in [("nodes", 6, int, "at least 4"), ("seconds", 60, int, "of load in each round"), ("rounds", 1, int, "each has a new volume"),
                                      ("seed", random.randrange(1 << 30), int, "fixes the faults, but not the timing"), ("pace", 1, float, "clients nap this many times as long"),
                                      ("calm", 1, float, "the time between faults, likewise"), ("client-kills", 1.5, float, "a second"), ("preset", "nasty", str, "the disk's"),
                                      ("faults", FAULTS, items, ",".join(dict.fromkeys(FAULTS))), ("jobs", None, items, ",".join(plan(4))), ("local", None, items, "see above"),
                                      ("mount-with", [], items, "more options for every node, as in --mount-with=--birth-times")]:
        parser.add_argument(f"--{name}", default=default, type=kind, help=text)
    parser.add_argument("--judge", action="store_true"), parser.add_argument("--keep-disk", action="store_true"), parser.add_argument("--scene", choices=SCENES)
    parser.add_argument("--writable-mappings", choices=["all", "none", "even"], help="the nodes that get it. If anything stores, the rounds take these in turn")
    opts = parser.parse_args()
    SCENE = SCENES.get(opts.scene, scenes.Scene)
    opts.jobs = opts.jobs or items(SCENE.loads or "") or [load for load in plan(4) if load not in ("fillers", "whole", "submitted", "rights", "thin", "streams", "claims", "convoys", "series", "handles", "chattr")]
    modes = [opts.writable_mappings] if opts.writable_mappings else mapping_modes()
    if SCENE.stores == "must" and modes != ["all"]: parser.error("that scene needs writable mappings on all nodes")
    if opts.local: opts.faults = []
    elif not opts.judge and not os.environ.get("CHECK_UNSHARED"): os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"CHECK_UNSHARED": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        spaces = opts.local or opts.judge or network()
        for number in range(0 if opts.judge else opts.rounds):
            random.seed(seed := opts.seed + number), print(f"round with seed {seed}, writable mappings: {(mode := modes[number % len(modes)])}, load average {os.getloadavg()[0]:.0f}", flush=True)
            run = Run(f"{opts.dir}/{seed}", mode)
            try: run.play()
            except judge.Broken as why: run.event("broken", why=str(why))
            except scenes.NotSet as why: run.event("not set", why=str(why)), run.event("fault", kind="kill", mounts=[n.name for n in run.nodes], fatal=True, start=now())
            finally: run.close()
        sys.exit(judge.report(sorted(map(os.path.dirname, glob.glob(f"{opts.dir}/*/events")))))
    except Exception: traceback.print_exc(), sys.exit(2)
