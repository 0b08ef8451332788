//! The `fs` layer of Allmend.
