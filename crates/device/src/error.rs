//! What a command can fail with. Anything that waiting may cure is retried and never appears here.

/// The result of a command.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a command, or the first connection, failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A reservation conflict: this initiator was preempted, or never registered. Also what a session
    /// answers in the disk's place, once the reservation that it relies on is lost.
    #[error("the disk refuses this node's writes: it has been fenced, or never registered")]
    Fenced,
    /// The disk failed the command at every attempt. A write may have landed in part.
    #[error("the disk reports an I/O error ({0}); check the array's own log")]
    Medium(String),
    /// A thin disk has no room behind it. A write may have landed in part.
    #[error("the storage behind the thin disk is full; free some space there")]
    NoSpace,
    /// The disk does not know the command, or finds fault with it.
    #[error("the disk rejected a command ({0})")]
    Rejected(String),
    /// The disk's table of registrations is full, or the list from which a fencer would have to learn this one's name.
    #[error(
        "the disk has too many registrations to take another; unmount a node, or raise the array's limit"
    )]
    TooManyRegistrations,
    /// The caller asked for something that cannot be sent.
    #[error("invalid request to the disk: {0}")]
    Invalid(String),
    /// The text does not say where a disk is.
    #[error("`{0}` is not a disk's URL; write iscsi://HOST:PORT[,HOST:PORT][/TARGET/LUN]")]
    NotAUrl(String),
    /// The portals of one URL lead to these LUNs.
    #[error("its portals lead to different LUNs: {0}; a URL names one LUN, so take out the wrong portal")]
    DifferentLuns(String),
    /// The disk's logical sectors have this many bytes.
    #[error(
        "sectors of {0} bytes are not supported yet; use a LUN with logical sectors of 512 bytes (512n or 512e)"
    )]
    SectorSize(u64),
    /// The disk's answer makes no sense.
    #[error("the disk broke the protocol: {0}")]
    Protocol(String),
    /// The first connection or login failed.
    #[error("cannot use the disk at {0}")]
    Connect(String),
    /// One of a volume's LUNs is missing, or is not the right one. The text names it, and says what to do.
    #[error("{0}")]
    Lun(String),
    /// The session was closed. A command that was in flight may have happened.
    #[error("the session with the disk is closed")]
    Closed,
}
