//! The `torture` layer of Allmend.
