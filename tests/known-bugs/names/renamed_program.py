#!/usr/bin/env python3
"""After another node has renamed a running program, /proc/PID/exe must give its new name, also once the old has been looked up.

The control is to give one mount twice.

Run:  ./renamed_program.py MOUNT OTHER_MOUNT
Exit status: 1 while the bug is there, 0 if not.
"""
import os, shutil, subprocess, sys

a, b = map(os.path.realpath, sys.argv[1:3])
shutil.copy(shutil.which("sleep"), f"{a}/sleep")
program = subprocess.Popen([f"{a}/sleep", "60"])
os.rename(f"{b}/sleep", f"{b}/renamed")
os.path.exists(f"{a}/sleep")
path = os.readlink(f"/proc/{program.pid}/exe")
program.kill()
print("the program is", path)
sys.exit(path != f"{a}/renamed")
