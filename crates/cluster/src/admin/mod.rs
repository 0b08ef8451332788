//! What the administrator's commands do to a volume without being members.

pub(crate) mod check_disk;
pub(crate) mod exclusive;
pub(crate) mod fence;
pub(crate) mod mend;
pub(crate) mod mkfs;
pub(crate) mod mount_trials;
pub(crate) mod mounted;
pub(crate) mod status;
