//! What every request passes, whatever it asks: its sender, its signals, its retries and the counters.

pub mod behind;
pub mod busiest;
pub mod caller;
pub mod in_a_row;
pub mod interrupts;
pub mod leaving;
pub mod meters;
pub mod offers;
pub mod own;
pub mod read_only;
pub mod retries;
