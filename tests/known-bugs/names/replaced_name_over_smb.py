#!/usr/bin/env python3
"""One node keeps replacing a file by `rename`. An SMB client of another node must always find the name.

The control is `still`: the new files get another name. With `local`, Samba serves a tmpfs, where its race is far rarer.

As root:  ALLMEND=... ./replaced_name_over_smb.py [still|local]
Exit status: 1 while the bug is there, 0 if not.
"""
import os, pathlib, shutil, subprocess, sys, time

os.environ["PATH"] += ":/usr/sbin"
if not (shutil.which("smbd") and shutil.which("smbclient")): sys.exit(2)
if os.getpid() != 1:  # Start again in namespaces of our own. Every process and mount ends with them.
    os.execvp("unshare", ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
how, shipped = "".join(sys.argv[1:]), (pathlib.Path(__file__).resolve().parents[3] / "packaging/gateway/smb.conf").read_text()
subprocess.run("ip link set lo up && for dir in /mnt /run /var/log; do mount -t tmpfs none $dir; done; mkdir /mnt/samba /mnt/local /run/samba /var/log/samba", shell=True, check=True)
up = subprocess.Popen([os.environ["ALLMEND"], "up", "--dir", "/mnt/farm", "--size", "8G", "--rejoin", "--", "--export"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
if b"are up" not in up.stdout.readline(): sys.exit(2)
served, other = ["/mnt/local"] * 2 if how == "local" else ["/mnt/farm/mnt/0", "/mnt/farm/mnt/1"]
places = "".join(f"{it} = /mnt/samba\n" for it in ["private dir", "lock directory", "state directory", "cache directory", "pid directory"])
pathlib.Path("/mnt/smb.conf").write_text(shipped.replace("/mnt/farm", served).replace("[global]\n", f"[global]\n{places}map to guest = bad user\nguest ok = yes\n"))
subprocess.Popen(["smbd", "--foreground", "--no-process-group", "-s", "/mnt/smb.conf"], stdin=subprocess.DEVNULL, start_new_session=True)
def get(times):
    command = ["smbclient", "-s", "/mnt/smb.conf", "-N", "//127.0.0.1/farm", "-c", "get frame /dev/null;" * times]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout

pathlib.Path(other, "frame").write_text("pixels")
if not any(time.sleep(0.3) or "getting file" in get(1) for _ in range(50)): sys.exit(2)
if not os.fork():
    while True:
        pathlib.Path(other, "part").write_text("pixels")
        os.rename(f"{other}/part", f"{other}/{'other' if how == 'still' else 'frame'}")
        time.sleep(0.02)
absent = get(1000).count("NT_STATUS_OBJECT_NAME_NOT_FOUND")
print(f"{absent} of 1000 opens did not find the name")
sys.exit(absent > 0)
