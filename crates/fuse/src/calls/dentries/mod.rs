//! Keeping the kernel's dentries true while other nodes make, move and remove names.

pub mod catching_up;
pub mod checks;
pub mod following;
pub mod gaps;
pub mod hiding;
pub mod losers;
pub mod moves;
pub mod recounts;
pub mod refusals;
pub mod removed;
pub mod repeats;
pub mod sightings;
pub mod trusted;
pub mod turns;
pub mod vacancies;
