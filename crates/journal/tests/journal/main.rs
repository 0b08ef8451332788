//! The journal against the real target, in the simulator.

mod cases;
mod faults;
mod model;
mod rig;
mod workload;
