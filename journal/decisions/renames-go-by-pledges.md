# Renames go by pledges, and take the turn only if one is refused

**Problem.** Every rename that other kernels must follow took [one turn](renames-take-turns.md), and [hundreds of jobs queued for it](../bugs/renames-of-directories-queue-for-one-turn.md).
The turn is there only because two such renames can wait for each other: each keeps its own kernel's locks, and needs the other's.

## The rules

**With its names locked, a rename asks each node that may show the old path for a pledge** (`fs/src/names/pledges.rs`). An owner that runs it has the asker do that.

- A node gives none while a rename of its own has one or is asking. So a rename waits only for nodes whose renames are younger, and those cannot form a ring.
- A rename that is refused takes the turn, as all did. A node has the turn only once its own pledges have ended, and gives none meanwhile.
- **A node first has its kernel forget the directory,** if the tree is small and nothing in it is open (`fuse/src/cache/shedding.rs`). If that works, no program is in it, and nobody waits for that node. It takes Linux 6.18.
- A rename with the turn whose followers take over 0.1 s asks them for pledges, and passes the turn on if all agree.
- **A second try leaves the queue when a name on its way has gone** (`fuse/src/calls/dentries/losers.rs`). So each rename that is made ends the wait of those that it has overtaken.
- **Nobody uses a place in the queue that his node took over half a second before he came.** That queue is one of nodes, and a node keeps its place when its callers leave.

The question has to come under the rename's locks. Otherwise a node could enter the directory afterwards, and be waited for without a pledge. So an asker no longer renames a shared directory by an update, which does not lock the parent.
The mover also asks once before it locks anything, so that a refusal or a slow node keeps no names locked.

A loser's old name can come back after his last check. He then has the kernel's locks and no turn. If he is refused and in the way, he is told `ENOENT`, which was true during his call. It used to be `ESTALE`.

## Who really holds a directory

In 22 s of `torture` on 6 nodes with no fault, nodes that had the directory were asked about 1,070 times:

| Directories | Kept | Why |
|---|--:|---|
| The probes' | 345 | They are open, which is what the probes are for. |
| The ring's four | 463 | In two of three no inode was left below. The reason is taken to be the negative dentries of renames that failed, which no notification prunes. |
| The deep paths' | 8 | |
| Forgotten, of all kinds | 248 | |

So forgetting alone would not have ended the queue.

## Runs

The hour's command for three minutes on 32 cores, once for each step, with the commits that begin "Trial: log". The host withheld processors as shown, so the rows cannot be compared closely.

| Rules | Withheld | Directories moved | With the turn | Longest wait in the queue | Calls that hung |
|---|--:|--:|--:|--:|--:|
| The turn alone, at 112ea7ee | | | all | | 234 |
| Pledges, and losers of their own name leave | 2% | 1,408 | 61 | 66 s | 58 |
| Also forgetting, and asking before the locks | 19% | 1,311 | 72 | 49 s | 19 |
| Also losers of any name on their way | 54% | 916 | 34 | 43 s | 13 |
| The same again | 4% | 1,911 | 110 | 40 s | 10 |
| **Also no newcomer in a loser's place** | 2% | 4,743 | 306 | 13 s | 0 |

All but the last were abandoned, after a call had waited for 60 s. The last ran for 233 s, with 185 node failures and 28,400 calls a second. It had [one wrong answer](../bugs/renames-of-directories-queue-for-one-turn.md#what-is-left), about a file's size.
In the second, half of all who got the turn gave it up after waiting 0.1 s for their own pledges, and went to the back of the queue. That is a second now.

## Options

| Option | Result |
|---|---|
| Finer conflicts than whole nodes, so that renames within two different directories never exclude each other | Not built. A third rename between the two can hold one's lock and wait for the other's, in the kernel, where it cannot be sent back. |
| A cluster lock for each node | Not built. It is 64 locks in a row for a directory that all have, and a silent node's would have to be recovered. |
| To make the rename in the first try, and wait in the second | Not built. The second walk would have to be told of a tree that is gone, and each such answer moves or drops a dentry. |
| Pledges for second tries too, gathered before their locks | Not built. A node that enters later can refuse, and there is no third try. |
| To drop negative dentries by name | Not built. If the name has been made meanwhile, that takes a job's path away. |

## Wrong guesses

- That the queue would shrink as its losers left. Each node always had some newer caller, so a wait stayed a hold for each of 64 nodes. It showed in that the ring's winners had waited for 10 s at most, and the others for 40 s.
- That a loser's `ENOENT` is right whatever directory his second walk ends in. The simulator showed 2 wrong answers in 8,000 seeds. In one, the name that had gone was only a guess at the source.
- That the first lookup which ends like the old name is that of the source. It may be a directory on the way.

## Cost

A rename of a shared directory asks each node that has it twice, where it told them once, and one that pledges asks for the rename's end. Its names stay locked for that round trip, and for 0.25 s at most.
Nodes fetch a forgotten tree again: up to 64 inodes and 1 MiB. There are four new messages, in protocol 13. Beside a node of 0.2.0 that has the directory, the rename takes the turn.
A node that was silent when it was asked is not waited for, even if it wakes before the rename returns.
