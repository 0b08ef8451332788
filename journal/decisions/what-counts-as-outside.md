# What counts as outside

**Problem.** Thirteen [wrong answers](../checks/the-list-of-wrong-answers.md#linux-ganesha-and-samba) were held to need a change to Linux, Ganesha or Samba. Taken to the letter none does,
since a file system that refuses every call gives no wrong answer. So a proof needs terms.

## The terms

A lever ends a bug if it gives the right answer, however slowly, or fails the call that would have been wrong. These do not count:

1. **Failing calls that are right today,** in ordinary use and with no fault: every `opendir`, shared appends, or a documented feature as a whole.
2. **Waiting without end** for a machine that may never come back, or for a program that need never act.
3. **Code in the kernel or the server:** a module, a BPF program, a security policy, a plug-in or a preloaded library. That is a change to them by another name.
4. **A setting for the whole machine,** which other file systems would feel.
5. **A new look at the caller through `/proc`,** to guess which call has sent a request.
6. **Failing every job on a machine** for a pause that they outlast today.
7. **Giving up what the main job lives on:** the kernel's caches, or writes that need no word from idle nodes.

[A second reader](../checks/second-reading-after-e0fb3075.md) added the sixth and the seventh, on which three proofs had rested without saying so. A lever that ends a bug whenever all nodes run and nothing races makes that part ours.
A caller that the node cannot see is no ordinary use, nor is a call in a rare race that cannot be shown right.

An eighth term was proposed and rejected: a price for calls that have nothing to do with the bug, as a further request or a wait for a silent node. A fault may cost time, but never a right answer.
Where an argument names term 8, it gives the reason why a lever has not been built.

A proof says so where one of these would work. The third would do the most: `security_file_lock` comes before `flock` and `F_SETLEASE`, so a security module could refuse both on this mount alone. That was not tried.

## What was read

Debian's sources of Linux 6.1.197, 6.12.124 and 7.3.11, of Ganesha 5.9 and 15.13, and of Samba 4.17.12. What is said of NFS and CephFS is from their clients in Linux 6.12.124.
Neither was run, and their servers were not read. No upstream change was built.

## Result

| Bug | Verdict |
|---|---|
| [Locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) | Outside |
| [The offset after an append](../bugs/append-went-by-an-old-size.md) | Outside, by terms 1 and 7 |
| [Zeros from `splice`](../bugs/reads-gave-zeros-past-the-end.md) | Outside |
| [A renamed program's path](../bugs/a-renamed-program-keeps-its-old-path.md) | Ours, but for a silent node or a race. Fixed |
| [An SMB client's locks](../bugs/an-smb-client-outlived-its-lock.md) | Outside, it seemed. Most of it has since been fixed. |
| [Ganesha's parents](../bugs/ganesha-keeps-old-parents.md) | Outside |
| [`access` of an immutable file](flags-and-overlays.md#why-only-linux-can-end-it) | Outside, by terms 1 and 5 |
| [A refused lookup detaches mounts](../bugs/refused-calls-do-harm.md) | Ours. Fixed |
| [A killed extension](../bugs/killed-extension-is-announced-late.md) | Ours until the reader's node is fenced. Fixed |
| [A late writer](../bugs/a-writer-woke-and-raised-the-size-unseen.md) | Ours. Fixed |
| [Leases](../bugs/running-program-is-guarded-on-one-node.md) | Ours, but for a silent node, a running program and a mount after `remount,ro` |
| [A mode without its ACL](../bugs/a-check-went-by-a-mode-without-its-acl.md) | Ours. Fixed |
| [`getcwd` below a moved directory](../bugs/getcwd-below-a-moved-directory-shows-the-old-path.md) | Ours. Fixed |

## Wrong guesses

- That Linux 7.3 keeps a dentry whose lookup is refused. The tests' 7.3.0 does, and Debian's 7.3.11 does not.
- That a copying `fuse_splice_read` has ended the zeros. It copies only for a descriptor that bypasses the cache.
- That a short patch for the kernel shows that only the kernel can help. Six of the thirteen have such a patch, and a lever of ours too.
- That a lever which is right on paper can ship. Two were built and taken out again: one stopped jobs, and the other failed reads that were right.
