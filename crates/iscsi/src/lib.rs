//! The `iscsi` layer of Allmend.
