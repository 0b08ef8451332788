# A volume on several LUNs

**The problem.** The studio's 200 TB do not fit one LUN of some common arrays, which stop at 64 or 128 TB. One LUN also limits the commands a second. [The crate's page](../../crates/luns/README.md) says what was built.

## One disk, or a file system that knows of LUNs

An inode's number is its address, and the journal, `fsck` and the locks all go by addresses. So the LUNs are put together below all that, behind the trait that one LUN has. The cluster changed in four places: the heartbeat, the tick, the sentinel, and a look at a recorded fence.

The first sketch **concatenated** the LUNs, with segments that end at a group's end, and left spreading to the allocator. That spreads by node and not by byte: a pool takes up to 252 MiB at a time, so four nodes often sit on two LUNs of four. And slots are taken lowest first,
so the journals needed a segment each. **Striping** all but the tables by 4 MiB does both with one rule, and a transfer had to be able to cross LUNs anyway. It costs a second command for a quarter of all writes of 1 MiB.
A LUN that is added later cannot join the stripes, since that would move addresses. For it the allocator draws a group by its free share, which reads one to eight headers. Adding up each LUN's free space would read up to 64 MiB.

## Where the table is

A volume of an earlier release has no free block with a fixed place. Considered: the rest of block 0 (lost with the superblock), the spares (may be in use), and a chain through the labels (one missing LUN hides the names of the later ones).
The last group headers are unused until a volume has grown sixteen times. They are found by the superblock, so its copy stays at the end of LUN 0, where `fsck` looks. The superblock is the one commit point, and names the table by a checksum, so an attempt that was cut short cannot pass for a later one.

A trap on the way: the CRC of bytes that end in their own CRC is a constant, so the superblock sums the table without that.

## A node that loses one LUN

The sketch had it notice and withdraw by itself. But it cannot tell its own trouble from the array's, and if all withdrew, an outage of one LUN would end every mount. Telling the two apart is what the heartbeats already do.
So a heartbeat now waits for a read from every LUN, and no rule of detection changed. The price is that an outage of one LUN stops all calls, also on cached files. With striped journals few could have gone on, and no fence could be proved meanwhile.

## A LUN that is put back

Mirroring each node's heartbeat on each LUN would show it within 0.1 s, but costs ten writes a second for each node and LUN, and says little at rest: tools have no slot, and a heartbeat may fail on one side.
One count for the volume costs the first member about 40 commands a second on LUN 0 and 20 on each other. The first design, "raise the others, then LUN 0, and allow a difference of one", fails when a raiser reads a count that is not durable yet.
With a count that is raised first and settled last, both bounds rest on confirmed writes, and any number of raisers may race.

Labels alone would let `fsck` on a snapshot of LUN 0 fence the farm on the *original's* other LUNs, and replay into them. So the table has each array's name for its LUN. That made `lun locate` necessary, which new portals need anyway.
A refusal with no way out would turn a careless snapshot into a lost volume, hence `fsck --repair --mixed-luns`.

## Fencing

Members could do without reading the superblock in each fence, since a LUN is opened only when all know it. Joiners and tools cannot, and one rule for all costs one read of a sector. If the superblock is unreadable, the fencer goes by its copy, and then by what it knows: no LUN can be opened meanwhile.

Writing the model down showed a rule that the sketch lacked. Of two nodes that fence each other, the loser on LUN 0 could go on and win on LUN 1, and both would stop.

Without marks for drains on further LUNs, each fence on an array with spare paths would have reset every LUN. The mark is shared instead, and set while any session drains.

## Moving

Only offline. Moving under mounted nodes needs every member to hold its writes for each stretch, and was not tried. The watermark counts only if the view's number shows that nobody has had the volume since.
A first run of the test at each step found that finishing a move wrote the table without a key.

## What it gains

`scripts/capped-luns PROGRAM LUNS 1000 8 --threads 16`: each LUN takes 1,000 commands a second, and 8 nodes share four cores of a busy machine, in the tests' build. One LUN and four were run alternately.

| Operations a second | One LUN | Four | Ratio |
|---|--:|--:|--:|
| `private`, three runs of 10 s | 403, 415, 402 | 1,671, 1,724, 1,542 | 4.1, 4.2, 3.8 |
| `private`, an earlier run of 15 s | 414 | 1,503 | 3.6 |
| `farm --scale 0.05`, one run | 780 | 4,332 | 5.6 |

LUN 0 is the limit, with about 31% of the commands. The ratio can exceed four, probably because a node costs LUN 0 twenty commands a second and each other only ten, and because calls that wait less meet fewer contended locks. That was not traced.

A volume on one LUN gains no command for any call or heartbeat. It pays one allocation for each command, and one read of the superblock whenever it lists or preempts keys. That was not timed by itself.

## Which rules the tests need

Ten rules were taken out in turn. Seven failed a test at once. The proof on LUN 0 did not, since the mount failed later anyway; nor did the reset of all LUNs, since a login had ended the held write; nor the draw of a group, since a small volume finds its emptiest group without. Each has its test now.
1,500 seeds of `--luns --scrubs` passed, and so did `torture --luns 3`, with one controller and with two.

## A copy that keeps its name

A tester (a model) copied all LUNs with their SCSI names. The copy of LUN 0 led to the original's other LUNs, looked as if it had been put back, and the refusal advised `--mixed-luns`, which damaged the original.
The first fix allowed that option only at the table's URL. A mount or a plain `fsck` of such a copy still passed while the counts were in step, since a LUN has many URLs.

At rest the copy has every byte of the original, so the other LUNs cannot tell which they belong with. Only the address can. The rule (`luns/src/origin.rs`) is that LUN 0 is the disk at the table's URL, and any other way to it needs proof:

| Proof | When it serves |
|---|---|
| The two URLs share a portal, and name the same target and number | The usual case. It costs nothing. |
| The disk at the table's URL lists the key that has just been drawn and registered through the other | Another portal, or a name for an address. If that disk has the volume and lacks the key, this one is a copy. |
| The tick rises on the given LUN, in step with the others | The table's portal is down while the farm runs. Only a handle that has passed raises it. |

It comes after the registration on LUN 0 and before any other, so every writer passes it, and the special rule for `--mixed-luns` has gone. `lun locate` asks the same of each LUN, and refuses a copy of LUN 0 among the original's others.

Not chosen:

- To let the LUN pass if the table's URL is silent. A changed address looks just like a copy whose original is cut off, so a timeout would have decided. The price is a `lun locate` after LUN 0's address has changed, as after any other's.
  A node that knows only another portal also waits for the table's if nobody has the volume mounted.
- The target's name and the LUN's number, which should be unique in the world. Copies of a whole server keep them too.
- To compare the lists of keys on the LUNs. A copy of the server has those as well.

`lun list` blamed the further LUNs for a LUN 0 that had been put back, because the comparison of two counts failed in the further one's row. It now gives the older one's index.

The tests are in `crates/fs/tests/fs/luns/refusals.rs`. One step has left the test of `--mixed-luns`: it expected a refusal of the *same* LUN at a shorter URL. A true copy has taken its place.
