//! The earlier programs from which a cluster must be able to upgrade. `scripts/test` builds them from the history.

use std::path::PathBuf;

/// Release 0.2.0, the oldest that this one runs beside.
pub const OLDEST: &str = "c7713e51";

/// The last that speaks protocol 12.
pub const PREVIOUS: &str = "13624fb9";

/// The program of this `commit`. Without it, the test is noted as skipped.
pub fn release(commit: &str) -> Option<PathBuf> {
    let program = PathBuf::from(format!("{}/../tools/bin/allmend-{commit}", env!("CARGO_TARGET_TMPDIR")));
    if !program.exists() {
        allmend_env::skipped(&format!("there is no build of {commit}"));
    }
    program.exists().then_some(program)
}
