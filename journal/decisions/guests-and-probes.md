# The tests run on users' kernels, and a node goes by what its kernel does

## The problem

The tests ran on one kernel, a 7.3.0, and the handshake judged others by FUSE's version. On Debian's 6.12 and 7.3.11, a tester (a model) lost confirmed data that the tests' kernel kept.
Red Hat takes over single changes too: RHEL 9 says 7.36 and seems to lack the size after a copy, and RHEL 10.3 has the new write-back without 7.44.

## Probes

The scratch mount that each node already makes now tries seven more habits (`mount/src/device/habits.rs`). A successor makes it too. A habit that was not seen counts as missing, which is safe on any kernel.

| Habit | Was | Trial |
|---|---|---|
| A copy raises the size | 7.36 | Copy a byte, and read the kernel's size. |
| A drop waits for a write-back | 7.44 | Leave the write-back unanswered, and ask `cachestat` whether the page is still under it. |
| `splice` holds the page itself | assumed | Splice a byte into a pipe, store to its page, and read the pipe. |
| A ring moves the position, with and without `O_DIRECT` | 7.46 | Read and write at offset -1. |
| Requests can be sent again | 7.40 | Send that notification. |
| A notification waits for the inode's lock | assumed | Leave a write unanswered, and see the notifying thread sleep. |

To judge the write-back by whether `POSIX_FADV_DONTNEED` drops the page was not built: a page can stay for other reasons, and that error would be the unsafe one.
The first version held every write-back, and one mount in a guest took the full 5 s of its limit. Probably the kernel throttled the child's store until that write-back had ended. The child now says when to hold one.
Stores past a file's end were cleared only with the new write-back, so there "missing" was not the safe answer. They are now cleared on every kernel.

That a mount on a block device hears of `sync` was assumed from 7.45. A scratch loop device for each of a thousand nodes would be dear, so the node makes one `syncfs` on its real mount, and confirms every change until it has heard one.
The version still chooses the mount's type, on which no safety rests.

## Guests

The step must never fail by chance, and a starved node is fenced. Its guests are emulated in software, which works inside any virtual machine.

| Clock | Outcome |
|---|---|
| The real one | Not tried for the list. A guest that loses its processor for half a second loses every lease. |
| Instructions, with idle time passing as it really does | Not chosen. A stall of an idle guest would still count. |
| Instructions, with idle time skipped | A first start of Python took 112 s by that clock, against 1.3 s, since each wait for a file skipped to the next timer. |
| **The same, with a process that wakes each millisecond** | Chosen. |

Such a guest makes about 100 million instructions a second, and boots in 20 s. A small test took 8 to 10 s. Without address randomisation, huge pages and the clearing of new memory it took 4 s; the three were not measured apart.

The list began as those of the 502 tests of exactness and coherence that take under half a second of a real processor, 308 in all. It names each test, so that a new one cannot fail the step untried. Expected failures are left out.
The guests follow the real clusters rather than run beside them at idle priority, which would leave their time without a bound.

## What the first run found

With the program of `e0fb3075`, 290 tests on each of 6.1.197 and 7.3.11:

| Failure | Cause |
|---|---|
| A ring's short read with `O_DIRECT` repeated its bytes on 6.1 | [A real bug](../bugs/a-ring-read-on-from-its-start.md#the-second-fix), unknown before |
| Five tests of rings on 7.3.11 | The same |
| Nine tests of lost copies, and one that ran out of time in `msync`, on 7.3.11 | `splice` copies there, so the node got no witness |
| Two that wait for `sendfile` to fill a page, and one of `ZERO_RANGE` beside such a read | The tests assumed their own kernel |
| Those that map a file shared, on 6.1 | It refuses that |

## What failed by chance

| Failure | Cause |
|---|---|
| A killed node's write hung on 6.12 | [A real bug](../bugs/a-killed-nodes-write-hung-on-linux-6-12.md) |
| A lost copy was confirmed on 6.12 | [A gap of that kernel](witnesses-of-dropped-pages.md#what-the-mount-says), which the mount now names |
| After `umount -f`, a read said `ENOTCONN` for `EPERM` on 6.12, in 1 run of 14 | By reading: 6.1 and 6.12 still take notifications then, and 7.3 does not. If the watchdog's children were quick, it opened the gate. It now keeps it on every kernel. |

## What cached descriptors changed

Read-only shared mappings now work on 6.1, so their tests run there too.

On 7.3.11, three tests of `sendfile` on a dead mount got `EIO` for `ENOTCONN`. That call used to copy there, and now fills a page. That kernel's `fuse_read_folio` returns 0 whatever the reply was, and `filemap_read_folio` says `EIO` of a page that has stayed empty.
No reply can change that, so in such a guest those tests demand `EIO`. They still demand that the call fails, and finds no old end.

## The last runs

With read-only descriptors cached, on six cores of a busy machine:

| | 6.1.197 | 6.12.124 | 7.3.11 |
|---|---|---|---|
| The list | 194 of 194 | 277 of 277 | 273 of 277, and the other four after their tests were mended |
| A tester's (a model's) 13 cases for the known wrong answers | none shows | none shows | none shows |
| The slower tests of `scripts/test-against-lio` | 50 of 50 | | |

Each is one run. The lists of 6.1 and 6.12 took 43 minutes of processor time together. One more test was tried with them and not listed, since it needs nftables, which the guests lack.
That tester's script for a step in another control group gives no verdict any more: its lock is given back, so the later holder never gets it. `no_step_outlives_its_scripts_lock_in_another_control_group` makes the lock really lost, and is listed.
