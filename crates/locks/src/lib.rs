//! The `locks` layer of Allmend.
