# The slot lock, and recoverers that have no slot

**Problem.** A rebooted owner, the first mount after a total crash, and `fsck` all replay journals before they have a slot, and
so a heartbeat sector. If one dies holding a slot lock, somebody must be able to tell.

**Options,** weighed on paper:

- *Join under a spare slot first.* There may be none, and the node would not get its old one back.
- *Beat in the control sector while holding the lock.* Exact, but it leaves unseen a mount that has registered a key and holds
  nothing yet, so leaked keys could not be told from waiting ones.
- **A lobby:** 224 heartbeat sectors shared by key. One rule then serves recoverers, `fsck` and the collection of stray keys.
  Two keys may share a sector, so lobby beats come at random intervals; at worst a mount fails and is repeated. Chosen.

**The lease is waited out before the generation rises,** not after. Then "the generation has risen" means both replayed and
expired, and anyone may take the node out of the view. The other order frees the slot up to 200 ms sooner, but the next tenant
overwrites the heartbeat that the lease is counted from.

**The model** (`tools/models/slots.pml`) has 238,000 states for safety and 498,000 for liveness. Its first liveness check could not
fail: with the takeover of a dead recoverer removed it still passed, because everything then blocks, and spin's search for fair
cycles saw no cycle. A process that ticks for ever fixed it. That is why `tools/models/check-slots` demands a counterexample for each
rule that it takes out.

**The simulator** ran 20,000 storms of 60 random strikes each, and more at failpoints, without a failure. They replaced 36,827
recoverers, and the remount won the race 86,541 times and lost it 39,642 times. An earlier 6,000 failed twice through the
test's own fault: it took a node for restarted that was still under orders to unmount.
