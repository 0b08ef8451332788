# Making the disk's fence true, and its faults real

**The problem.** PREEMPT AND ABORT must not return while a victim's write can still land, on a target where every
connection has its own thread. Debian's targets could not stand in: tgt rejects PREEMPT AND ABORT and APTPL and lets a
preempted session UNMAP, and neither it nor istgt injects faults. No permissively licensed crate has reservations, so one
codec of our own serves both ends, and libiscsi, QEMU, tgt and LIO are the outside checks.

**Options.** One reader-writer lock around the reservations, taken by every write, is simplest, but puts one cache line
under a million writes a second and stops everyone during a preemption's sync. Counting writes in flight and waiting for
zero makes a fence wait out every injected delay. Neither was built. We gave each initiator a gate (`nexus.rs`): a write
checks its rights and copies its bytes inside it, and the fencer takes the right away and then passes through. A delayed
write waits outside the gate, so a fence waits for at most one `pwrite`. A new login uses the same gate.

The reservations are saved before anyone can see the change, into two places allocated at the start. Write-and-rename
would have been shorter, but needs free space, and a full host is when nodes are likeliest to need fencing.

**Tearing** is not simulated after the fact. A delayed write really lands in two instalments, so a read, a crash, a death
or a preemption that falls between them meets a torn write without any code of its own. The volatile cache is real process
memory, and `kill -9` really loses it. Since nodes write only with FUA, a cache that FUA bypassed would test nothing: here a
FUA write is readable first and durable later, and stays volatile if its initiator dies unanswered.

**Do the tests notice?** Each of these was broken on purpose.

| Removed | Caught by |
|---|---|
| the check of rights inside the gate | the simulated 1,000 fences |
| the lock between compare and write | 16 racing initiators |
| the sync | the power-loss test |
| the fencer's pass through the gate | **nothing, at first** |

We had expected the 1,000 fences on real threads to catch the last. They did not, most likely because the checker's read waits
on the same chunk's lock as the landing write, and so sees it finished. Two tests now hold a write inside the gate.

**Wrong guesses about other targets,** all found by running the initiator against LIO (Linux 6.1):

- That a registration belongs to name and ISID, as SCSI says. LIO checks writes by name. With one name for all, a second
  node could not register and reserve; with one name for each machine, a fenced session's write succeeded as soon as its
  successor registered. Each session now makes up its own name.
- That FUA is always allowed. LIO rejects it when it has no write cache. The initiator now reads the caching mode page.
- That a discovery session may offer CHAP first, and that a login may linger in its first stage. LIO refuses both.

libiscsi passed all but one suite at the first run. The one wanted data that comes out of order to fail its command; we had
closed the connection, and its retry then succeeded.
