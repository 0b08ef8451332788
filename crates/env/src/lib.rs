//! The `env` layer of Allmend.
