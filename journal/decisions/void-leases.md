# Voiding a silent node's lease without fencing it

**Problem.** A machine that loses power says nothing, and may only be paused, so it keeps its mount for 3 s. Until now everything that it had
cached was withheld for all that time, even what it had only read. With two of 64 machines losing power at 40,000 operations a second, 800 to 1,200
calls waited for over a second. Yet its lease ended after half a second, and from then on it could not answer from any cache. The only reason to wait was
that it might wake, renew the lease and trust its caches again.

## The protocol

**In the cluster.** A heartbeat is a compare-and-write against the node's previous one. The view has one more standing, *void*.

The guardian of a suspect, holding view *n* in which it is suspect:

1. Waits until 700 ms after it first saw the heartbeat that still stands, or heard over the network that it had been sent.
2. *Marks* that heartbeat, by compare-and-write. Success proves that no later heartbeat landed, so the lease is out. A mark is no sign of life.
3. Writes view *n* + 1, in which the node is void. If another view came first it starts again at step 2, marking the mark.

The node, whenever its heartbeat miscompares for any reason but its own repeated command:

1. Stops renewing its lease, and compare-and-writes a heartbeat over whatever it found. It beats on, so it is not fenced.
2. Reads the view, *after* that heartbeat has landed.
3. Renews only once its copy of the view trusts it. It clears itself as any suspect does. If it is void, it first ends its *term*: the layers above
   disown what they held shared. Nobody else can clear it.

*Why a void node has no lease.* The guardian's mark lies between the arrival of view *n* and its write of *n* + 1. A heartbeat before the mark was counted
out. The first one after the mark miscompares, so the node then needs a view that trusts it and that is at least as new as the one on the disk after the
mark, which is *n* or later. View *n* does not trust it. So either it cleared itself in *n* + 1, and the guardian's write fails, or it found itself void.
A guardian that is paused between any two steps therefore does no harm, and the view needs no counter for each member.

**In the lock manager.**

| the holder is | its shared locks | its pins, exclusive locks and advisory locks | a file's contents under its shared lock |
|---|---|---|---|
| suspect | stand | stand | may not change |
| **void** | **block nobody, and count as pins** | stand | may not change |
| expired | gone | exclusive locks stand until the replay | may change |

- A keeper changes no table for a void node. It only stops counting that node's shared locks as obstacles. If the node comes back they are obstacles again, and are
  recalled in the ordinary way. The table still lists at least what each member holds.
- A node that finds itself void marks every lock that it holds shared as void, and closes every open request. That covers the upgrade of a shared lock, which
  would otherwise carry a stale copy into an exclusive grant. It asks for nothing until it has cleared itself, and a downgrade that ends meanwhile is void too.
- A void lock admits no caller. It is surrendered like any other, the kernel's caches included, when a caller or a keeper wants it, and otherwise in the background.
  So the lease can be renewed at once, and nothing waits for 80,000 surrenders. What the kernel had with a timeout has expired with the lease.
- *A keeper with an old view cannot void a new lock.* A request or release that follows the clearing is sent in a view that trusts the node, and no message
  arrives ahead of its view. A successor gets its table in a message too. *A node cannot take a grant unawares:* one that was made over its void lock arrives in a view
  in which it is void, or later.

**Contents.** A mapping and `sendfile` ignore every timeout, and a node that holds a lock shared can open and map the file without telling anyone. So the keeper cannot know
which void holders have pages, and must assume that all do. An exclusive grant names the void holders that it passed. Names, links, modes and times may change at once. Whoever wants to change
the bytes or the size lets go of the lock, and asks each of them until it has surrendered its void lock or has expired. The names travel with every later exclusive grant, since the table still lists them.

**Calls under way.** A shared guard can become void while its caller waits.

- A caller that has waited for a lock checks it after the lease is valid again, and asks anew if it is void.
- What is read from the disk is checked in the same way, since the blocks may have been freed and reused. The read fails with an error that restarts the call.
- An answer that rests on a void lock gets no validity. It may still be returned if all of it was read before the lease ran out: the call overlapped the change.
- A change that rests on shared locks confirms them all after its last read. It may still commit after they have become void, so what it has learnt must stay true
  by its exclusive locks alone. The one such change is the move of a directory. It has learnt that the destination is not below the directory, and nothing can be moved to below
  a directory without reading that directory, which the mover holds exclusively.

**Leases on names** needed nothing of their own: a name in an owned directory rests on a shared lock of the file that it names.

## Idle exclusive locks

An exclusive lock stands until the replay, so a node should hold only what it is changing. One that has not been taken exclusively for 2 s, and of which the journal has nothing left to replay,
is downgraded. That costs no disk command, and one lazy message if the keepers know of the lock.

New files are the hard part. A keeper that lists nobody for a key assumes that its creator holds it exclusively, so every file that a dead node ever made was withheld, unless somebody held it.
Telling the keepers of each file would cost three messages a create. Instead the creator puts a *watermark* in its heartbeat, for each kind of key: it holds no key with a lower serial exclusively
*by birth*. A keeper that has a request waiting on a silent creator reads that sector, and lowers the creator's holding to shared. It is the same statement as a release, so it needs no flush and no mark.
Like a release it must not overtake its sender's view, so the heartbeat carries that view's number. The first draft missed this, and a second reader found it.

- A new file that is still being changed after 2 s is asked for like any other lock, so that the table lists it under a ticket and the watermark can pass it.
- The watermark does not pass a serial that has been drawn for a file that is not committed yet. It is withdrawn long before the serials wrap.
- A rebuild must now hear of the keys that a creator holds shared or has pinned, even if no keeper has ever asked it about them.

## Options that lost on paper

- *No mark: a node renews only by a read of the view that follows its heartbeat.* Heartbeats stay plain writes. But a renewal takes two round trips in a row, so on a disk that takes 250 ms the lease is never valid.
- *Count the lease out from the suspicion.* It needs nothing new on the disk, but 250 ms and 700 ms are more than the 0.9 s that we wanted.
- *A bitmap of recently changed keys in the heartbeat,* so that idle exclusive locks are void too and need no downgrade. A node that makes 20,000 files a second fills it.
- *Drop everything before renewing.* Simple to argue, but a recall can wait for a request in the kernel that itself waits for the lease.

## What it gained

`farm` with 256 jobs that wait for their calls (`--sequential`), offered 40,000 operations a second, cold. Each version had its own 32 machines of 3 cores, with two nodes each, and one of 8 cores for the disk,
2 ms apart; the three ran at the same time. Five times a machine's two nodes were stopped, and five times a machine was cut off and its nodes killed. None of the three kept up: they averaged 30,300, 33,400 and 33,000.
No answer was wrong. The newer versions also have a new kernel boundary and directory owners, so not all of the difference is this change.

| the range of five faults | `ab92d23` | void leases (`2c9cc44`) | with the early fence |
|---|---|---|---|
| Stopped: longest wait | 3.27 to 3.57 s | 2.98 to 3.26 s | 3.06 to 3.29 s |
| Stopped: job time lost in the next 10 s | 563 to 1,038 s | 409 to 581 s | 439 to 671 s |
| Stopped: operations in the worst second | 6,100 to 11,600 | 12,700 to 22,400 | 17,800 to 24,700 |
| Stopped: untouched directories | 299 to 356 ms | 192 to 335 ms | 265 to 318 ms |
| Power cut: longest wait | 3.38 to 3.42 s | 3.02 to 3.25 s | 1.58 to 1.69 s |
| Power cut: job time lost | 588 to 752 s | 333 to 433 s | 207 to 269 s |
| Power cut: operations in the worst second | 6,000 to 12,700 | 18,200 to 24,400 | 28,000 to 34,200 |
| Removing, where the dead had changed nothing for 3 s | 1.4 to 2.9 s | 0.71 s at most | 0.67 s at most |
| Renaming there | 2.3 to 3.4 s | 0.66 s at most, but 3.0 and 3.1 s in two of ten | 0.72 s at most, but 3.1 s in one of ten |
| Reading or creating there | 2.3 to 3.5 s | 1.9 to 3.3 s | stopped: up to 3.3 s; power cut: up to 1.7 s |

The power cuts were announced to the drivers some tenths of a second late, so their job time lost is a little low for all three. It also includes what the overload cost.
In the fourth cut, untouched files waited 648 and 701 ms under the two new versions, and in no other cut over 330 ms; the old version had up to 370 ms. The cause is not known. The cut may have reached
the other machines before it reached the disk's, and a node that still beats is not suspected. Its logs were not kept, so that cannot be settled.

**Two aims were missed.** Job time lost is two thirds of the old after a stop and 37% after a power cut, not a fifth. And reads and creates still wait for the fence in directories where the dead node's own programs had changed nothing.
The wrong guess was that most waiting was for what the dead had only read. The waits that were logged are for files that the dead had just written, and for `frames/` and `scratch/`, and the slow calls
include listings and `mkdir`. So the likely cause is that the dead node *owned* those directories, and was changing them for others. That was inferred, not traced. An owner's journal decides what its directory holds,
and only a fence stops a stopped process from writing it. A job that makes one call after another soon meets such a directory. Moving ownership to whoever changed the directory last would only put the same waits in another row.

## Fencing a dark machine sooner

Both were built. With the early fence, a guardian knocks at a void node's port. If two connections in a row get no answer of any kind, and some node has said that it is waiting, half the patience is enough.

| | 3 s for all (`2c9cc44`) | 1.5 s for a dark machine |
|---|---|---|
| Longest wait after a power cut | 3.25 s | 1.69 s |
| Job time lost, mean | 373 s | 255 s |
| A stopped or starved process keeps its mount for | 3 s | 3 s |
| A frozen or unplugged machine keeps its mount for | 3 s | 1.5 s, if a call waits for it |

The early fence stays, since it is the only thing that shortens the wait for an owner, and machines die more often than they freeze for two seconds. Only the guardian knocks, so a stopped process that is also cut off from its guardian counts as dark.
In the simulator two runs in six were 100 to 200 ms late, it seems because the watchers had been told of the heartbeat *before* the one that stood. They are now told as each is sent.

## Checks

- **A thousand pauses** of 0.3 to 2.5 s, on eight of twelve real nodes at once, with a disk that tears and delays writes, on a machine at twice its capacity: 753 leases were void, 3,851 changes ended while their
  sleeper slept, nobody was fenced, and no answer was old, through a mapping and `sendfile` too. An earlier run ended after about 600 voids, when seven stopped nodes were killed at one instant, just as the shell
  that had started the test in the background exited ([why](../bugs/stopped-test-nodes-died-together.md)). The test was not changed. On `4ee04a1` it passed again, with 730 voids.
- **Twenty minutes without faults,** on 12 nodes at 3,000 operations a second, while builds and other tests kept 32 cores at a median load of 53 (27 to 354): nobody was fenced or suspected, and no lease was void.
- **The simulation** passed 6,000 new seeds. With the check before renewing taken out, its answers and lock tables showed the fault in only 2 seeds of 1,500, because the node learns of the view a few round trips later anyway.
  So it now also asserts that a node has no lease when it finds itself void, which fails in the first seed. Its plain model of the kernel drops pages with their attributes, so only real mounts and spin check the rule for contents.
- **`private`** still sends 0.00 messages an operation. Its rate was not compared on a quiet machine.

## Not measured

What an idle downgrade costs a program that changes its own files again after 2 s: one request for each, of four messages. And the owner of the hottest directory was not chosen as a victim.
