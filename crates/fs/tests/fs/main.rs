//! What the file system does, shown on small simulated clusters. Every test ends with a clean fsck.

mod advisory;
mod contents;
mod growth;
mod hindsight;
mod names;
mod ranges;
mod rig;
mod seams;
mod space;
