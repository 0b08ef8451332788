//! What the file system does, shown on small simulated clusters. Every test ends with a clean fsck.

mod advisory;
mod age;
mod bad_sectors;
mod contents;
mod famine;
mod forgery;
mod formatting;
mod full_volume;
mod growth;
mod hindsight;
mod ledger;
mod losses;
mod names;
mod open_bugs;
mod owners;
mod prefetching;
mod read_errors;
mod rig;
mod runaways;
mod seams;
mod silent_nodes;
mod space;
mod thin;
mod thin_and_full;
mod transactions;
mod upgrades;
