//! The `disk` layer of Allmend.
