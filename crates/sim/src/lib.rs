//! The `sim` layer of Allmend.
