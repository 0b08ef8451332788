//! The `bench` layer of Allmend.
