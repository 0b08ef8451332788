//! The `cluster` layer of Allmend.
