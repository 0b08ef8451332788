# The model behind the whole-cluster simulation

**Problem.** Many clients change the same names and bytes at once, nodes die in the middle of calls, and some of what a dead node
did may vanish. Each answer has to be judged, in a budget of about 100 ms a seed for the simulation and the check together.

**Options.** Only the last was built, so the others have no figures.

- *Have the file system report each commit, and replay those on a model.* Cheap, but it trusts the code under test to say when
  things happened, and breaks whenever a call moves to another node. Holders for hot directories arrived while this was written.
- *Keep the set of possible states as the run goes.* A read's answer is not known when it begins, so every pending read doubles the set.
- *Record, and search for an order afterwards.* With all answers known, a read or a refused call is placed at the first moment that
  fits, and only real changes branch. It looks inside nothing: holders needed no change to the model.

**Keeping the search small.** Linearizability is local, so the volume is cut into subjects that no call spans. A *plot* owns a few
names in every shared directory and everything below them: the real directory is contended by all nodes, while the model sees a
handful of names. Each file's inside is a subject too. At most 7 changes to one subject run at once. Contents are stretches of one
table of noise, so a file is a short list whatever its size. A file's owner is its serial number, which identifies it even if its
`create` was never answered.

**Loss.** The first idea was to track which changes each read depends on, and confirm those. It is simpler to let the search choose:
a change by a node that died is *kept* or *doomed*, and a doomed one exists only in that node's private view until its recovery.
Every other node's answer must fit both states. "Seen elsewhere is durable" and "nobody misses it while its node can still answer"
then need no code. The search first supposes that a node loses only its last changes, and tries every subset only if that fails.
A lost overwrite leaves a rival for each sector, which the first read settles.

**Space** cannot be modelled exactly without copying the allocator. Calls are charged generously, and only large files that were durably
unlinked are refunded. That alone misses small errors, so at the end a node fills the volume and `fsck`, which shares no code with the
allocator, says whether it was full.

**Measured**, on a machine with a load of over 100: 3,000 seeds in 21 s on 10 threads, with 1.1 million calls and 33,000 faults.
The first 300 seeds found three bugs; see `bugs.md`. The planted bugs are caught within 10 seeds, save no fencing (60) and no lease (353).

**False alarms**, none of them in the search itself:

- The stand-in kernel kept a file's size after its own node had unlinked it, and repeated it after the file was deleted. A file's
  attributes are now one answer, dropped whole.
- A `create` with `O_TRUNC` was thought to reach only files that existed when it began.
- The last total crash undid unsynced work, so `fsck` found fewer files, or more space, than the clients had. They now sync first.
- The last read-back began while a dead node was still being recovered, and gave up on lookups without attributes. It now waits for that.

**Pinned seeds were a wrong guess.** Any change to any crate gives every seed another meaning, within minutes. Each bug has a
test of a few steps instead (`crates/fs/tests/fs/hindsight.rs`).

**A search that ran out.** About one seed in 3,000 had 300 writes in one burst, all lost, while an unanswered `O_TRUNC` was open. Depth
first, the search tries the latest cut first, with the truncation in every place, and gave up after a million dead ends and 40 s. It
now first supposes that a burst shares one fate, and that seed passes in half a second. If that guess fails the search is as before.

**Who may stop.** At first a storm excused any node that stopped, and any mount that failed for want of a slot or in a replay. So a false fence could show only in the milder third of the seeds.
Now `excuses.rs` adds up what each mount has been through, and a node that stops must have been touched itself.
In the first 7,000 seeds that found seven failed mounts and no stopped member. Those that were read had lost their only registration with a controller before they had a slot, and only a slot can show that this was no fence. That is now excused.
The next 17,000 had one failure, [a real one](../bugs/a-survey-overlooked-newcomers-and-the-dead.md).
One of 1,100 with `--syscalls` had a newcomer that rejoins evicted after a cut of 24 ms, which had swallowed its first calls. That is excused, and [listed](../bugs/a-survey-overlooked-newcomers-and-the-dead.md#what-is-left).
