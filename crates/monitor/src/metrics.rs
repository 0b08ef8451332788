//! A node's counters in Prometheus's text format.
//!
//! Dashboards and alerts depend on these names, so they are listed here and not derived from the
//! layers' own counters, which are free to change. A name that ends in `_total` is a counter.

use allmend_fs::QuotaReport;
use serde_json::{Value, json};

use crate::latency::{Histogram, Latencies};

/// The name, where the value is among the node's counters, and the help. A name with a label in
/// braces has one series for each field of an object.
#[rustfmt::skip]
const METRICS: &[(&str, &str, &str)] = &[
    ("mounted_seconds", "/node/mounted_seconds", "How long this incarnation has been mounted."),
    ("unsafe_settings", "/node/unsafe_settings", "Settings that a fresh mount would refuse. The log and `allmend top` name them."),
    ("volume_size_bytes", "/capacity/size_bytes", "The space that the volume has for files."),
    ("volume_free_bytes", "/capacity/free_bytes", "How much of it was free a few seconds ago."),
    ("volume_files", "/capacity/files", "The files and directories on the volume."),
    ("calls_total{call}", "/fuse/calls", "Requests from the kernel. What it answers from its caches is not seen."),
    ("calls_in_progress", "/fuse/unanswered", "Requests from the kernel that are not answered yet."),
    ("io_errors_total", "/fuse/io_errors", "Requests that failed with EIO, for a disk error or corrupt metadata."),
    ("checksum_failures_total", "/fs/checksum_failures", "Reads that met data which fails its checksum."),
    ("scrub_findings_total", "/fs/scrub_findings", "Pieces of damage that scrubs on this node have found."),
    ("open_files", "/fs/open_files", "Files that are open on this node."),
    ("cached_inodes", "/fs/cached_inodes", "Inodes in this node's cache."),
    ("orphans", "/fs/orphans", "Deleted files whose space this node has yet to free."),
    ("space_shortages_total", "/fs/space_shortages", "Times that all nodes were asked for their spare space, or a thin disk had no storage."),
    ("quota_used_bytes{path}", "/quotas/bytes", "What each tree with a quota held a few seconds ago."),
    ("quota_used_files{path}", "/quotas/files", "The same in files."),
    ("quota_limit_bytes{path}", "/quotas/bytes_limit", "What it may hold, if that is limited."),
    ("quota_limit_files{path}", "/quotas/files_limit", "The same in files."),
    ("quota_refusals_total", "/fs/quota_refusals", "Requests that failed with EDQUOT."),
    ("quota_polls_total", "/fs/quota_polls", "Times that this node asked all others what they use of a quota."),

    ("lock_hits_total", "/locks/hits", "Locks that were taken at once."),
    ("lock_waits_total", "/locks/waits", "Locks that had to be waited for."),
    ("lock_long_waits_total", "/locks/long_waits", "Waits that were logged for taking over three seconds."),
    ("lock_handoffs_total", "/locks/handoffs", "Locks given up to another node."),
    ("lock_evictions_total", "/locks/evictions", "Locks given up unasked."),
    ("locks_cached", "/locks/cached", "Locks that this node holds."),
    ("lock_waiters", "/node/waiting", "Callers that are waiting for a lock."),
    ("lock_longest_wait_seconds", "/node/longest_wait_seconds", "How long the first of them has waited."),

    ("journal_transactions_total", "/journal/transactions", "Transactions logged."),
    ("journal_commits_total", "/journal/commits", "Writes to the journal."),
    ("journal_committed_bytes_total", "/journal/committed_bytes", "Bytes in those writes."),
    ("journal_checkpoints_total", "/journal/checkpoints", "Checkpoints finished."),
    ("journal_full_total", "/journal/waits_for_room", "Transactions that had to wait for room in the journal."),
    ("journal_used_bytes", "/journal/used_bytes", "How much a replay would read."),
    ("journal_capacity_bytes", "/journal/capacity_bytes", "The size of the journal."),

    ("lease_seconds", "/node/lease_seconds", "What is left of the lease. At zero the node answers no call."),
    ("lease_lapses_total", "/cluster/lease_lapses", "Times that the lease ran out before it was renewed."),
    ("leases_voided_total", "/cluster/leases_voided", "Times that the others passed over what this node had only read."),
    ("heartbeats_total", "/cluster/heartbeats", "Heartbeats written to the disk."),
    ("members", "/node/members", "Nodes in the cluster."),
    ("members_doubted", "/node/doubted_members", "Those that are suspected, or are being recovered."),
    ("suspected_total", "/cluster/suspicions_cleared", "Times that this node was suspected, and cleared itself."),
    ("recoveries_total", "/cluster/recoveries", "Dead nodes that this one has recovered."),
    ("peer_messages_sent_total", "/cluster/messages_sent", "Messages to other nodes."),
    ("peer_sent_bytes_total", "/cluster/bytes_sent", "Bytes to other nodes."),
    ("peer_strangers_total", "/cluster/strangers", "Callers dropped for a wrong secret or protocol version."),

    ("disk_commands_total", "/disk/commands", "Commands to the disk."),
    ("disk_read_bytes_total", "/disk/read_bytes", "Bytes read from the disk."),
    ("disk_written_bytes_total", "/disk/written_bytes", "Bytes written to the disk."),
    ("disk_small_reads_total", "/disk/read_latency/count", "Reads of up to 64 KiB, heartbeats included."),
    ("disk_small_read_seconds_total", "/disk/read_latency/seconds", "The time that they took."),
    ("disk_small_writes_total", "/disk/write_latency/count", "Writes of up to 64 KiB, heartbeats included."),
    ("disk_small_write_seconds_total", "/disk/write_latency/seconds", "The time that they took to become durable."),
    ("disk_full_total", "/disk/refusals_for_space", "Commands that a thin disk refused for lack of storage."),
    ("disk_retries_total", "/disk/retries", "Commands that had to be sent again."),
    ("disk_reconnects_total", "/disk/reconnects", "Logins to the disk after a path's first."),
    ("disk_failovers_total", "/disk/failovers", "Times that a lost path was fenced from another, and its writes sent again."),
    ("disk_resets_total", "/disk/resets", "Times that this node reset the disk, to prove that a fenced path's writes had ended."),
    ("disk_paths", "/node/paths", "The paths to the disk that this node knows."),
    ("disk_paths_ready", "/node/ready_paths", "Those that carry commands, or stand by to."),
    ("lun_commands_total{lun}", "/luns/commands", "Commands for each of the volume's LUNs."),
    ("lun_read_bytes_total{lun}", "/luns/read_bytes", "Bytes read from it."),
    ("lun_written_bytes_total{lun}", "/luns/written_bytes", "Bytes written to it."),
    ("lun_small_reads_total{lun}", "/luns/read_latency_count", "Its reads of up to 64 KiB."),
    ("lun_small_read_seconds_total{lun}", "/luns/read_latency_seconds", "The time that they took."),
    ("lun_small_writes_total{lun}", "/luns/write_latency_count", "Its writes of up to 64 KiB."),
    ("lun_small_write_seconds_total{lun}", "/luns/write_latency_seconds", "The time that they took to become durable."),
    ("disk_path_active{portal}", "/node/active_paths", "Whether the path carries commands."),
];

pub(crate) fn render(stats: &Value) -> String {
    let (volume, id, version) = (&stats["node"]["volume"], &stats["node"]["id"], env!("CARGO_PKG_VERSION"));
    let mut lines = heading("node_info", "Which volume this is, and which incarnation.").to_vec();
    lines.push(format!("allmend_node_info{{volume={volume},node={id},version=\"{version}\"}} 1"));
    for &(name, pointer, help) in METRICS {
        let (name, label) = name.trim_end_matches('}').split_once('{').unwrap_or((name, ""));
        lines.extend(heading(name, help));
        match stats.pointer(pointer) {
            Some(Value::Number(value)) => lines.push(format!("allmend_{name} {value}")),
            Some(Value::Object(fields)) => {
                lines.extend(fields.iter().map(|(field, value)| {
                    format!("allmend_{name}{{{label}=\"{}\"}} {value}", escaped(field))
                }))
            }
            _ => {}
        }
    }
    lines.extend(latencies(&Latencies::of(stats)));
    lines.join("\n") + "\n"
}

/// The figures of `quotas`, each by its path if the page `shows_paths`, or else by `#` and its number.
pub(crate) fn of_quotas(quotas: &[QuotaReport], shows_paths: bool) -> Value {
    let label = |it: &QuotaReport| {
        it.path.clone().map(|path| if shows_paths { path } else { format!("#{}", it.id.number()) })
    };
    let by_path = |figure: fn(&QuotaReport) -> Option<u64>| {
        Value::from_iter(quotas.iter().filter_map(|quota| Some((label(quota)?, figure(quota)?))))
    };
    json!({
        "bytes": by_path(|quota| Some(quota.bytes())),
        "files": by_path(|quota| Some(quota.files())),
        "bytes_limit": by_path(QuotaReport::bytes_limit),
        "files_limit": by_path(|quota| quota.limits.files),
    })
}

/// The figures of each LUN, by its index. `disk` has those of all.
pub(crate) fn of_luns(disk: &Value) -> Value {
    const FIGURES: [&str; 7] = [
        "commands",
        "read_bytes",
        "written_bytes",
        "read_latency/count",
        "read_latency/seconds",
        "write_latency/count",
        "write_latency/seconds",
    ];
    let luns =
        disk["luns"].as_array().filter(|luns| !luns.is_empty()).map_or(std::slice::from_ref(disk), |it| it);
    let by_lun = |figure: &str| {
        let of = |(index, lun): (usize, &Value)| {
            Some((index.to_string(), lun.pointer(&format!("/{figure}"))?.clone()))
        };
        (figure.replace('/', "_"), Value::from_iter(luns.iter().enumerate().filter_map(of)))
    };
    Value::from_iter(FIGURES.map(by_lun))
}

/// As the value of a label.
fn escaped(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

fn latencies(Latencies { bounds_seconds, calls }: &Latencies) -> Vec<String> {
    const NAME: &str = "allmend_call_duration_seconds";
    let mut lines = vec![
        format!("# HELP {NAME} How long the node took to answer requests from the kernel."),
        format!("# TYPE {NAME} histogram"),
    ];
    for (call, Histogram { counts, sum_seconds }) in calls {
        let mut total = 0;
        for (bound, count) in bounds_seconds.iter().map(f64::to_string).chain(["+Inf".into()]).zip(counts) {
            total += count;
            lines.push(format!("{NAME}_bucket{{call=\"{call}\",le=\"{bound}\"}} {total}"));
        }
        lines.push(format!("{NAME}_sum{{call=\"{call}\"}} {sum_seconds}"));
        lines.push(format!("{NAME}_count{{call=\"{call}\"}} {total}"));
    }
    lines
}

fn heading(name: &str, help: &str) -> [String; 2] {
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    [format!("# HELP allmend_{name} {help}"), format!("# TYPE allmend_{name} {kind}")]
}
