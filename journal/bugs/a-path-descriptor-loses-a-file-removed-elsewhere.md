# An O_PATH descriptor does not keep a file that another node removes

**Fixed,** but for [a shortage beside a silent node, and holders that a node cannot see](#what-is-left).

## How it showed

A second after another node had removed the last name of a regular file, `fstat` of an `O_PATH` descriptor and opening it through `/proc` said `ESTALE`. So does changing the
mode, the times or the extended attributes of an open FIFO or a working directory that has been freed. [An open directory is kept](a-removed-open-directory-said-estale.md).

## Cause

`O_PATH` sends only a lookup, so the node cannot tell such a descriptor from an inode that is merely cached. Nor does the open of a FIFO send more (`fifo_open`), or a `chdir`.

## What was tried

Keeping every file until the kernel forgets it: each that another node had ever looked at then counted as open, and `unlink` said `ENOSPC` (`tests/known-bugs/names/fifo_pins.py`).
Answering with the last known attributes would show a size that may be out of date, which is worse than the error.

`do_dentry_open` gives a file with `O_PATH` an empty table of operations (`f->f_op = &empty_fops`) and returns, so no request says that such a descriptor exists. The one sign is that the kernel does not forget the inode
when it is asked to. That was built: 0.1 s after a file's lock had left, the node asked the kernel to drop the inode (`FUSE_NOTIFY_PRUNE`), and held the file open for as long as it would not. The descriptor then kept its file.
But an `inotify` watch holds an inode too, and the kernel ends the watch only when it removes the file itself. So any watched file that another node deleted was never freed, and counted as open against whoever had deleted it.
It also needs Linux 6.18, costs the kernel its inode of every file that another node changes, and loses the race with a sweep on a slow node or a full volume. It is not in use.

## Fix

Each sweep first asks all nodes which of its orphans their programs hold (`fs/src/held/`). A node whose kernel has such an inode looks through the descriptors and the working and root directories in `/proc`.
A file that is held counts as open, and is asked about again within 4 s. The answer takes no lock and leaves no state, so an adopter or a successor needs nothing more. A watch or a cached inode holds nothing.

The first version asked nobody about a file whose lock no other node had wanted. But a directory's owner answers lookups without that lock. It showed when the new tests also passed on the old program:
the same mistake had been ending such a file's grace. The owner now notes what it has shown.

| Not built | Why |
|---|---|
| Let each lookup register, and send `FUSE_NOTIFY_DELETE` | That ends a watch only while the dentry is still hashed, and any lookup of the name unhashes it. It also waits for the directory's lock, and can then hit the name's next file. |
| Ask only the nodes that are present in the file's directory | It misses a file that was moved before it was removed. |

## A silent node

The first fix did not wait for a node that was silent or took over 5 s, and freed the file. So a pause of two seconds cost a job its working directory. A refusal or an unreadable answer also counted
as "holds nothing", and even wiped out what that node had said before.

Now a file that another node may know stays until every member has answered or has been fenced (`space/unanswered.rs`). The sweep itself still does not wait, since calls wait for sweeps.

| Option | Outcome |
|---|---|
| Have the sweep wait for the answer | Not built. It holds the sweep's turn, so files that nobody else has heard of would wait too, and so would each call that needs room. |
| Keep the file whatever happens | Tried. A write that needs the file's space, or its part of a quota, then waits for the fence. |
| Keep it, and give it up in a shortage | Chosen. The loser gets `ESTALE`, which is loud, and only if a shortage and a silence meet. A full ledger takes directories last, and a full volume takes none. |
| Keep files for a node of 0.2.0, which cannot be asked | Not built. It never answers, so no space would come back for all of an upgrade, and that release frees such files itself. |

A wrong guess: that a full volume needed nothing, since a round of calling in space waits for a silent node anyway. But without the fix no round began, as the sweep had refilled the pool. So a starving node frees these files before it leads one.

Another: that the ledger could fill up first. With 3,000 files kept, their remover is at his limit, and all that he removes next is freed at once, whoever holds it. The test of that case
passed with the giving up taken out, which showed this. So a call that is turned back now gives them up from 1,500 on.

In the simulator, 9,000 removals beside a node that will not answer take 255 ms, and the longest 36.7 ms. Without the fix that is 251 ms and 36.6 ms (one seed).
On real mounts, a job's working directory was removed and its node paused for 2.3 s. A `chmod` of it then gave `ESTALE` with `e0fb3075`, and now succeeds (one run each).

The tests are in `crates/fs/tests/fs/unanswered.rs`.

## What is left

A file that a silent node may hold is given up if the ledger, a quota, the volume or a thin disk is full. A node sees no program that it may not trace, no thread with its own table of descriptors, and no descriptor that is in a socket.
A user at his limit of deleted open files has what he deletes freed at once. Such a file gives `ESTALE`, though `fstat` [answers](a-removed-fifo-shows-old-attributes.md).

## Test

In `tests/coherence/removing.rs`, `a_descriptor_that_only_holds_a_path_keeps_a_file_that_another_node_removes` and `an_open_fifo_can_be_changed_after_another_node_has_removed_it`, which were expected to fail,
and `a_working_directory_that_another_node_removes_stays_until_its_job_ends_though_it_is_watched`. The tests of freed files now hold them where no node looks (`unseen`), and assert what they did.

## Cost

A sweep of files that another node has ever asked for sends a message to every node. It then pauses for 10 ms a member, up to 2 s, so on 64 nodes space comes back up to 0.64 s later, and a node gets at most 100 questions a second.
Larger clusters [now share their questions](../decisions/broadcasts.md#a-sweeps-question). The searches [cost far more than was thought](searches-for-holders-starved-the-farm.md), until they were made rare.
