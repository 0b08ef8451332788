//! Hooks for tests that aim faults. Without the feature `faults` they all compile to nothing.

#[cfg(feature = "faults")]
pub(crate) mod table;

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

/// Counts a rare path, so that a campaign of simulations can prove that it got there.
#[inline]
pub fn reached(path: &'static str) {
    #[cfg(feature = "sim")]
    crate::sim::try_with(|world| *world.reached.entry(path).or_default() += 1);
    let _ = path;
}

/// A deliberate mistake, planted to prove that the checkers would catch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Bug {
    /// Recover a node without fencing it.
    NoFencing,
    /// Answer from caches without a lease.
    NoLease,
    /// Return from `close` before the commit.
    CloseWithoutCommit,
    /// Commit a file's size before its data.
    SizeBeforeData,
    /// Replay blocks that the dead node had given away.
    ReplayOverReleased,
    /// Give a lock up without telling the kernel.
    NoInvalidation,
    /// Renew a lease that was declared void, without looking at the view.
    RenewUnawares,
}

impl Bug {
    /// Every bug that can be planted.
    pub const ALL: [Self; 7] = [
        Self::NoFencing,
        Self::NoLease,
        Self::CloseWithoutCommit,
        Self::SizeBeforeData,
        Self::ReplayOverReleased,
        Self::NoInvalidation,
        Self::RenewUnawares,
    ];

    /// Its name in `$ALLMEND_PLANT`.
    pub const fn name(self) -> &'static str {
        match self {
            Self::NoFencing => "no-fencing",
            Self::NoLease => "no-lease",
            Self::CloseWithoutCommit => "close-without-commit",
            Self::SizeBeforeData => "size-before-data",
            Self::ReplayOverReleased => "replay-over-released",
            Self::NoInvalidation => "no-invalidation",
            Self::RenewUnawares => "renew-unawares",
        }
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
        let known = || Self::ALL.map(Self::name).join(", ");
        let found = Self::ALL.into_iter().find(|bug| bug.name() == name);
        found.ok_or_else(|| format!("no bug is called `{name}`; choose from {}", known()))
    }
}

/// Whether a test has asked for this mistake to be made.
#[cfg(feature = "faults")]
pub fn planted(bug: Bug) -> bool {
    use std::sync::LazyLock;
    static PLANTED: LazyLock<Vec<Bug>> = LazyLock::new(|| {
        let names = std::env::var("ALLMEND_PLANT").unwrap_or_default();
        let names = names.split(',').filter(|name| !name.is_empty());
        names.map(|name| name.parse().expect("$ALLMEND_PLANT")).collect()
    });
    #[cfg(feature = "sim")]
    if let Some(planted) = crate::sim::try_with(|world| world.planted.contains(&bug)) {
        return planted;
    }
    PLANTED.contains(&bug)
}

/// Whether a test has asked for this mistake to be made: in this build, never.
#[cfg(not(feature = "faults"))]
pub const fn planted(_: Bug) -> bool {
    false
}
