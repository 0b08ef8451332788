# For `promtool test rules`: an ordinary recovery wakes nobody, and one that does not end does.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'allmend_members_doubted{instance="quick"}', values: 0 1 1 0 0 0 0 0 0}
      - {series: 'allmend_members_doubted{instance="stuck"}', values: 0 1 1 1 1 1 1 1 1}
      - {series: 'allmend_lease_seconds{instance="quick"}', values: 0.4 0 0.4 0.4 0 0.4 0.4 0.4 0}
      - {series: 'allmend_lease_seconds{instance="stuck"}', values: 0.4 0.4 0.4 0.4 0 0 0 0 0}
    alert_rule_test:
      - eval_time: 2m
        alertname: AllmendRecoveryStuck
        exp_alerts:
          - exp_labels: {instance: stuck, severity: critical}
            exp_annotations: {summary: stuck has seen a suspected or dead node for over a minute.}
      - eval_time: 2m
        alertname: AllmendLeaseOut
        exp_alerts:
          - exp_labels: {instance: stuck, severity: critical}
            exp_annotations: {summary: "stuck cannot write to the disk, and answers no call."}
