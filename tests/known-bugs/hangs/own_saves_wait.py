#!/usr/bin/env python3
# Under load, one node is stopped again and again. No save in another node's own directory may wait for 2.5 s (F9).
# This is the scene `slow` of tests/promises, in which it showed once in two runs, on an overloaded machine. No smaller scene is known.
# Run as root: ALLMEND=path/to/allmend ./own_saves_wait.py     Exit 1: the bug is there; 0: it is not; 2: no setup.
import pathlib, re, subprocess, sys, tempfile

check = pathlib.Path(__file__).resolve().parents[2] / "promises/check.py"
with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as top:
    command = [sys.executable, "-B", check, top, "--scene", "slow", "--nodes", "5", "--seconds", "60", "--seed", "1000"]
    verdict = re.search(r"^F9 +(\d+) +(\d+)", subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout, re.M)
print(f"{verdict[2]} of {verdict[1]} calls waited" if verdict else "no call fell beside a fault")
sys.exit(int(verdict[2] != "0") if verdict else 2)
