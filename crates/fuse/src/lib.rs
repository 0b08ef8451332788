//! The `fuse` layer of Allmend.
