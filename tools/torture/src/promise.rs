//! The promises, as the README and `docs/semantics.md` make them. Every check ends in one of these.

use serde::{Deserialize, Serialize};

macro_rules! promises {
    ($($name:ident: $text:literal,)*) => {
        /// Something that the file system says it will always do.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Promise {
            $(#[doc = $text] $name,)*
        }

        impl Promise {
            /// Every promise, in the order of the report.
            pub const ALL: &[Promise] = &[$(Promise::$name,)*];

            /// The promise in one line.
            pub fn text(self) -> &'static str {
                match self {
                    $(Promise::$name => $text,)*
                }
            }
        }
    };
}

promises! {
    Durable: "what was closed or synced survives the writer's crash",
    SeenSurvives: "so does what another node saw, or was written seconds before",
    Atomic: "a change cut short by a crash happened whole or not at all",
    NoUnwritten: "a size covers only written bytes, and holes read as zeros",
    FreshOpen: "a fresh open sees every completed write",
    FreshDescriptor: "so does a descriptor that was already open",
    FreshStat: "so do stat and getxattr",
    FreshName: "so does a lookup, of a present or an absent name",
    FreshListing: "so does a listing, with each untouched name exactly once",
    FreshWhenCutOff: "a stopped, cut-off or killed node gives no stale answer",
    OneOrder: "racing creates, renames, unlinks and appends take one order",
    NoLoop: "racing directory renames lose no directory",
    UnlinkedOpen: "an open file outlives its last name",
    Recovered: "a dead node is recovered within 30 s",
    RecoveredOnce: "its slot's generation rises exactly once",
    NoHang: "no call on a surviving node hangs",
    NoError: "no call on a surviving node fails",
    Bystanders: "a death does not stall files that the dead never touched",
    FencedCannotWrite: "the disk accepts no write from a fenced node",
    FencedStops: "a fenced node fails every call and exits",
    NoNeedlessDeath: "short pauses, disk outages and others' faults kill nobody",
    LargestSide: "the largest side of a partition goes on",
    Rejoins: "a node can always mount again, and leave cleanly",
    HonestEnospc: "ENOSPC comes only from a full volume, and never from close",
    SpaceReturns: "the space of deleted files and dead nodes' orphans returns",
    FsckClean: "fsck finds no block leaked or owned twice, nor other damage",
    OneHolder: "a flock or fcntl lock has one holder, and dies with its node",
    SyncCoversOthers: "an fsync makes another node's writes durable",
    DurableInTime: "a write that nobody closes or reads is durable within a second",
    LeavesNothingBehind: "a clean unmount keeps what was written and not closed",
    FreshMapping: "a mapping shows another node's changes",
    Sparse: "punched, allocated, cut and msynced ranges read right elsewhere",
    WholeWrite: "racing writes of 1 MiB never mix",
    FreshPermission: "a new mode, owner or ACL decides the next walk of a deep path",
    FreshPath: "a moved or removed directory is gone from every deep path",
    FreshLinkCount: "a link count agrees with the names that were made and removed",
    FreshWhenHot: "a hot directory's mtime, and names made in it, are fresh too",
    SameInode: "inode numbers and symbolic links are the same on all nodes",
    OpenDirectory: "an open directory follows another node's move or removal",
    FilePermission: "a file's new mode, owner or ACL decides the next open",
    DefaultAcl: "a new file inherits the default ACL that was just set",
    SetIdCleared: "writing, truncating or allocating clears set-ID bits",
    ByteRanges: "locks on byte ranges conflict exactly where they overlap",
    FreshHoles: "SEEK_DATA and SEEK_HOLE find another node's changes",
    LargeXattrs: "extended attributes of every namespace and size are fresh",
    OneOfTwo: "a cut between two nodes costs at most one of them",
    BriefCut: "a partition that heals within 2 s costs nobody its mount",
    DeadMountErrno: "a call on a dying node fails only as on a dead mount",
    DeletingWorks: "deleting and reading work on a full volume",
    SetAsideIsThere: "space that was set aside can be written on a full volume",
    Grows: "a growth that a crash cut short can be finished, for every node",
    NamelessWritable: "a file without a name can be written from every node",
    SameTimes: "all nodes give the same stat, and only writing moves the mtime",
    FormerOwner: "a former owner or group is refused at once",
    CapabilitiesCleared: "root's write clears capabilities, and leaves set-ID bits",
    FreshSplice: "sendfile gives another node's changes",
    SharedFlock: "flock is shared only by readers, and ends with its file",
    Spelling: "long names, and names that differ only in case, are kept apart",
    SharedPage: "stores and writes that race on one page all stay",
    FreshStore: "a store to a mapping is seen at once, without msync",
    FreshSize: "io_uring, AIO, splice and mappings go by the true size",
    OneWinner: "the same rename has one winner, through io_uring too",
    PresentOwner: "only the present owner may chmod, whatever his kernel knows",
    SavedOver: "a reader gets no zeros while another node saves over the file",
    NoOldTime: "threads that stat at once see no time that has been replaced",
    QuotaHolds: "a quota refuses writes at its limit, give or take a dead node's allowance",
    QuotaCounted: "a tree's count is finished, whichever node dies meanwhile",
    ComesBack: "a tree comes back from the trash the same, whichever nodes die meanwhile",
    SnapshotStays: "a snapshot reads the same on every node, whatever fails meanwhile",
    ContestedName: "a name that users fight over gives only a local file system's errors",
}
