#!/usr/bin/env python3
# As root: ALLMEND=... ./path_below_a_moved_directory.py [control]   Exit 1: after a rename had returned, getcwd below the moved directory gave its old path on another node.
# Six jobs on that node create and unlink files in the old parent. The control has none. It also prints how long the renames, and calls beside them, took.
import mmap, os, struct, subprocess, sys, time
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
subprocess.run("ip link set lo up; mount -t tmpfs t /run", shell=True, check=True)
def up(nodes=2, size="8G"):
    p = subprocess.Popen([os.environ["ALLMEND"], "up", "--nodes", str(nodes), "--size", size, "--dir", "/run/f"], stdout=subprocess.PIPE)
    if b"are up" not in p.stdout.readline(): sys.exit(2)
    globals()["keep"] = p
    return [f"/run/f/mnt/{n}" for n in range(nodes)]
def job(f, *a):
    if p := os.fork(): return p
    try: f(*a)
    except BaseException: import traceback; traceback.print_exc()
    os._exit(0)
A, B = up(2)
for d in ["q", "x", "y", *(f"p/d{k}/s" for k in range(10))]: os.makedirs(f"{A}/{d}")
held = [os.open(f"{B}/p/d{k}/s", os.O_RDONLY) for k in range(10)]; worst = mmap.mmap(-1, 16)
def busy(k):
    while True: os.close(os.open(f"{B}/p/f{k}", os.O_CREAT | os.O_WRONLY)); os.unlink(f"{B}/p/f{k}")
def bystander():
    while True:
        open(A + "/x/f", "w").close(); t = time.time(); os.rename(A + "/x/f", A + "/y/f")
        worst[:8] = struct.pack("d", max(time.time() - t, *struct.unpack("d", worst[:8]))); time.sleep(0.01)
for k in range(0 if "control" in sys.argv else 6): job(busy, k)
job(bystander); time.sleep(0.3); took, old = [], 0
for k in range(10):
    t = time.time(); os.rename(f"{A}/p/d{k}", f"{A}/q/d{k}"); took.append(round(time.time() - t, 2))
    os.fchdir(held[k]); old += "/p/" in os.getcwd()
time.sleep(0.1)
print(f"old path after {old} of 10 renames, which took {sum(took):.1f} s (at most {max(took)}); a file's rename in other directories waited {struct.unpack('d', worst[:8])[0]:.2f} s"); os._exit(int(old > 0))
