//! Every kind of message between nodes, with its number on the wire. Two with one number do not compile.
//!
//! A number is never reused. `crates/format/README.md` lists those that are reserved.

/// Tells apart the conversations between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Channel {
    /// For a guardian: I am waiting for the node in this slot.
    Waiting = 0,
    /// From a visitor: how often have you heard from the disk?
    Heard = 1,
    /// From a visitor: is this node expired or gone? If so, answer with your key.
    IsOver = 2,
    /// For the clerk: write these changes into the view.
    Petitions = 3,
    /// Call this successor, which waits outside the cluster.
    CallBack = 4,
    /// From a visitor, during the trials of a mount.
    Decoys = 5,
    /// These recoveries are blocked.
    Blocked = 6,
    /// While critical paths are counted, each item is preceded by its own.
    Paths = 7,
    /// A batch of the lock manager's messages.
    LockMessages = 8,
    /// The lock manager's calls.
    LockCalls = 9,
    /// Free what you can. What space have you, and what do you want?
    Reclaim = 16,
    /// How much have you used?
    Totals = 17,
    /// For a directory's owner: what does this name stand for?
    Find = 18,
    /// For a directory's owner: what are its attributes?
    Stat = 19,
    /// For a directory's owner: which names follow?
    List = 20,
    /// For a directory's owner: what is this extended attribute?
    Xattr = 21,
    /// For a directory's owner: who may use it, and what does a new file inherit?
    Describe = 22,
    /// For a directory's owner: has this file a name here, under this hash?
    IsNamed = 23,
    /// For a directory's owner: change these entries.
    Update = 24,
    /// For a directory's owner: run this call.
    Forward = 25,
    /// For a directory's owner: did this call happen?
    Receipt = 26,
    /// This file has grown to this size. Do you still have it open?
    Extended = 29,
    /// Which of your advisory locks is in the way of this one?
    Obstacle = 30,
    /// Read the superblock again.
    Grown = 40,
    /// From a visitor: grow the volume.
    Grow = 41,
    /// This is your share of the space that was called in.
    Ration = 42,
    /// For a directory's owner: do not make this change, unless you have made it.
    Withdraw = 43,
    /// From a directory's owner: is the caller of this change still waiting?
    Confirm = 44,
    /// Answer once none is and it is this waiter's turn. It has waited so long.
    JoinLine = 46,
    /// That waiter has had its try, or has given up.
    LeaveLine = 47,
    /// Not a question: the thin disk is full, so unmap some of your reserve.
    Room = 49,
    /// This directory has moved there. Has your kernel followed?
    Moved = 52,
    /// I am about to move this directory.
    Moving = 53,
    /// How was this file when it was freed?
    Freed = 54,
    /// This file has shrunk to this size.
    Shrunk = 56,
    /// Not a question: I find the thin disk full, so unmap at once whatever you free.
    Full = 57,
    /// Is one of your programs running from this file?
    Runs = 59,
    /// Have you this program open for writing?
    Writes = 60,
    /// This file has another owner or group.
    ChownNotice = 62,
    /// From a visitor: how are you doing?
    Report = 64,
    /// Finish and commit all that you began before this epoch of snapshots. Have you?
    EnterEpoch = 70,
    /// Not a question: a snapshot has been deleted.
    SnapshotDeleted = 71,
    /// Read the catalogue of snapshots. Have you the space for another?
    ExpectSnapshot = 72,
    /// For a directory's owner: change these entries, and leave a receipt.
    ReceiptedUpdate = 76,
    /// From `allmend lun add`.
    AddLun = 80,
    /// Can you use this LUN, which is about to be added?
    ReachLun = 81,
    /// For a file's mapper: what are these bytes?
    Read = 90,
    /// For a file's mapper: which extended attributes has it?
    XattrNames = 91,
    /// This file is about to shrink. Keep your writers out until it has.
    Shrinking = 92,
    /// Give your kernel this size of this file, and wait for nothing else.
    Raise = 93,
    /// Answer once your kernel has the sizes that the nodes which have gone have set.
    CatchUp = 94,
    /// From a successor: which extenders have not waited for me?
    Abandoned = 95,
    /// From `allmend features enable`.
    Enable = 100,
    /// Keep these locks and open files for my successor. Will you?
    Entrust = 130,
    /// Let go of them. Have you had them until now?
    EndTrust = 131,
    /// For the treasurer: how much have all but I used?
    Sum = 132,
    /// Not a question: these are my totals until I say otherwise, or I say so now.
    Settled = 133,
    /// For the first member: tell all that these files have other users.
    Spread = 134,
    /// Which views have you seen since this node's end, and which locks have you found free in these files?
    Grants = 135,
    /// These files have other users.
    NewUsers = 140,
    /// What do you use of these quotas, and how much more may you take?
    QuotaPoll = 145,
    /// Read the quota file again.
    QuotasChanged = 146,
    /// This file becomes a program. Register, if you have it open for writing.
    NewProgram = 160,
    /// Which files have you made in this directory, right after this one?
    Series = 180,
    /// For a keeper: I have let go of the keys that I made, up to here.
    LetGo = 181,
    /// For the treasurer: what do the others use of this quota, and how much more may they take?
    QuotaSum = 200,
    /// From the treasurer: what is your share of this quota? Say when it changes.
    QuotaShare = 201,
    /// My use of this quota has changed.
    QuotaStirred = 202,
    /// Remember that I use this much of this quota.
    QuotaWitness = 203,
    /// Whose inode has your journal for this block?
    JournaledInode = 205,
    /// File all your notes for the trash. Have you?
    FileNotes = 210,
    /// What is your time of day, if your clock had never been set back?
    Clock = 211,
    /// What is the latest time that a removal may bear: of yours, or if so asked, of anybody's?
    LatestTime = 212,
    /// Which of these removed files do your programs hold?
    Held = 231,
    /// Which waiter in your line is due, and would be kept out by this lock? For how long has he waited?
    Elder = 232,
    /// This file has been renamed. Do the programs that have it open have the new path?
    FileRenamed = 233,
    /// Are you nobody's trustee?
    HasNoTrust = 234,
    /// For a directory's creator: my kernel is getting it, so tell of its moves.
    Entering = 235,
    /// My trustees have their pins, and I am about to leave.
    Upgrading = 236,
    /// For the first member: which of these removed files does anybody hold, and who has not said?
    GatherHeld = 237,
    /// The same of these nodes only.
    RelayHeld = 238,
    /// This rename of mine is about to move this file. Will you follow, whatever you rename yourself?
    Pledge = 239,
    /// Answer once this rename of yours has ended.
    OutlastRename = 240,
    /// Your forwarded call has its names locked, and moves this file. Will all follow?
    GatherPledges = 241,
    /// From a successor: ask me for the pledges that your renames need.
    AskForPledges = 242,
    /// For a node that has had a file mapped for writing: record any copy into it that has been lost. Have you?
    LostCopies = 243,
    /// A thin disk is full. Answer once you have unmapped what is free.
    Unmapped = 250,
    /// I have opened my predecessors' files again. For whose successors are you still waiting?
    Reopened = 251,
}

/// Whose work a message is, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Finding, fencing or replacing a node waits for it.
    Recovery,
    /// A program's call waits for it.
    Foreground,
    /// It can be put off.
    Background,
}

impl Channel {
    /// Whether a program's work on files waits for a call with this `number`, and nothing but that work delays the answer.
    pub(super) fn is_prompt(number: u8) -> bool {
        const OF_OWNERS: [Channel; 8] = {
            use Channel::{Describe, Find, Forward, List, ReceiptedUpdate, Stat, Update, Xattr};
            [Find, Stat, List, Xattr, Describe, Update, ReceiptedUpdate, Forward]
        };
        const OF_OPENERS: [Channel; 8] = {
            use Channel::{ChownNotice, Extended, FileRenamed, Moved, Raise, Read, Shrinking, Shrunk};
            [Extended, Raise, Shrinking, Shrunk, ChownNotice, Moved, FileRenamed, Read]
        };
        OF_OWNERS.iter().chain(&OF_OPENERS).any(|channel| *channel as u8 == number)
    }

    /// How urgent its messages are when a node is overloaded.
    pub const fn class(self) -> Class {
        match self {
            Self::Waiting
            | Self::Heard
            | Self::IsOver
            | Self::Petitions
            | Self::CallBack
            | Self::Blocked
            | Self::LockCalls
            | Self::Entrust
            | Self::EndTrust
            | Self::Upgrading
            | Self::Grants
            | Self::Abandoned
            | Self::Receipt
            | Self::IsNamed => Class::Recovery,
            Self::LockMessages
            | Self::Reclaim
            | Self::Find
            | Self::Stat
            | Self::List
            | Self::Xattr
            | Self::Describe
            | Self::Update
            | Self::ReceiptedUpdate
            | Self::Forward
            | Self::Extended
            | Self::Obstacle
            | Self::Grown
            | Self::Ration
            | Self::Withdraw
            | Self::Confirm
            | Self::JoinLine
            | Self::LeaveLine
            | Self::Room
            | Self::Moved
            | Self::FileRenamed
            | Self::HasNoTrust
            | Self::Entering
            | Self::Moving
            | Self::Pledge
            | Self::OutlastRename
            | Self::GatherPledges
            | Self::AskForPledges
            | Self::Freed
            | Self::Shrinking
            | Self::Raise
            | Self::Shrunk
            | Self::Runs
            | Self::Writes
            | Self::ChownNotice
            | Self::Read
            | Self::XattrNames
            | Self::Sum
            | Self::QuotaPoll
            | Self::QuotasChanged
            | Self::NewProgram
            | Self::QuotaSum
            | Self::QuotaShare
            | Self::QuotaWitness
            | Self::JournaledInode
            | Self::FileNotes
            | Self::LatestTime
            | Self::Elder
            | Self::LostCopies => Class::Foreground,
            Self::Decoys
            | Self::Paths
            | Self::LetGo
            | Self::Report
            | Self::Totals
            | Self::Settled
            | Self::Series
            | Self::Held
            | Self::GatherHeld
            | Self::RelayHeld
            | Self::Clock
            | Self::Spread
            | Self::CatchUp
            | Self::NewUsers
            | Self::QuotaStirred
            | Self::Full
            | Self::Unmapped
            | Self::Reopened
            | Self::ExpectSnapshot
            | Self::EnterEpoch
            | Self::SnapshotDeleted
            | Self::Grow
            | Self::AddLun
            | Self::ReachLun
            | Self::Enable => Class::Background,
        }
    }
}
