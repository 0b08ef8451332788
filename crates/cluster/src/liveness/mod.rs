//! Proving that this node lives, and what that proof is worth.
//!
//! Each `heartbeat` renews the node's `lease`, its right to answer from its caches. Once a silent node's
//! lease is out, the others can declare it `void` without fencing the node. All of this bears on safety.

pub(crate) mod heartbeat;
pub(crate) mod lease;
pub(crate) mod void;
