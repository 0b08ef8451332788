# A second reading of the changes after `e0fb3075`

By a second reader (a model), who wrote none of them, up to "Expect EIO of a failed fill on Debian's 7.3". The proofs were read against Linux 6.1.197, 6.12.124 and 7.3.11, Ganesha 5.9 and 15.13, Samba 4.17.12 and the node's code.
Most functions were read in one or two of the kernels. No lever was built, and neither NFS nor CephFS was run.

## The terms

[The five terms](../decisions/what-counts-as-outside.md) are fair, with these remarks.

- **Two more were in use.** Line 30 needs that a pause fails no job. Lines 19 and 51 each have a lever that is right "however slowly", and of no use to a farm. They are now terms 6 and 7. Whoever rejects those must call the three rows open.
- **Term 1 is for ordinary use.** It was stretched to callers that a security module hides. A node that cannot see its callers is refused for the same bugs, so such calls may fail too.
- **Term 2 is for a machine that may be gone.** It was stretched to a starved node that keeps its lease.
- **Term 5 is the project's own rule,** and no limit of Linux. Line 161 rests on it alone for regular files. The same look would end line 101, which is open all the same: it has a second lever, which fails only a few reads after a fault.
- **An eighth term is rejected.** It excused a lever that costs other calls a request, or a wait for a silent node. But a fault may cost time, and never a right answer, and lines 139 and 166 have paid such a price.
- **Rows were not split alike.** Lines 22, 30 and 111 are ours for as far as a lever reaches. Line 35 was not, and now is.

## The proofs

| Line | Verdict | What was found |
|--:|---|---|
| 15 | Outside | `fuse_dir_operations` has neither function in any of the three. |
| 18, the corner | Outside | Only the ring's own request has the mark. To doubt every transfer at the position would fail programs that rewrite their first page. |
| 19 | Outside, by term 7 | A turn that circles among all writers would be right without faults. The proof wrongly counts it as only narrowing. |
| 22, a killed caller | **Open** | It rested on the eighth term. Readers could wait until a silent opener's lease has ended. |
| 23 | Outside | The size is read after the pages are taken, and a store raises it before it copies. On Debian's 6.12 and 7.3 this bug is the price of cached descriptors. |
| 24, the corner | **Open** | The lever was built. It fails a few reads in the very race in which zeros can show, as line 101's would. In doubt, fail. |
| 30, silent | Outside, by term 6 | `getcwd` calls nothing of ours. To unhash gives "removed", which is false too. |
| 35 | **Open,** but for a silent node or a race | The proof's own second lever ends the plain case. |
| 49, the corner | Outside | A pipe gets copies of a caller's pages, so no segment shows. From 6.13 a setting ends it. |
| 51 | Outside, by term 7 | The two runs hold. `stat` and `read` could be right without any cache, and mappings never. |
| 57, the corner | Outside | It takes the array's maker or the controller's power switch, and an array that breaks the standard. |
| 92, a size to be lowered | Outside on a silent node; **open** on a starved one | No notification lowers a size. But `tell_of_shrinking` gives a live node one second, and none if the truncater has the file mapped to write. It could wait as an extension does, unless truncates cross. |
| 103 | Outside | All three clients drop the result of `cifs_relock_file`, and Samba only closes the old session. |
| 106 | Outside | Nothing but an upcall, a rename or removal through Ganesha, or an eviction frees the stored parent. A lookup of the new name does not. |
| 111 | **Open,** but for a running program | It rested on the eighth term. A second open of each file has the kernel refuse the lease. |
| 154 | Outside | Nothing runs before the load. |
| 161 | Outside, by term 5 | Nothing in FUSE sets `S_IMMUTABLE`. |
| `getcwd` below a moved directory | **Open** | It rested on the eighth term. To hold the lookup was built, and ends it. |
| A hidden caller's failed write | **Open** | The proof was wrong: `O_TRUNC` names no file, so only an `ftruncate` looks the same. Fail both. |
| A hidden caller's `RWF_NOAPPEND` | **Open** | Fail its overtaken appends. |
| 75, a hidden caller | **Open** | It was marked as refused, but a security module leaves the same corner. Two tests now show it, on a node that was reloaded without the right to trace. |

The [short table](../../docs/known-issues.md) now has exactly what is outside. It had lacked lines 49 and 57. Two of its entries for NFS and CephFS were wrong.
With `O_DIRECT` both complete a ring's transfer later, which stores no position. And `FIONREAD` asks nobody on any file system.

Every test that the list names exists. Those of lines 18, 21, 57, 59, 68 to 70, 86, 91, 92, 94, 100, 107, 125, 130, 139, 156, 166 and 167 were read, and assert what their rows say.
That of line 155 was there before its fix, and cannot fail on any kernel at hand. That of line 21 skips itself if the node says that the kernel keeps the pages.

## Tests and checkers

The round's plan ordered the refusals, the killing of losers, the mixing by cached reads and the dropping of old protocols. "Ordered" below means that. Some 80 tests are gone or renamed.

| What changed | Verdict |
|---|---|
| Tests of upper layers, single-user mounts, `ZERO_RANGE` and protocols 8 to 10 are gone | Ordered, and each refusal has a test. Lower layers keep theirs. |
| So are those of `chown` and of rings on a node that cannot trace | **Too much:** a security module or a reload still leads there. **Put back.** One fails, since only the single-user mount had kept a stranger out, and is now expected to. |
| Plain writes of a hidden caller no longer have to go on beside an append | Ordered: they fail in doubt. |
| Pages must go at a kill, a leave, a pause and a stall; busy jobs outlast upgrades | **Weaker:** they ran only with `--writable-mappings`. **Both now run without it too.** |
| `fsx`, `fio` and `stress-ng` have that option | Accepted. The first two also have a node without it, but only in the oldest kernel's mode. |
| `…_that_has_a_descriptor` has that option | As strict, with `after_a_forced_unmount_no_job_loads_…` for the default. |
| `a_forced_unmount_leaves_no_pages` asks that a load ends its job | As strict. It is still expected to fail on 7.3. |
| Jobs are expected to be killed, where they said `EIO` | Ordered, and as strict: the signal and all that they had said are checked. Their locks are now really taken by a rival. |
| A script goes on if its step in another group is killed; tests of launchers and debts are gone | Ordered. |
| The promises' judge excuses a killed client | As strict. It takes `SIGKILL` and a line in the node's log, and a fault of that mount. |
| Its judge of cached reads | Stricter: each part of a mixed read is now judged. Direct reads keep their rule. |
| `torture`'s judge of cached reads | Ordered. It goes by words of 8 bytes, and a torn word fails. A read that overlaps no change is judged as before, and half of all reads are direct. |
| The simulator may delay a cached `read` in two more places | Stricter. |
| A lost copy need be reported only after its page's first write-back, where the node says so at its mount | Ordered. Another test checks that a node which claims more keeps to it. |
| A ring's write at offset 0 after one at -1 need not succeed | Ordered. The new tests also check `lseek`. |
| A restore refuses to choose between two nodes' removals | Ordered. But the trash's model now trusts the clocks, so only single tests cover the default. |
| A cached read waits for a truncate on its node; tests of responders and senders use `O_DIRECT` | Follows from cached descriptors. The answers are judged as before. |
| System tests, the simulator and the promises' check have `--buffered`, as do three in four of `torture`'s nodes | Each is as strict as it was. **But a plain mount's default now has one test of its own,** and no judge demands D6's "durable when it returns". Run once without the option, all 272 tests of `coherence` and `posix` passed. |
| On Debian's 7.3 a dead mount's fill must say `EIO`, not `ENOTCONN`; a ring's first transfer uses another descriptor | As strict: each kernel has one right error, and the second changes only the setting-up. |
| A fill need no longer pass a writer that sleeps | Stricter, and an expected failure now passes. |
| The test of a shorter report on space is gone | Ordered: 0.2.0 sends the whole. |
| Four tests that were loosened before `e0fb3075` | Strict again. |
| A directory that has lost an ACL need not be cached again | Not ordered. It is the price of line 166, in time only. |

## Promises

| Promise | Verdict |
|---|---|
| C11, C12, C18, N30 | Narrowed as ordered, and no further. |
| A7, A8, N21, P37, X5, X17, R14 | Ordered refusals. |
| R2, R9, R13 | Ordered. The old R13, on agents, is gone with the guessing. |
| R17, O40 | Ordered: 0.1.0 is dropped. |
| C24, C26, D6, F14, O26, R4 | Stronger. The first two promise the corners of lines 18 and 49, which are known issues. |
| O1 | Stronger, but had lost "or cannot fence". Put back. |
| A step of a walk to a cached name is checked only by the kernel | Not ordered, and sound. The kernel has checked the right in that call, as on a local disk, and the caller learns no other name. |
| P12, P29, R9: the lookup of a cached name can say `ENOMEM` | **Narrowed without an order.** One error replaces another, to keep the mounts on that name (line 167). The promises have their old words again, and the known issues list the difference. |

## After `7c60084b`

Another second reader (a model) had time only for the changes to tests up to `2a2fe4e2`.

- **Less strict:** `an_untraced_write_from_a_bad_address_cuts_nothing_off` makes its last truncate through a new descriptor. Nothing asserts what the first descriptor's does.
- **Narrowed:** two tests in `rare_calls` now expect `EIO` from a hidden caller's `fchown` and `fallocate`, which had to succeed before. That follows the rule to fail in doubt, and was not ordered as such.
- Two tests that truncate in a thread assert what they did. Two expected failures are real tests now, and eight tests are new.

**These have had no second reading:** the changes to `pins`, `a_mount_says_truly_…` and `a_journal_that_reads_differently…`; three tests that `scripts/test-against-lio` skips; and the proof for crossing truncates in line 92.
Eight outside reproducers of lost locks and stores no longer reach their subject, since locks come back and losers are killed. Nobody has compared them with `tests/rejoining`.
