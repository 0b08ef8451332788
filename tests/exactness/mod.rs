//! No write is lost and no answer is wrong, whichever system call asks and however the node is confined.
//!
//! Each test is a scenario that counts its wrong answers, and a local file system gives none. Most are races, so they
//! are short by default. `ALLMEND_TEST_LONG=1` runs each for minutes, on every [kind](rig::Kind) of mount, and
//! `ALLMEND_TEST_KINDS=Ordinary,Local` chooses the kinds. Add `--nocapture` to see the counts of those that pass.

pub mod access;
mod appends;
mod attributes;
mod busy;
mod closing;
mod confirming;
mod copies;
mod copying;
mod crashes;
mod cuts;
mod fine_print;
mod flags;
mod foreign;
mod lock_waits;
mod lost_copies;
mod mappings;
mod names;
mod one_inode;
mod overlays;
mod pins;
mod privileges;
mod rare_calls;
mod refusals;
pub mod rig;
mod rights;
mod rings;
mod saving;
mod sizes;
mod sqlite;
mod strays;
mod syncing;
mod truncators;
mod unasked;
