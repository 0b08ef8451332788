//! The switch that keeps snapshots and volumes of several LUNs out of the program that ships.
//!
//! Each changes the format, and a released format must open for ever. So only a test build makes such a volume, until they
//! have been through as many faults as the rest. `journal/decisions/snapshots.md` and `several-luns.md` say what each gains.

use anyhow::{Result, ensure};

pub const SNAPSHOTS: &str = "snapshots";
pub const SEVERAL_LUNS: &str = "volumes of several LUNs";

/// Refuses `what`, unless this is a test build.
pub fn expect_test_build(what: &str) -> Result<()> {
    ensure!(allmend_env::HAS_FAULTS, "{what} are unfinished, and only for tests");
    Ok(())
}
