# The trash compares no two clocks before it deletes

**The problem.** Clocks may show any time. A node that was 8 days ahead deleted a record that was seconds old, and one that was an hour behind kept nothing.

| Option | Why not, or why |
|---|---|
| Go by the median of the members' clocks | The node with the wrong clock may be alone. |
| Expire only what this node has watched for `--keep` | Nodes restart daily, and `--keep` is a week. |
| One stored clock for the volume | Every tick would take a lock from all nodes. |
| **A stored clock in each bin, advanced by monotonic time** | Chosen. A bin is tended by one node, which has its lock anyway. |
| For `--min-age`, keep all that another node has made | Scratch files that pass between nodes would fill the trash. |
| **For `--min-age`, ask the file's creator for the time** | Chosen. With no answer, the file is kept. |

Only the chosen ones were built, and nothing was measured.

**Cost.** A transaction a minute for each bin with records. Records outlast `--keep` by the time in which nobody has the volume mounted, and by up to a minute for each change of their tender.
The removal of another node's young file asks that node once in ten seconds, and waits up to 0.5 s. The clocks lie in bytes that `c7713e51` ignores, so there is no feature flag.

**A mistake.** The first build stamped records by the bin's clock. A review found that a node of `c7713e51` takes the stamp for a time of day, and would have deleted early by all the time
for which the volume had been unmounted. Now the stamp keeps its meaning, and the clock makes up its lag when the older records have gone. Until then, newer ones may outlast `--keep` by that lag.

**What is left.** A bin of 0.2.0 gets its first reading from the time of day of its first new tender. The order in which bins give way to a full volume still goes by times of day.
