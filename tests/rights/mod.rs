//! What a user may do, and what he cannot do to others.

mod crowding;
mod permissions;
mod security;
