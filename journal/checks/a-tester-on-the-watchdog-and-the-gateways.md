# The fixes of the watchdog and of the gateways, after `2d18e68b`

A tester (a model) read the changes up to `8303ef76`, and the gateways' up to `b4761993`. The trials took 15 minutes, with release builds and two to four nodes on a busy machine.
The workstation was an emulated guest with Linux 6.12. The scripts are not in the repository.

## Finds

Each repeated, and passed with its trigger left out.

| | What happens | At `2d18e68b` | Cause, and what could end it |
|---|---|---|---|
| 1 | A viewer on a Linux workstation has a file open over SMB. A program there saves it, by rename or by delete and create. Each fresh open then reads the old bytes, so three edits that report no error leave only the last. 6 of 6, also with `cache=none` and on Linux 6.1. | Those saves fail. | `smb2_query_path_info` asks about a path through any handle that is open under it. The module now lets the name go while that handle answers. It could fail a query through a handle whose name is gone. |
| 2 | The same viewer, and a job publishes a new version. An open with `O_TRUNC` on the workstation says `ESTALE`, but has emptied the job's file. | The same. | Probably as above: the server opens the new file, and the client expects the old one. |
| 3 | A copy of the disk is mounted while the original stalls, or a node of it is paused. That node's watchdog kills it: at once if it is stopped, sometimes at once beside a mapper, and otherwise after 10 s. The jobs lived. | Worse: [the notice held for good](upgrades-and-tools-at-2d18e68b.md). | No renewal can refute a notice during a stall. The notice could name the heartbeat that was fenced. |

## What held

- **No stale read** in a million, by mapping, `sendfile` and `pread`, through 66 pauses, kills, stalls, killed watchdogs and reloads to and from 0.2.0. In one of the two runs the writer was of 0.2.0.
- 15 reloads whose old node was stopped, and two that met a stall of 12 s, kept a job's lock, mapping, nameless file and appends.
- A stall that began after the copy was mounted cost no node.
- No node gave way when three or four were starved alike. Nor did one that stood still for 0.3 s in every 2 s, on a disk of 20 or 40 ms.
- Beside one node that was stopped nearly all the time, the others' longest round of six calls took 10 s.
- 1,600 random steps of locks on whole files, among two jobs and two programs on a workstation, agreed with a model, over NFS and SMB.
- A workstation's `flock` held against a job through a reload, a kill and pauses of the gateway's node, and a stall.
- 21 NFS listings of a directory in which names came and went were whole.
- Over SMB: renames of and onto read-only files, hard links, times, and `git repack`.

## Leads

- Over SMB, a rename from `Case` to `case` succeeded and changed nothing. Renaming a directory with an open file in it says `EROFS`. `ftruncate` of a deleted or replaced file says `ENOENT`. Each was seen once, and not compared with the modules before.
- No trial showed a node stop with `Starved`. One was fenced, and two stayed for the 40 s of their runs.
- Not tried: a full network, leaving, a change of address, thousands of mappers, changing the kind of a held SMB lock, restarts of the servers, and Samba 4.22.
