//! The `format` layer of Allmend.
