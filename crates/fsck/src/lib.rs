//! The `fsck` layer of Allmend.
