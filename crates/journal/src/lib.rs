//! The `journal` layer of Allmend.
