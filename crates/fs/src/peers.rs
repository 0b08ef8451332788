//! The questions that one node's file system asks another's. Each kind has a channel of its own, and the
//! comment on a channel is its question in words.

use allmend_cluster::Channel;
use serde::Serialize;

/// Free what you can. What space have you, and what do you want?
pub const RECLAIM: Channel = Channel(16);

/// How much have you used?
pub const TOTALS: Channel = Channel(17);

/// For a directory's owner: what does this name stand for?
pub const FIND: Channel = Channel(18);

/// For a directory's owner: what are its attributes?
pub const STAT: Channel = Channel(19);

/// For a directory's owner: which names follow?
pub const LIST: Channel = Channel(20);

/// For a directory's owner: what is this extended attribute?
pub const XATTR: Channel = Channel(21);

/// For a directory's owner: who may use it, and what does a new file inherit?
pub const DESCRIBE: Channel = Channel(22);

/// For a directory's owner: has this file a name here, under this hash?
pub const IS_NAMED: Channel = Channel(23);

/// For a directory's owner: change these entries.
pub const UPDATE: Channel = Channel(24);

/// For a directory's owner: run this call.
pub const FORWARD: Channel = Channel(25);

/// For a directory's owner: did this call happen?
pub const RECEIPT: Channel = Channel(26);

/// For a directory's owner: do not make this change, unless you have made it.
pub const WITHDRAW: Channel = Channel(43);

/// From a directory's owner: is the caller of this change still waiting?
pub const CONFIRM: Channel = Channel(44);

/// For a file's mapper: what are these bytes?
pub const READ: Channel = Channel(90);

/// For a file's mapper: which extended attributes has it?
pub const XATTR_NAMES: Channel = Channel(91);

/// For a node that has had a file mapped for writing: record any copy into it that has been lost. Have you?
pub const LOST_COPIES: Channel = Channel(243);

/// Which files have you made in this directory, right after this one?
pub const SERIES: Channel = Channel(180);

/// What do you use of these quotas, and how much more may you take?
pub const QUOTA_POLL: Channel = Channel(145);

/// For the treasurer: what do the others use of this quota, and how much more may they take?
pub const QUOTA_SUM: Channel = Channel(200);

/// From the treasurer: what is your share of this quota? Say when it changes.
pub const QUOTA_SHARE: Channel = Channel(201);

/// My use of this quota has changed.
pub const QUOTA_STIRRED: Channel = Channel(202);

/// Remember that I use this much of this quota.
pub const QUOTA_WITNESS: Channel = Channel(203);

/// Read the quota file again.
pub const QUOTAS_CHANGED: Channel = Channel(146);

/// File all your notes for the trash. Have you?
pub const FILE_NOTES: Channel = Channel(210);

/// What is your time of day, if your clock had never been set back?
pub const CLOCK: Channel = Channel(211);

/// What is the latest time that a removal may bear: of yours, or if so asked, of anybody's?
pub const LATEST_TIME: Channel = Channel(212);

/// This file has grown to this size. Do you still have it open?
pub const EXTENDED: Channel = Channel(29);

/// This directory has moved there. Have I waited enough for your kernel to follow?
pub const MOVED: Channel = Channel(52);

/// I am about to move this directory.
pub const MOVING: Channel = Channel(53);

/// This file has shrunk to this size.
pub const SHRUNK: Channel = Channel(56);

/// This file has another owner or group.
pub const CHOWN_NOTICE: Channel = Channel(62);

/// Which of these removed files do your programs hold?
pub const HELD: Channel = Channel(231);

/// How was this file when it was freed?
pub const FREED: Channel = Channel(54);

/// Whose inode has your journal for this block?
pub const JOURNALED_INODE: Channel = Channel(205);

/// Is one of your programs running from this file?
pub const RUNS: Channel = Channel(59);

/// Have you this program open for writing?
pub const WRITES: Channel = Channel(60);

/// This file becomes a program. Register, if you have it open for writing.
pub const NEW_PROGRAM: Channel = Channel(160);

/// Which of your advisory locks is in the way of this one?
pub const OBSTACLE: Channel = Channel(30);

/// Answer once none is and it is this waiter's turn. It has waited so long.
pub const JOIN_LINE: Channel = Channel(46);

/// Which waiter in your line is due, and would be kept out by this lock? For how long has he waited?
pub const ELDER: Channel = Channel(232);

/// That waiter has had its try, or has given up.
pub const LEAVE_LINE: Channel = Channel(47);

/// Keep these locks and open files for my successor. Will you?
pub const ENTRUST: Channel = Channel(130);

/// Let go of them. Have you had them until now?
pub const END_TRUST: Channel = Channel(131);

/// Which views have you seen since this node's end, and which locks have you found free in these files?
pub const GRANTS: Channel = Channel(135);

/// For the treasurer: how much have all but I used?
pub const SUM: Channel = Channel(132);

/// Not a question: these are my totals until I say otherwise, or I say so now.
pub const SETTLED: Channel = Channel(133);

/// For the first member: tell all that these files have other users.
pub const SPREAD: Channel = Channel(134);

/// These files have other users.
pub const NEW_USERS: Channel = Channel(140);

/// Read the superblock again.
pub const GROWN: Channel = Channel(40);

/// From a visitor: grow the volume.
pub const GROW: Channel = Channel(41);
/// From `allmend features enable`.
pub const ENABLE: Channel = Channel(100);

/// This is your share of the space that was called in.
pub const RATION: Channel = Channel(42);

/// Not a question: the thin disk is full, so unmap some of your reserve.
pub const ROOM: Channel = Channel(49);

/// Not a question: I find the thin disk full, so unmap at once whatever you free.
pub const FULL: Channel = Channel(57);

pub(crate) fn encode(message: &impl Serialize) -> bytes::Bytes {
    postcard::to_stdvec(message).expect("messages are plain data").into()
}
