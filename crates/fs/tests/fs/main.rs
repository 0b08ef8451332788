//! What the file system does, shown on small simulated clusters. Every test ends with a clean fsck.

mod advisory;
mod age;
mod bad_sectors;
mod contents;
mod famine;
mod farm;
mod first_contents;
mod forgery;
mod formatting;
mod growth;
mod hindsight;
mod losses;
mod names;
mod owners;
mod prefetching;
mod quotas;
mod rig;
mod runaways;
mod seams;
mod silent_nodes;
mod slot_list;
mod space;
mod streams;
mod thin;
mod upgrades;
