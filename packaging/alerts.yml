# Prometheus rules, for a scrape job named "allmend". troubleshooting.md says what to do about each.
groups:
  - name: allmend
    rules:
      - alert: AllmendNodeDown
        expr: up{job="allmend"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node on {{ $labels.instance }} does not answer."}
      - alert: AllmendNodeRemounting
        expr: resets(allmend_mounted_seconds[30m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has mounted again more than twice in half an hour."}
      - alert: AllmendLeaseOut
        expr: allmend_lease_seconds == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write to the disk, and answers no call."}
      - alert: AllmendLeaseLapsing
        expr: increase(allmend_lease_lapses_total[10m]) > 3
        labels: {severity: warning}
        annotations: {summary: "The heartbeats of {{ $labels.instance }} keep being late."}
      - alert: AllmendRecoveryStuck
        expr: allmend_members_doubted > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has seen a suspected or dead node for over a minute."}
      - alert: AllmendLockWaitLong
        expr: allmend_lock_longest_wait_seconds > 30
        labels: {severity: critical}
        annotations: {summary: "A call on {{ $labels.instance }} has waited over 30 s for a lock."}
      - alert: AllmendIoErrors
        expr: increase(allmend_io_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Calls on {{ $labels.instance }} fail with I/O errors."}
      - alert: AllmendDamagedData
        expr: increase(allmend_checksum_failures_total[1d]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has read data that fails its checksum. Its log names the file."}
      - alert: AllmendScrubFoundDamage
        expr: increase(allmend_scrub_findings_total[1d]) > 0
        labels: {severity: critical}
        annotations: {summary: "A scrub on {{ $labels.instance }} has found damage."}
      - alert: AllmendDiskSlow
        expr: rate(allmend_disk_small_write_seconds_total[5m]) > 0.01 * rate(allmend_disk_small_writes_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Small writes of {{ $labels.instance }} take the disk over 10 ms."}
      - alert: AllmendVolumeFilling
        expr: min(allmend_volume_free_bytes / allmend_volume_size_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A volume is over 90% full."}
      - alert: AllmendDiskReconnecting
        expr: increase(allmend_disk_reconnects_total[10m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps losing its connection to the disk."}
      - alert: AllmendDiskPathDown
        expr: allmend_disk_paths_ready < allmend_disk_paths
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has lost a path to the disk."}
      - alert: AllmendJournalFull
        expr: rate(allmend_journal_full_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Changes on {{ $labels.instance }} wait for room in the journal."}
      - alert: AllmendQuotaUsedUp
        expr: increase(allmend_quota_refusals_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Jobs on {{ $labels.instance }} are refused because a quota is used up."}
      - alert: AllmendSpaceShort
        expr: increase(allmend_space_shortages_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} finds the volume or the storage behind it full, or nearly so."}
      - alert: AllmendStrangers
        expr: increase(allmend_peer_strangers_total[10m]) > 10
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is called by something that is not one of its peers."}
      - alert: AllmendUnsafeSetting
        expr: allmend_unsafe_settings > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} runs with a setting that a fresh mount would refuse."}
