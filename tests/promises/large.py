"""`model.py` at a renderer's sizes, with no deaths: streams that are written behind and read ahead meet truncates, holes and copies. The scene `large` runs several.

    large.py RECORD NAME MOUNT...
"""
import json, os, random, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
import trials

MIB, LIMIT, pick = 1 << 20, 40 << 20, random.choice


def observe(promises, ok, kind, **evidence):
    print(json.dumps(dict(what="observed", promises=promises, ok=bool(ok), kind=f"large: {kind}", **({} if ok else dict(file=name, time=time.monotonic(), past=past[-8:], **evidence)))), file=record, flush=True)


def somewhere(): return min(LIMIT, pick([0, len(content), len(content), random.randint(0, len(content)), random.randint(0, len(content) + MIB)]) // (unit := pick([1, 4096, MIB])) * unit)
def noise(size): return NOISE[(at := random.randrange(MIB)):at + size]


def put(at, data):
    if data: content.extend(bytes(max(0, at - len(content)))); content[at:at + len(data)] = data


def change(node):
    kind, at, fd = pick(["stream", "stream", "stream", "header", "truncate", "punch", "punch", "reserve", "copy", "sync"]), somewhere(), writers[node]
    count = pick([random.randint(1, 70000), random.randint(1, 9 * MIB), MIB * random.randint(1, 9)])
    past.append((kind, node, at, count))
    if kind == "stream":
        for start in range(at, at + count, step := pick([65536, 100000, MIB, MIB, 3 * MIB])): put(start, (data := noise(min(step, at + count - start)))[:os.pwrite(fd, data, start)])
    elif kind == "header": put(at := max(0, at - count), (data := noise(100))[:os.pwrite(fd, data, at)])
    elif kind == "truncate": os.ftruncate(fd, at), content.extend(bytes(max(0, at - len(content)))); del content[at:]
    elif kind == "punch": trials.fallocate(fd, 3, at, count), put(at, bytes(max(0, min(count, len(content) - at))))
    elif kind == "reserve": trials.fallocate(fd, 1, at, count)
    elif kind == "sync": os.fsync(fd)
    else:  # Out to another file, and back in at another place.
        source, path = random.randint(0, len(content)), f"{paths[node]}/{name}.copy"
        with open(path, "wb", 0) as out: count = os.copy_file_range(readers[node], out.fileno(), count, source, 0)
        with open(path, "rb", 0) as back: put(at, content[source:source + os.copy_file_range(back.fileno(), fd, count, 0, at)])


def read(node):
    at, step = pick([0, somewhere()]), pick([16384, 131072, 200000, MIB, MIB])
    for start in range(at, at + step * pick([2, 20, 60]), step) if random.random() < 0.8 else [somewhere() for _ in range(20)]:
        if (seen := os.pread(readers[node], step, start)) != content[start:start + step]:
            wrong = [start + i for i, (a, b) in enumerate(zip(seen, content[start:start + step])) if a != b]
            return dict(node=node, at=start, asked=step, got=len(seen), size=len(content), wrong=[len(wrong), *wrong[:1], *wrong[-1:]])


if __name__ == "__main__":
    record, name, paths, content, past, NOISE, ending = open(sys.argv[1], "w"), sys.argv[2], sys.argv[3:], bytearray(), [], random.randbytes(4 * MIB), []
    signal.signal(signal.SIGTERM, lambda *_: ending.append(True))
    writers, readers = ([os.open(f"{path}/{name}", flags) for path in paths] for flags in (os.O_WRONLY, os.O_RDONLY))
    with ThreadPoolExecutor(4) as pool:
        while not ending:
            node = random.randrange(len(paths))
            for _ in range(pick([1, 2, 5])): change(node)
            for wrong in pool.map(read, [pick([node, random.randrange(len(paths))]) for _ in range(pick([1, 4]))]): observe("B9 C2 A2 N8", not wrong, "a read is wrong", **wrong or {})
