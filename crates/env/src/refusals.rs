//! Settings under which a node cannot keep its promises.
//!
//! A fresh mount is refused. A running mount has jobs, which a refusal at a reload or a takeover would fail. So that goes
//! on, with an alert in the log, the metrics and `allmend top` for as long as this process lives.

use std::sync::Mutex;

static ALERTS: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// Fails with `reason` unless the mount `is_running`, in which case it [raises an alert](raise_alert).
pub fn refuse_unless_running<E: std::fmt::Display>(is_running: bool, reason: E) -> Result<(), E> {
    if !is_running {
        return Err(reason);
    }
    raise_alert(format!("{reason:#}"));
    Ok(())
}

/// Says that the mount runs with an unsafe setting. `reason` names it, and what to use instead. A repeat does nothing.
pub fn raise_alert(reason: String) {
    let mut alerts = ALERTS.lock().expect("no holder panics");
    if !alerts.contains(&reason) {
        tracing::error!("this mount goes on with an unsafe setting: {reason}");
        alerts.push(reason);
    }
}

/// The reasons of the alerts that this process has raised.
pub fn alerts() -> Vec<String> {
    ALERTS.lock().expect("no holder panics").clone()
}
