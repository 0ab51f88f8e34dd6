# Prometheus alert rules for one twinfs grid, whose nodes are scraped as the job
# "twinfs". Each runbook is a heading in docs/runbook.md.
# The severity is "page" if someone must act at once, and otherwise "ticket".
groups:
  - name: twinfs
    rules:
      - alert: TwinfsReadOnly
        expr: absent(twinfs_writable == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No metadata server takes writes.
          runbook: docs/runbook.md#writes-are-refused
      - alert: TwinfsTwoHistories
        expr: max(twinfs_history_conflict) == 1
        labels: {severity: page}
        annotations:
          summary: The sites have different histories. Both are kept, and writes are refused until an operator chooses one.
          runbook: docs/runbook.md#the-sites-have-different-histories
      - alert: TwinfsSingleSite
        expr: twinfs_sites_in_sync == 1 and twinfs_writable == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Saves reach only one site.
          runbook: docs/runbook.md#a-site-dies
      - alert: TwinfsTooFewStores
        expr: twinfs_stores_suffice == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Saves fail, as a site that they must reach has too few stores that are running and have room.
          runbook: docs/runbook.md#all-of-a-sites-stores-die
      - alert: TwinfsFilesUnreachable
        expr: max(twinfs_unreachable_files) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} files cannot be read."
          runbook: docs/runbook.md#the-lease-holder-dies-before-the-other-site-has-all-contents
      - alert: TwinfsMetadataDiskFull
        expr: twinfs_metadata_full == 1
        labels: {severity: page}
        annotations:
          summary: A metadata server that cannot be spared has room only for deletions, so new files are refused.
          runbook: docs/runbook.md#a-disk-fails-fills-or-turns-read-only
      - alert: TwinfsDiskFault
        # A disk that fails again whenever its node comes back is at fault only part of the time.
        expr: max_over_time(twinfs_disk_fault[5m]) == 1
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $labels.kind }}, or has just been; `twinfs status` says more."
          runbook: docs/runbook.md#a-disk-fails-fills-or-turns-read-only
      - alert: TwinfsMetadataDamaged
        expr: twinfs_damaged_databases > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found its metadata damaged, and set it aside; check its disk."
          runbook: docs/runbook.md#a-disk-fails-fills-or-turns-read-only
      - alert: TwinfsCatchUpStuck
        expr: >-
          min_over_time(twinfs_underreplicated_files[30m]) >= twinfs_underreplicated_files offset 30m > 0
          and min_over_time(twinfs_sites_in_sync[30m]) == 2
          and twinfs_single_site_files > 0
        labels: {severity: ticket}
        annotations:
          summary: The list of missing copies has not shrunk in half an hour.
          runbook: docs/runbook.md#a-store-dies-hangs-fills-or-corrupts-a-block
      - alert: TwinfsNodeDown
        expr: up{job="twinfs"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbook.md#first
      - alert: TwinfsNodeNotReady
        expr: twinfs_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is running but not ready; its /readyz says why."
          runbook: docs/runbook.md#first
      - alert: TwinfsVoterUnheard
        expr: twinfs_voter_heard == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $labels.voter }}."
          runbook: docs/runbook.md#one-sites-path-to-the-witness-is-cut
      - alert: TwinfsBug
        expr: increase(twinfs_panics_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} met a bug, and failed some work or stepped aside; its log has the stack."
          runbook: docs/runbook.md#a-server-meets-a-bug
      - alert: TwinfsFailingOverOften
        expr: max(changes(twinfs_epoch[30m])) > 4
        labels: {severity: ticket}
        annotations:
          summary: The primary has changed {{ $value }} times in half an hour.
          runbook: docs/runbook.md#loss-a-full-link-busy-processors-or-a-stepped-clock
      - alert: TwinfsJournalBehind
        expr: twinfs_journal_lag_max_seconds > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.follower }} keeps falling over 50 ms behind, and saves wait for it."
          runbook: docs/runbook.md#loss-a-full-link-busy-processors-or-a-stepped-clock
      - alert: TwinfsStoreFilling
        expr: twinfs_store_free_bytes / twinfs_store_capacity_bytes < 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left."
          runbook: docs/runbook.md#a-store-dies-hangs-fills-or-corrupts-a-block
      - alert: TwinfsStoreSlow
        expr: max by (store) (avg_over_time(twinfs_store_slow[15m])) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.store }} is far slower than the other stores at its site."
          runbook: docs/runbook.md#a-store-is-slow
      - alert: TwinfsDamagedCopies
        expr: increase(twinfs_store_damaged_copies_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damaged copies; check its disk."
          runbook: docs/runbook.md#a-store-dies-hangs-fills-or-corrupts-a-block
      - alert: TwinfsQuarantine
        expr: twinfs_store_quarantined_files > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has set aside files that it could not account for."
          runbook: docs/runbook.md#a-stores-disk-is-faulty-or-damaged
      - alert: TwinfsScrubOverdue
        # The oldest check is from the start of the last pass, so it is up to two periods old.
        expr: twinfs_store_scrub_age_seconds > 2.5 * (twinfs_store_scrub_period_seconds > 0)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has copies that have not been read for {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#a-stores-disk-is-faulty-or-damaged
      - alert: TwinfsSnapshotsCutBack
        expr: max(twinfs_projects_over_snapshot_allowance) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Snapshots are cut back in {{ $value }} of the projects, whose allowance is spent."
          runbook: docs/runbook.md#a-projects-snapshots-are-cut-back
      - alert: TwinfsCredentialExpiring
        expr: twinfs_credential_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The credential of {{ $labels.instance }} ends within two weeks.
          runbook: docs/runbook.md#a-credential-is-about-to-end
