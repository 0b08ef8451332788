# Checking what clients saw

**The problem.** The promises are about what callers see while nodes die, so the check has to stand where the callers
do. It has to judge an hour at 40,000 calls a second (144 million calls), raise no false alarm when a crash loses what it
may lose, and explain a failure in a few lines. It was written from the documents, by someone who had not read the file system.

**Options.**

1. *Check as it runs, against the latest completed version*, as the benchmark does. Cheap, but it needs one writer at a time,
   so it cannot judge races. It also cannot know yet whether a writer is about to die, which decides what may be lost.
2. *Registers with unique values, compared by zones* (Gibbons and Korach). It needs no search and explains itself in four
   calls, but "absent" is not a unique value and a rename touches two names. Names would have needed a second checker.
3. *A search for a linearization, one object at a time, after the run.* Chosen. One search serves words, growing files and
   groups of names; each needs only a few lines of model.

The first two were set aside on paper. The third is exponential in the number of racing changes, so the load lets only three
race on one object, and reads, which may be any number, never branch. On a local directory with 64 nodes' clients, 10.4 million
calls took 17.7 bytes each on disk and 0.73 s to check on 8 threads.

**Crashes.** The obvious model, "an unclosed write of a node that later died is optional", is too weak: it excuses every stale
read of such a write in the seconds before the death. A write that will be lost goes instead to a shadow of the object, and until
its node is struck the others must be consistent both with the shadow and without it.

**Wrong guesses.**

- *The limit of three racers is enough.* A toy file system that crashes every 40 steps drove the search past 200,000 worlds on
  its 17th seed, all on appends that no read had ordered. Giving all appends that nobody read one stamp changes no verdict.
  With that, and the toy held to the load's three racers, 2 of about 9,000 seeds took over 0.1 s. Nor was it enough
  for blackouts on 64 nodes: see [tangled-histories](tangled-histories.md).
- *An append is atomic on any Linux file system.* On tmpfs the size grows a page at a time, and the first rehearsal said so
  within 0.1 s. Allmend does promise a whole size, so `stat` stays strict; a read that overlaps an append may end short.
- *Threads can share descriptors.* Starting a process closes a copy of each, and on FUSE every close is a flush. That would
  commit what a client meant to leave open and block on a stopped node. Each client thread has its own table.
- *Steady load finds stale kernel caches.* A worker on a stopped node blocks at its first miss and asks nothing more. So each fault
  is surrounded by an ambush: read on the victim, fault, change on a witness, read on the victim again.
- *One kind of open descriptor is as good as another.* With invalidation planted out, 12 s gave 36 stale attributes and names but no
  stale page. Every held descriptor was read-write. With most of them read-only, the same run gave 9 stale reads through a descriptor.
- *A node reaches the disk from its `--listen` address.* It does not, so the first cut from the disk cut nothing, and the run failed because
  nobody was fenced. Each node now has its own address for the disk.
- *Space that returns goes to the client that is waiting for it.* The load's new frames compete for it, and a slow round of writes was
  counted only when it ended. Both are counted now, against the same bar.
- *A frame is one call.* Its create, writes and close together passed 30 s on a full volume, though none did alone. Each is timed by itself.
- *A read under way on a dying node fails.* One that has copied cached pages returns those, and the error comes from the next. Three
  such reads on 64 nodes were first blamed on invalidation. Excusing short reads on struck nodes would have hidden stale sizes, so
  the client reads on instead, and only when the answer is short of the file's fixed size or of the size that the kernel itself has.

**A second reader** listed the promises afresh and added two kinds of client. *Notes* are written once and left open, so that every
crash and unmount finds some of each age. A *duet* is one file that two nodes change in turn, whose bytes are therefore always known;
its first minute found a stale `lseek`, which no `stat` or `read` had shown. Its mappings are held by child processes, because a page
fault on a stopped node can hold the address space of the very process that must resume it.

**Reaching 40,000 calls a second.** On 64 nodes the first clients made 11,500. They are a closed loop of 256 threads on a few hot
objects: each needs a call in 6.4 ms, all soon queue behind whatever a dead node held, and they make up only one second of a stall,
while one fault follows another. More of them would only lengthen those queues, and thinning the faults would be a weaker test. So `--top-up` adds
readers of a large, quiet tree, on a schedule that never slips. A first run reached 34,800, with the checker's own process on 7 to 10 cores. Of its
time 38% went on copying pages after each `fork` for a mapping, nearly all in flushing other cores' TLBs. With those forks moved to
a small process of their own it takes 3 to 6 cores, and the next run reached 40,006. Both shared the machine with builds.

**A third reader** added *deep paths* (`--deep-paths`). Their first two minutes found a permission check that used an old mode, which
`stat` of the same directory never showed: the kernel hands `stat` the node's answer, but checks permissions against its own copy.
Link counts are read without looking up the names that they count, since even tmpfs raises the count before the name appears.

*The excuse for a short read was both too wide and too narrow.* It took any error from the next read, at any length, and left the returned
part unjudged; and it did not apply when the cut fell in a hole, nor to files
that are found by a name that changes. Those gaps failed three runs. Now the length must be whole pages, the
error that of a dead mount, and the part is judged for order like any other read. For named files that error was at first
not recorded, so a healthy node could have hidden an `EIO` behind a short read. A second reader saw it.
