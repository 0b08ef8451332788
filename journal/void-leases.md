# Voiding a silent node's lease without fencing it

**Problem.** A machine that loses power says nothing, and may only be paused, so it keeps its mount for 3 s. Until now everything that it had
cached was withheld for all that time, even what it had only read. With two of 64 machines losing power at 40,000 operations a second, 800 to 1,200
calls waited for over a second. Yet its lease ended after half a second, and from then on it could not answer from any cache. The only reason to wait was
that it might wake, renew the lease and trust its caches again.

## The protocol

**In the cluster.** A heartbeat is a compare-and-write against the node's previous one. The view has one more standing, *void*.

The guardian of a suspect, holding view *n* in which it is suspect:

1. Waits until 700 ms after it first saw the heartbeat that still stands, as it would after a fence.
2. *Marks* that heartbeat, by compare-and-write. Success proves that no later heartbeat landed, so the lease is out. A mark is no sign of life.
3. Writes view *n* + 1, in which the node is void. If another view came first it starts again at step 2, marking the mark.

The node, whenever its heartbeat miscompares for any reason but its own repeated command:

1. Stops renewing its lease, and writes a heartbeat over whatever it found. It beats on, so it is not fenced.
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

**Other caches,** such as a directory owner's leases on names, follow the same rule. Whoever granted one may ignore a holder that its view shows as void or expired. The holder
notes its term under a valid lease *before* it asks, and uses the answer only under a valid lease in that same term.

## Idle exclusive locks

An exclusive lock stands until the replay, so a node should hold only what it is changing. One that has not been taken exclusively for 2 s, and of which the journal has nothing left to replay,
is downgraded. That costs no disk command, and one lazy message if the keepers know of the lock.

New files are the hard part. A keeper that lists nobody for a key assumes that its creator holds it exclusively, so every file that a dead node ever made was withheld, unless somebody held it.
Telling the keepers of each file would cost three messages a create. Instead the creator puts a *watermark* in its heartbeat, for each kind of key: it holds no key with a lower serial exclusively
*by birth*. A keeper that has a request waiting on a silent creator reads that sector, and lowers the creator's holding to shared. It is the same statement as a release, so it needs no flush and no mark.

- A new file that is still being changed after 2 s is asked for like any other lock, so that the table lists it under a ticket and the watermark can pass it.
- The watermark does not pass a serial that has been drawn for a file that is not committed yet. It is withdrawn long before the serials wrap.
- A rebuild must now hear of the keys that a creator holds shared or has pinned, even if no keeper has ever asked it about them.

## Options that lost on paper

- *No mark: a node renews only by a read of the view that follows its heartbeat.* Heartbeats stay plain writes. But a renewal takes two round trips in a row, so on a disk that takes 250 ms the lease is never valid.
- *Count the lease out from the suspicion.* It needs nothing new on the disk, but 250 ms and 700 ms are more than the 0.9 s that we wanted.
- *A bitmap of recently changed keys in the heartbeat,* so that idle exclusive locks are void too and need no downgrade. A node that makes 20,000 files a second fills it.
- *Drop everything before renewing.* Simple to argue, but a recall can wait for a request in the kernel that itself waits for the lease.
