//! What `mkfs`, `fsck` and `status` do to the cluster's sectors without being members.

pub(crate) mod exclusive;
pub(crate) mod mend;
pub(crate) mod mkfs;
pub(crate) mod status;
