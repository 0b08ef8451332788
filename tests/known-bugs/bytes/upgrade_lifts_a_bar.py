#!/usr/bin/env python3
"""An upgrade lets jobs go on that the previous release has barred.

`step`: a step loses its stores when its node is killed, and ends with 0 after the upgrade. Its script then publishes a frame of zeros.
`orphan`: a script loses its lock, starts a step in the background and exits. That step then overwrites what the next holder has saved.
With --control the node is reloaded to the previous release again.

Run as root:  ALLMEND=new ALLMEND_BEFORE=old scripts/isolate ./upgrade_lifts_a_bar.py step|orphan [--control]
Exit status: 1 while the bug is there, 0 if not, 2 if it could not set up.
"""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from reloads import IS_CONTROL, NEW, OLD, TOP, farm, verdict, wait_until

RENDER = """
import mmap, os, sys, time
frame = mmap.mmap(os.open("frame.part", os.O_RDWR), 0)
frame[:6] = b"pixels"
open(sys.argv[1] + "/ready", "w").close()
while not os.path.exists(sys.argv[1] + "/go"):
    time.sleep(0.02)
"""
SCRIPTS = {
    "step": 'timeout 99 "$PYTHON" -c "$RENDER" $TOP && mv frame.part frame; touch $TOP/done',
    "orphan": """await() { until [ -e $TOP/$1 ]; do sleep 0.02; done; }
        exec 9>lock; flock 9; touch $TOP/ready; await lost
        (await go; echo stale >result; touch $TOP/done) 9>&- &""",
}

a, b = farm(OLD, OLD)
(a.dir / "frame.part").write_bytes(bytes(4096))
env = os.environ | {"TOP": str(TOP), "PYTHON": sys.executable, "RENDER": RENDER}
script = subprocess.Popen(["bash", "-c", SCRIPTS[sys.argv[1]]], cwd=a.dir, env=env, start_new_session=True)
wait_until((TOP / "ready").exists)
a.kill()
subprocess.run(["flock", "lock", "sh", "-c", "echo saved >result"], cwd=b.dir, check=True)
(TOP / "lost").touch()
time.sleep(1)
a.reload(OLD if IS_CONTROL else NEW)
(TOP / "go").touch()
wait_until(lambda: (TOP / "done").exists() or not time.sleep(3) and script.poll() is not None)
frame = (b.dir / "frame").read_bytes()[:6] if (b.dir / "frame").exists() else None
result = (b.dir / "result").read_text()
verdict(frame not in (None, b"pixels") or result != "saved\n", f"the frame is {frame}, and the result {result!r}")
