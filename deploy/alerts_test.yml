# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover pages nobody, but a grid that stays read-only does
    interval: 15s
    input_series:
      - {series: 'twinfs_writable{instance="a"}', values: "1 1 0+0x20"}
      - {series: 'twinfs_writable{instance="b"}', values: "0 0 0 1 1 1 0+0x16"}
    alert_rule_test:
      - {eval_time: 30s, alertname: TwinfsReadOnly}
      - {eval_time: 75s, alertname: TwinfsReadOnly}
      - eval_time: 3m
        alertname: TwinfsReadOnly
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No metadata server takes writes.
              runbook: docs/runbook.md#writes-are-refused

  - name: one server's word of a conflict pages at once
    interval: 15s
    input_series:
      - {series: 'twinfs_history_conflict{instance="a"}', values: "0 0 1 1"}
      - {series: 'twinfs_history_conflict{instance="b"}', values: "0 0 0 0"}
    alert_rule_test:
      - {eval_time: 15s, alertname: TwinfsTwoHistories}
      - eval_time: 30s
        alertname: TwinfsTwoHistories
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The sites have different histories. Both are kept, and writes are refused until an operator chooses one.
              runbook: docs/runbook.md#the-sites-have-different-histories

  - name: only the primary's word on the mode counts
    interval: 15s
    input_series:
      - {series: 'twinfs_writable{instance="a"}', values: "1+0x20"}
      - {series: 'twinfs_sites_in_sync{instance="a"}', values: "2+0x8 1+0x11"}
      - {series: 'twinfs_writable{instance="b"}', values: "0+0x20"}
      - {series: 'twinfs_sites_in_sync{instance="b"}', values: "1+0x20"}
    alert_rule_test:
      - {eval_time: 2m, alertname: TwinfsSingleSite}
      - eval_time: 4m
        alertname: TwinfsSingleSite
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: Saves reach only one site.
              runbook: docs/runbook.md#a-site-dies

  - name: a long catch-up is not stuck until it stops
    interval: 1m
    input_series:
      - {series: twinfs_underreplicated_files, values: "9000-100x40 5000+0x40"}
      - {series: twinfs_single_site_files, values: "9000-100x40 5000+0x40"}
      - {series: twinfs_sites_in_sync, values: "2+0x80"}
    alert_rule_test:
      - {eval_time: 60m, alertname: TwinfsCatchUpStuck}
      - eval_time: 75m
        alertname: TwinfsCatchUpStuck
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The list of missing copies has not shrunk in half an hour.
              runbook: docs/runbook.md#a-store-dies-hangs-fills-or-corrupts-a-block

  - name: a disk that fails now and then raises one steady alert
    interval: 1m
    input_series:
      - {series: 'twinfs_disk_fault{instance="a",kind="failing"}', values: "0 1 0 0 1 0+0x10"}
      - {series: 'twinfs_disk_fault{instance="a",kind="full"}', values: "0+0x15"}
    alert_rule_test:
      - {eval_time: 30s, alertname: TwinfsDiskFault}
      - eval_time: 3m
        alertname: TwinfsDiskFault
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, kind: failing}
            exp_annotations:
              summary: "The disk of a is failing, or has just been; `twinfs status` says more."
              runbook: docs/runbook.md#a-disk-fails-fills-or-turns-read-only
      - {eval_time: 12m, alertname: TwinfsDiskFault}

  - name: a scrub is overdue only once it has missed its period
    interval: 1m
    input_series:
      - {series: 'twinfs_store_scrub_age_seconds{instance="a"}', values: "172800 259200"}
      - {series: 'twinfs_store_scrub_period_seconds{instance="a"}', values: "86400 86400"}
    alert_rule_test:
      - {eval_time: 0m, alertname: TwinfsScrubOverdue}
      - eval_time: 1m
        alertname: TwinfsScrubOverdue
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "a has copies that have not been read for 3d 0h 0m 0s."
              runbook: docs/runbook.md#a-stores-disk-is-faulty-or-damaged

  - name: a spent allowance is reported once it has lasted, whichever server counts it
    interval: 5m
    input_series:
      - {series: 'twinfs_projects_over_snapshot_allowance{instance="a"}', values: "2 0 0"}
      - {series: 'twinfs_projects_over_snapshot_allowance{instance="b"}', values: "0 2 2"}
    alert_rule_test:
      - {eval_time: 5m, alertname: TwinfsSnapshotsCutBack}
      - eval_time: 10m
        alertname: TwinfsSnapshotsCutBack
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "Snapshots are cut back in 2 of the projects, whose allowance is spent."
              runbook: docs/runbook.md#a-projects-snapshots-are-cut-back

  - name: a store that stays slow is named, and one that was slow for a minute is not
    interval: 1m
    input_series:
      - {series: 'twinfs_store_slow{instance="a", store="s1"}', values: "0+0x15 1+0x20"}
      - {series: 'twinfs_store_slow{instance="a", store="s2"}', values: "0+0x25 1 0+0x9"}
    alert_rule_test:
      - {eval_time: 20m, alertname: TwinfsStoreSlow}
      - eval_time: 32m
        alertname: TwinfsStoreSlow
        exp_alerts:
          - exp_labels: {severity: ticket, store: s1}
            exp_annotations:
              summary: s1 is far slower than the other stores at its site.
              runbook: docs/runbook.md#a-store-is-slow
