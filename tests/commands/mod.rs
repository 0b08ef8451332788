//! Each command, as an administrator meets it.

mod as_typed;
mod check_disk;
mod check_node;
mod disk;
mod fsck;
mod growing;
mod installing;
mod luns;
mod measuring;
mod mounting;
mod other_target;
mod quotas;
pub mod scrub;
mod snapshots;
mod status;
mod torture;
mod trash;
mod unmounting;
mod watching;
mod ways_to_mount;
mod wrong_disk;
