//! Prints a simulation's log with virtual time and host on each line, if `$ALLMEND_SIM_LOG` asks.

use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

struct TimeAndHost;

impl FormatTime for TimeAndHost {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        let stamp = super::try_with(|world| (world.now as f64 / 1e9, world.host().name.clone()));
        stamp.map_or(Ok(()), |(seconds, host)| write!(writer, "{seconds:11.6} {host:<8}"))
    }
}

pub(super) fn start() -> Option<DefaultGuard> {
    std::env::var("ALLMEND_SIM_LOG").ok().map(|filter| start_with(&filter))
}

pub(super) fn start_with(filter: &str) -> DefaultGuard {
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(TimeAndHost).with_ansi(false);
    tracing::subscriber::set_default(log.with_test_writer().finish())
}
