//! Becoming a member and ceasing to be one.
//!
//! A process first registers a key and starts to beat (`registrant`). It then claims a slot and enters the
//! view (`join`). Who has which slot is written in the slots' control sectors (`slots`).

pub(crate) mod join;
pub(crate) mod registrant;
pub(crate) mod slots;
