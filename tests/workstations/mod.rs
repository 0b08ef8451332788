//! File handles, and the servers through which workstations reach a volume. Needs root and the packages of `scripts/packages.txt`.

mod gateways;
mod handles;
mod open_files;
mod publishing;
