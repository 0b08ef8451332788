//! The failure detector: who is suspected, and who is given up for dead.
//!
//! Start with `watch`. Each member watches its neighbours on a `ring`, and counts their `silence` on a `clock`
//! that stops while its own disk I/O does. `dark` shortens the wait for a machine without power, and
//! `partition` decides between nodes that live but cannot reach each other.
//!
//! A mistake here costs time, or one node's mount. It never costs a right answer.

pub(crate) mod clock;
pub(crate) mod dark;
pub(crate) mod partition;
pub(crate) mod ring;
pub(crate) mod silence;
pub(crate) mod watch;
