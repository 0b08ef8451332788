# Calls that asked every node

## The problem

At 1,024 nodes a directory's rename took 2,052 messages, and one `df` on each node connected every pair. The floor is a question to somebody who knows, and its answer.

## What each costs now

Messages of all nodes, on 24 simulated ones at rest (`crates/fs/tests/fs/bystanders.rs`). The first column follows from the old code, and grows with the nodes. The second does not.

| | before | now | how |
|---|--:|--:|---|
| `statfs` | 46 | 2 | The first member adds up for all. A node that has been quiet for a second tells it its totals, and says when they next change. |
| the news of a directory's move, one other node present | 92 | 16 | The keepers say who has the directory pinned as present. |
| a directory's `chown`, the same | 46 and its locks | 16 with its locks | The same. |
| `stat` of a freed file | 46 | 4 | The first keeper remembers who last gave the lock up after an exclusive grant. If that node does not know, all are asked. |
| a file's `chown` | 46 for each file | about 50 for all files in 50 ms | **Still reaches every node,** through the first member. |

While all nodes are writing, the first member still asks each of them, at most ten times a second and only while somebody calls `statfs`. To have them report unasked would cost it 10,000 messages a second at 1,024 nodes, for a call that may never come.

## A move: what the broadcast had covered

A node registers as present in the background, and until then the broadcast told it anyway. Now it looks for itself once it is registered (`fuse/src/calls/catching_up.rs`). In 2,500 seeds with a kernel that found 266 moves.
Earlier releases do not look, so all are still told until the feature `racks` is on.

The question to the keepers must not be answered from a table that a [detour](detours.md) has replaced. So it goes to all three, which makes 6 messages of the 8 for each piece of news.

A mover also tells of its intention, in case it dies before it can say more. A node that registers between that and the move hears neither. So after any death a node looks again at the last 1,024 directories that it met in the 5 s before.
That leaves a rename which waited longer than 5 s, and whose node died just as it ended. An exact rule needs the registrant to ask who is moving the directory, which would more than double the cost of meeting one.

## A file's `chown`: not solved

The news is for a program that holds the file by `O_PATH`, of which its node hears nothing. Any node whose kernel still has the inode may have one. On paper:

| Option | Why not |
|---|---|
| Tell only those who hold or pin the lock. | It misses a node that lost the lock earlier, and so brings a fixed bug back. |
| Keep a weak pin for as long as the kernel has the inode. | Exact. But it adds a lazy release to every recalled file, and the tables would grow with the kernels' caches. That burdens every call for a rare one. |
| Pin one key for each run of 64 files. | About a tenth more lock traffic in `farm`, for the same rare call. |
| Pin one of a few hundred keys at the first loss of a lock. | Cheap, and it looks good in a small test. On a working farm every node soon has them all. |
| Tell those who are present in the file's directory. | A descriptor keeps its directory in the kernel, so this costs no common call anything. But the file may have been moved or linked since, and nothing says from where. |

The last is the one to build. It needs the directory of a file's birth in its inode, under a feature. A node that meets the file anywhere else, or by a handle, then registers in that directory, and looks at the owner again once it has.

## Idle connections

Above 128 members, a connection without a message for 30 to 40 s is closed, unless the two watch each other. The other end does not call again if it too has found the link idle. That needs no new frame: the link's numbering outlives its connections.
In the test a node goes from 139 connections to at most 8. Smaller clusters keep theirs, since a first message would pay a handshake. A busy node still reaches most others as keepers, so this bounds nothing under load.

## A sweep's question

Each sweep asked every member [which removed files it holds](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md). In `farm` that was 0.24 messages an operation on 64 nodes, and 3.8 of 10.2 on 128 slow ones. It also connected every pair.

| Option | Verdict |
|---|---|
| Sweep more rarely | The pause is 10 ms a member already, and 2 s at most. The messages still grow with the square of the nodes. |
| Ask only those who have had the lock | Nobody remembers them, for the reasons given for a `chown`. |
| One node gathers, and asks all every 2 s | A call that needs room waits for the sweep that is under way, and so for up to 2 s. |
| **One node gathers, and asks at once, but at most ten times a second** | Chosen (`fs/src/held/asking.rs`). A node hears ten questions a second however many there are. A sweep of 1,024 files or more gets a round of its own. |

The gatherer sends to one *relay* for each 32 members, since every list has to reach every node. A report names those who have not answered, so a silent node counts as before.
A sweep that gets no report tries the next member, and then asks for itself. That is also what happens while the first members are of an earlier release. Up to eight members ask each other.

On 40 real nodes, 100 operations of `farm --scale 0.1` had 46.2 such questions and now have 10.7, each with its answer (one run each, at 3,500 and 3,000 operations a second).
The ten rounds a second cost the same at any rate: [on 64 nodes at 60,000](cold-reads.md#on-64-nodes) the questions fell from 11.5 to 1.2. More nodes were not run.

A sweep then waited up to 0.1 s longer on a busy cluster. A gatherer that is slow but not silent costs 6 s, once. What still grows is the bytes: each node reads the id of every shared file that is removed anywhere.

### One round for all ordinary sweeps

Two things were left. Ten rounds a second cost each node 20 messages a second, however few files it removed. And **the broadcast came back under overload:** a sweep that had no report from two gatherers asked for itself, so all did at once.

Now a sweep that no call waits for hands its files in *before* it takes its turn, and waits for the next ordinary round. Those are 10 ms apart for each member, and 2 s at most. It holds nothing meanwhile, which is what had ruled out rare rounds.
If the gatherer is late, the sweep leaves those files and tries the next member. It does not count them as unanswered, since a full disk gives such files up, and a healthy node may hold them. A sweep that a call waits for asks as before.

Simulated, each node removes a file a second that another has seen (`crates/fs/tests/fs/rounds.rs`, with `ALLMEND_NODES`; one seed). Each question has an answer.

| | 64 nodes | 256 | 1,024 |
|---|--:|--:|--:|
| Questions for a file, before | 10.9 | 7.2 | 7.2 |
| ... now, which is the rare rounds' gain | **2.7** | **1.3** | **1.3** |
| The first two members gather nothing for 20 s: before | 13.2 | 33.2 | 110.1 |
| ... now | **1.8** | **1.4** | **1.7** |
| Nodes that then ask many others, before | 64 | 256 | 1,024 |
| ... now, which is the gain of not falling back | **4** | **10** | **34** |

Any other node needs one connection for sweeps, and its relay's. A group is now 32 slots, and no longer 32 members, so a departure gives no other group a new relay. That was not measured.

**It costs** time until space comes back: half a period more, so 0.3 s on 64 nodes and 1 s from 200 on. A file that no other node can know waits no longer than it did.

**Answers must not be older than the last sweep.** A hurried sweep can come between the question and its use, and learn of a holder. The ordinary one then drops its answers.

| Weighed | Why not |
|---|---|
| All sweep at the same time of day | Nothing to send, but it leans on clocks that nothing else needs to agree. |
| The gatherer releases all sweeps at once, and they ask as before | Twice the messages for a sweep, and every straggler starts a round. So it fails under load. |
| The sweep waits in its turn, and a call interrupts it | An unmount would have to interrupt it too. |

**What still grows.** A round asks every member, so a lone removal on an idle cluster costs a question for each. The gatherer has a connection to every node that removes. While calls wait for room, there are up to ten rounds a second, and those sweeps still ask for themselves if two gatherers are late.

A wrong guess: that the 43% of all messages on 256 machines was still there. That run was older than the gatherer.

**A file that nobody else can know** is asked about nowhere, and gets no grace. For a while a node's own lookup counted as showing a file to others, so that almost none was such a file.
The first mend counted only an owner's answers to other nodes, and passed the tests. But the mistake had been covering a case: another node reads the directory under its own lock, gives its kernel a placeholder, and its request for the file's lock is still on its way.
So a lookup now counts unless the directory has never had an owner, and has not left this node since the file's birth.
