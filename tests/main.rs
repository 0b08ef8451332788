//! The tests of the whole system: the real program, real processes and real mounts. They need root.

mod coherence;
mod commands;
mod common;
mod costs;
mod exactness;
mod formats;
mod layout;
mod open_bugs;
mod posix;
mod recovery;
mod rejoining;
mod rights;
mod timeouts;
mod workstations;
