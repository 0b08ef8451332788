//! Hooks for tests that aim faults. Without the feature `faults` they all compile to nothing.

#[cfg(feature = "faults")]
pub(crate) mod table;

/// Whether this build has the hooks. Cargo turns them on in `allmend` whenever it builds the whole workspace.
pub const HAS_FAULTS: bool = cfg!(feature = "faults");

/// A step at which a test may kill, stop or delay this node. Does not yield unless a test asks.
#[inline]
pub async fn failpoint(name: &'static str) {
    #[cfg(feature = "sim")]
    if crate::sim::is_running() {
        return crate::sim::failpoint(name).await;
    }
    #[cfg(feature = "faults")]
    if let Some(action) = table::hit(name) {
        Box::pin(table::perform(name, action)).await;
    }
    let _ = name;
}

/// Whether a test has asked for this step to be left out.
#[inline]
pub fn is_skipped(name: &'static str) -> bool {
    #[cfg(feature = "faults")]
    if table::hit(name) == Some(table::Action::Skip) {
        return true;
    }
    let _ = name;
    false
}

/// Counts a rare path, so that a campaign of simulations can prove that it got there.
#[inline]
pub fn reached(path: &'static str) {
    #[cfg(feature = "sim")]
    crate::sim::try_with(|world| *world.reached.entry(path).or_default() += 1);
    let _ = path;
}

macro_rules! bugs {
    ($($(#[$doc:meta])* $bug:ident = $name:literal,)*) => {
        /// A deliberate mistake, planted to prove that the checkers would catch it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Bug {
            $($(#[$doc])* $bug,)*
        }

        impl Bug {
            /// Every bug that can be planted.
            pub const ALL: &[Self] = &[$(Self::$bug,)*];

            /// Its name in `$ALLMEND_PLANT`.
            pub const fn name(self) -> &'static str {
                match self {
                    $(Self::$bug => $name,)*
                }
            }
        }
    };
}

bugs! {
    /// Recover a node without fencing it.
    NoFencing = "no-fencing",
    /// Answer from caches without a lease.
    NoLease = "no-lease",
    /// Overwrite in place what a snapshot has.
    SnapshotOverwritten = "snapshot-overwritten",
    /// Call a snapshot ready though buffered writes from before it are not in it.
    SnapshotMissesBuffers = "snapshot-misses-buffers",
    /// Free a deleted snapshot's blocks though an older one has them too.
    PruneIgnoresBirth = "prune-ignores-birth",
    /// Return from `close` before the commit.
    CloseWithoutCommit = "close-without-commit",
    /// Commit a file's size before its data.
    SizeBeforeData = "size-before-data",
    /// Replay blocks that the dead node had given away.
    ReplayOverReleased = "replay-over-released",
    /// Give a lock up without telling the kernel.
    NoInvalidation = "no-invalidation",
    /// Renew a lease that was declared void, without looking at the view.
    RenewUnawares = "renew-unawares",
    /// Leave a file's cached bytes as they are when its buffer is written back.
    CacheMissesWrite = "cache-misses-write",
    /// Keep a file's cached bytes when it is truncated or gets a hole.
    CacheMissesCut = "cache-misses-cut",
    /// Map the blocks of a stream without waiting for the writes that were sent behind it.
    EarlyWriteTrusted = "early-write-trusted",
    /// Overwrite blocks without waiting until their checksums are durably unknown.
    OverwriteBeforeLift = "overwrite-before-lift",
    /// Give the kernel one inode for all the names of a file.
    OneInodeForTwoNames = "one-inode-for-two-names",
    /// Let the kernel keep a name, which another node can change.
    NameOutlivesChange = "name-outlives-change",
    /// Leave the kernel's size short when another node extends an open file.
    SizeNotRaised = "size-not-raised",
    /// Let an `open` keep the pages that have outlasted their file's lock.
    OldPagesKept = "old-pages-kept",
    /// Raise the kernel's size while a reader may have the last page in hand.
    LastPageInHand = "last-page-in-hand",
    /// Leave the kernel the page in which a truncate ends, which it then clears under a reader.
    CutPageCleared = "cut-page-cleared",
    /// Leave a mapped page in place under a write that bypasses it.
    PageUndoesWrite = "page-undoes-write",
    /// Fill a page that can be dirtied under the shared lock.
    PageUnderSharedLock = "page-under-shared-lock",
    /// Let the write-back of a mapped page extend the file.
    PageUndoesTruncate = "page-undoes-truncate",
    /// Leave the kernel its attributes when this node changes a file's names.
    OldLinkCount = "old-link-count",
    /// Append where the kernel takes the end to be.
    AppendAtOldEnd = "append-at-old-end",
    /// Let the kernel keep the attributes that a lookup has made up.
    TrustedGuess = "trusted-guess",
    /// Take a reply to have had its effect as soon as it is sent.
    OvertakenReply = "overtaken-reply",
    /// Give a timeout to attributes in the reply that changes them.
    TornAttributes = "torn-attributes",
    /// Leave it to the kernel whether a caller may change a file's attributes.
    FormerOwner = "former-owner",
    /// Leave a directory's gate open when a trusted name in it loses its lock.
    GateStaysOpen = "gate-stays-open",
    /// Let a caller pass a gate while names behind it are in doubt.
    DoubtPassesGate = "doubt-passes-gate",
    /// Give a timeout to a directory in which names are in doubt.
    GateOpensInDoubt = "gate-opens-in-doubt",
    /// Expire a name without waiting for the reply that trusts it.
    TrustComesLate = "trust-comes-late",
    /// Let the kernel move a dentry that has a timeout.
    TimeoutMovesAlong = "timeout-moves-along",
    /// Presume the source of a rename absent, and not its target.
    SourcePresumedAbsent = "source-presumed-absent",
    /// Go on trusting names after a void lease, until their locks are surrendered.
    NameOutlivesLease = "name-outlives-lease",
    /// Go on trusting the name of an owned directory whose access lock has gone.
    NameOutlivesAccess = "name-outlives-access",
    /// Go on taking a name for absent when its directory's lock has gone.
    AbsenceOutlivesChange = "absence-outlives-change",
    /// Let a timeout in the kernel run past the end of the lease.
    TimeoutOutlastsLease = "timeout-outlasts-lease",
    /// Hold nothing open for a call on its second try.
    SecondEstale = "second-estale",
    /// Take a change for made whose commit has not landed.
    ReceiptWithoutCommit = "receipt-without-commit",
    /// Take a change for not made that a directory's owner has made.
    OwnersReceiptMissed = "owners-receipt-missed",
    /// Overwrite in place for a call that a successor may have to finish.
    OverwriteShowsEarly = "overwrite-shows-early",
}

impl Bug {
    /// Whether only a volume with snapshots can meet it.
    pub fn needs_snapshots(self) -> bool {
        matches!(self, Self::SnapshotOverwritten | Self::SnapshotMissesBuffers | Self::PruneIgnoresBirth)
    }

    /// Whether only a system call can meet it: in the FUSE adapter, or in what that asks for at a takeover.
    pub fn is_in_adapter(self) -> bool {
        self >= Self::OneInodeForTwoNames
    }
}

impl std::fmt::Display for Bug {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.name())
    }
}

impl std::str::FromStr for Bug {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = || Vec::from_iter(Self::ALL.iter().map(|bug| bug.name())).join(", ");
        let found = Self::ALL.iter().copied().find(|bug| bug.name() == name);
        found.ok_or_else(|| format!("no bug is called `{name}`; choose from {}", known()))
    }
}

/// Whether a test has asked for this mistake to be made.
// `ALLMEND_PLANT` shows that a check can fail: the simulator catches most planted bugs within 10 seeds. Off, since
// it breaks the node. Turn it on after a change of a check. See `journal/decisions/simulation-model.md`.
#[cfg(feature = "faults")]
pub fn planted(bug: Bug) -> bool {
    use std::sync::LazyLock;
    static PLANTED: LazyLock<Vec<Bug>> = LazyLock::new(|| {
        let names = std::env::var("ALLMEND_PLANT").unwrap_or_default();
        let names = names.split(',').filter(|name| !name.is_empty());
        names.map(|name| name.parse().expect("$ALLMEND_PLANT")).collect()
    });
    #[cfg(feature = "sim")]
    if let Some(planted) = crate::sim::try_with(|world| world.planted.iter().any(|name| name == bug.name())) {
        return planted;
    }
    PLANTED.contains(&bug)
}

/// Whether a test has asked for this mistake to be made: in this build, never.
#[cfg(not(feature = "faults"))]
pub const fn planted(_: Bug) -> bool {
    false
}
