//! What `/proc` shows of the programs that call: their credentials, their state and their system calls.

pub mod checks;
pub mod copiers;
pub mod descriptors;
pub mod dialects;
pub mod futexes;
pub mod groups;
pub mod holders;
mod kept;
pub mod priority;
pub mod procfs;
pub mod programs;
pub mod purposes;
pub mod submissions;
pub mod syscall;
pub mod writers;
