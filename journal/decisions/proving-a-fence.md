# What proves a fence on a disk that we have never met

## The problem

Every vendor but LIO was taken to answer PREEMPT AND ABORT only when the victim's writes had ended. LIO had shown that a target can pass every command and still not wait, and FreeBSD's does not either, by its source.
With the stand-in disk taught that (`preempts_without_waiting`), a write that it held for 20 s landed after the replay. And `mkfs` took arrays on which the other proofs fail: no reset, no login under another's name.

## Options for the proof

| | Cost | |
|---|---|---|
| Find out by a trial whether the preemption waits | | Not built. No command makes a disk hold a write, and an idle array ends a write sooner than a preemption. A trial that passes would prove nothing. |
| Reset the unit at every fence | Every node logs in again at every death. | Not built. |
| Treat every unknown vendor as LIO: only a login counts, and a lost portal is waited out | 180 s at every failover with a write in flight, on every array. | Kept for the targets whose reset is known not to wait. |
| **Wait for a login under each of the victim's names. Where that cannot be had, reset.** | Below. | Chosen. |

The standard asks all three of these to wait. A target that keeps none of them cannot be told from one that does.

In the simulator, on an unknown vendor's disk with two controllers:

| | time | resets |
|---|---|---|
| 64 of 66 nodes killed at once, until all are recovered | 0.71 and 0.73 s | 0 |
| a death with a write that is held for 20 s | 20.0 s | 0 |
| the same, with the victim's name refused | 20.0 s | 1 |
| a controller dies under 64 nodes, at 40 ms a command, until each has beaten twice | 0.41 s | 26 and 28 |
| a controller dies with that held write, and its node too | 23.6 and 26.1 s | 3 |

The stand-in disk is known to wait, so a fence there sends what it did before.

## Wrong guesses

- **That 64 nodes resetting at once would make a storm.** Only a node with a write in doubt resets, and each does so once.
- **That the last line of the table would be 20 s too.** A node's own drain cannot trust its preemption either, and a reset waits for *every* node's held writes. So bystanders that had a heartbeat on the lost path
  stood still for those 20 s, and counted the victim's silence only afterwards. That is the price of the safe default. SCSI has nothing narrower: ABORT TASK SET reaches only the sender's own path.
  An array that is shown to wait can be added to `iscsi/src/vendor.rs`.
- **That a reset would do on FreeBSD.** `ctl_do_lun_reset` only flags the commands, and returns. So FreeBSD, FreeNAS and TrueNAS are treated as LIO is. That is from reading; none was run.
- **That any successful login is a proof.** At another target port it succeeds and ends nothing. Only one at the port that READ FULL STATUS names counts, and only if that list is whole.

## The trial

`allmend check-disk` and `mkfs` fence a made-up initiator (`iscsi/src/trials.rs`).

- **It must not write.** Whether a write is refused is asked with a compare-and-write against random bytes: a miscompare means that it was allowed, and a conflict that it was not.
- **It never sends RELEASE.** A `mkfs` elsewhere may have come to rely on the reservation meanwhile. An all-registrants reservation goes with its last key, so the trial only unregisters, and refuses a disk that has keys and no reservation.
- **`mkfs` makes it once it has the disk to itself,** and not first, since the reset would disturb whoever uses a LUN that was named by mistake. It does not count registrations, which takes a login and a sync for each.
- **On the stand-in disk `mkfs` preempts nobody.** At first it did. `allmend disk stats` then listed a `fenced` initiator on every new volume, `preempted` began at 1, and the three fault tests that demand that nobody is fenced failed every time. They were right: a script that watches that count would have raised the same alarm. Taking a baseline in the tests would have hidden that, and having the disk overlook a trial's victim would have made its count untrue. So there the made-up initiator unregisters first. The preemption is still sent, which finds `refuses_preemptions`, and the write is still tried. `check-disk`, and `mkfs` on any other disk, preempt in earnest. `resets` does begin at 1, since a reset cannot be tried without making one.
- **Behind an access list** no made-up name gets in. The trial then uses its own name with another ISID, and says that it could not try a stranger's. On LIO it registers nothing then, since removing one registration of a name stops that name's other sessions.
- **A thin disk with a volatile cache** is known only by its own word: LBPME, WCE, and V_SUP without NV_SUP. Refusing on WCE alone would turn away arrays whose cache has a battery. One that lacks that page, as the stand-in does, passes, and `check-disk` says that it may lack this.

It adds about 8 ms to `mkfs` on the stand-in disk: medians of five were 32 and 39 ms. `check-disk` takes 0.11 s there. A first version had every `mkfs` warn of the connections that its own trial had ended.

It cannot find an array that gives old keys back.

## At a mount

Only `mkfs` judged the disk, so a volume that was copied to an unfit array mounted there, as did one whose array was changed. The whole trial cannot be repeated at each mount: a reset makes every node log in again, and nodes mount every few minutes.

| Need | How a mount learns of it without disturbing anybody |
|---|---|
| Reservations, cache, LIO's settings | The disk's own description, before the node writes anything. |
| Resets | REPORT SUPPORTED TASK MANAGEMENT FUNCTIONS. A disk that lacks that, as LIO does, is reset by a node that finds itself alone. |
| PREEMPT AND ABORT | A session without a registration sends one. A conflict means that the command exists. The list of operation codes was not used, since a wrong "no" there would lock a farm out. |
| A login that ends a session | A further session, the *decoy*, is ended. It takes no registration. |

A read-only mount goes on with an alert, though its node writes heartbeats and replays journals: there is no other way to copy the files off. At first only the mount helper refused to make it writable, and `mount -i` passed that by.
So the node itself says `EROFS` (`fuse/src/calls/dispatch/read_only.rs`), and its successors learn that from the tables. They could not work it out: they repeat no trial, and must let a mount go on that was writable before.
A successor only reads the description, beside its work, so a takeover takes no longer.

## Two addresses

To every login from one address, an array that ties names to addresses answers just as a fit one does.

| Option | Verdict |
|---|---|
| `mkfs` demands a second address | Most machines have one, and the first command would fail for everybody. |
| Pick another address of the machine unasked | It may belong to a network that the array rightly refuses. Done only on the loopback network. |
| Record on the volume that the trial has passed | It takes a flag, and a copy of the volume would carry the record to another array. |
| **A new mount has a member on another machine end its decoy** | Chosen (`cluster/src/admin/mount_trials.rs`). It tries just what a fence of this node will need, with this node's own name if that was given. `check-disk` takes `--also-from`. |

It comes after the join, so that of two nodes that mount at once, one sees the other. Up to three members are asked, for a second each. If none can try, as when all are dead or of an older release, the mount goes on:
to refuse would keep a farm from coming back. So the first machine's given name is tried only at its next mount.
