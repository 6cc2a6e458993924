# Example alerts. They expect every node as a target with the labels `site` and `instance`,
# in a job with `honor_labels: true`, so that a commit node's gauges keep the site that they describe.
# A scrape needs a reader's token (authorization.credentials_file) and the
# fleet CA (tls_config.ca_file).
groups:
  - name: oxbow-commit-group
    rules:
      - alert: OxbowNoCommitLeader
        expr: absent(oxbow_node_leader{site="hq"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The commit group has no leader. Sites stay writable, and no write gets a verdict.
      - alert: OxbowCommitGroupDegraded
        expr: sum(oxbow_node_ready{site="hq"}) < 5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} commit nodes are ready. A restarted member needs three others to rejoin.
      - alert: OxbowNoQuorumMargin
        expr: sum(oxbow_node_ready{site="hq"}) == 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Only three commit nodes are ready. One more failure or restart stops all verdicts.
      - alert: OxbowCompactionBehind
        expr: oxbow_commit_compaction_debt_bytes > 8 * 2^30
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Compaction on {{ $labels.instance }} lags, and will throttle backlogs.

  - name: oxbow-witnesses
    rules:
      - alert: OxbowWaitingForWitnesses
        expr: max(oxbow_commit_waiting_for_witnesses) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No write gets a verdict, because two witnesses do not answer or sync. Bring them back, or run `oxbow admin suspend-protection`.
      - alert: OxbowUnprotected
        expr: max(oxbow_commit_unprotected) == 1
        labels: {severity: page}
        annotations:
          summary: Verdicts do not wait for the witnesses, or those lack commits since the newest backup. Losing the commit nodes' disks now would lose writes.
      - alert: OxbowNoWitnesses
        expr: min(oxbow_node_topology_witnesses{site="hq"}) == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: A commit node's topology has no witnesses. Either its file is outdated, or losing the commit nodes' disks would lose writes.
      - alert: OxbowWitnessUnavailable
        expr: max(oxbow_commit_unavailable_witnesses) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} witnesses do not count. The leader's status has the state of each."
      - alert: OxbowWitnessFull
        expr: oxbow_witness_full == 1 or oxbow_witness_log_bytes > 0.9 * oxbow_witness_max_log_bytes
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is full or nearly so. It truncates only behind the oldest scheduled backup."
      - alert: OxbowWitnessNeedsBackup
        expr: max(oxbow_commit_witness_needs_backup) == 1
        for: 1h
        labels: {severity: page}
        annotations:
          summary: A witness lacks entries after the newest backup, or is nearly full, and no backup has ended that.
      - alert: OxbowGroupFenced
        expr: oxbow_commit_fenced == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} belongs to a group that a restore has replaced, or that has lost entries."

  - name: oxbow-sites
    rules:
      - alert: OxbowSiteOnOneDisk
        expr: oxbow_site_alone == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches no peer, so new writes are on one disk only."
      - alert: OxbowSiteDisconnected
        expr: max by (site) (oxbow_site_connected) == 0 or max by (site) (up{site!~"hq|witness|"}) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} has had no uplink for 30 minutes."
      - alert: OxbowBacklogNotDraining
        expr: >
          max by (site) (oxbow_site_oldest_write_age_seconds) > 300
          and max by (site) (oxbow_site_connected) == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} is connected, yet a write has waited {{ $value | humanizeDuration }} for its verdict."
      - alert: OxbowSlowAcknowledgements
        expr: >
          histogram_quantile(0.99, sum by (site, le)
          (rate(oxbow_http_acknowledgement_seconds_bucket{site!="hq"}[5m]))) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: More than 1% of the writes at {{ $labels.site }} take over 20 ms.

  - name: oxbow-nodes
    rules:
      - alert: OxbowNodeNotReady
        expr: oxbow_node_ready == 0 or (up == 0 and on (site) max by (site) (up) == 1)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or has not caught up."
      - alert: OxbowDigestMismatch
        expr: increase(oxbow_digest_mismatches_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: Committed records of {{ $labels.instance }} differ from a commit node's. Its log names the partition.
      # A repair happens at a start, so the counter is already 1 at the first scrape and never increases.
      - alert: OxbowNodeRepaired
        expr: >
          (oxbow_site_repairs_total > 0 or oxbow_commit_repairs_total > 0 or oxbow_witness_repairs_total > 0
          or oxbow_consensus_damaged_logs_total > 0)
          and on (instance) process_uptime_seconds < 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} replaced damaged or diverged data when it started. Check its disk and memory."
      - alert: OxbowTokensRefused
        expr: sum by (site) (rate(oxbow_http_refusals_total{code="unauthorized"}[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} answers {{ $value | humanize }} requests a second with 401. Check for expired tokens, a key rotation and the nodes' clocks."
      - alert: OxbowArchiveLagging
        expr: max(oxbow_commit_archive_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A restore would lose {{ $value | humanizeDuration }} of commits. The members' logs say why the archive fails.
      - alert: OxbowArchiveGap
        expr: increase(oxbow_commit_archive_gaps_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: Writes expired before they were archived. Take a new backup.
      - alert: OxbowBackupFailing
        expr: max(oxbow_commit_backup_failing) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Scheduled backups fail. The leader's status has the error.
      - alert: OxbowBackupOverdue
        expr: max(oxbow_commit_backup_overdue) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The newest backup is older than twice its interval, so the witnesses fill up.
      - alert: OxbowVerdictsDiffer
        expr: increase(oxbow_commit_verdict_digest_mismatches_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: A commit node has given other verdicts than the leader. Its log has the CSNs.
      - alert: OxbowGapUnconfirmed
        expr: max(oxbow_commit_unconfirmed_gap_nodes) > 0
        labels: {severity: page}
        annotations:
          summary: A site holds commits that a restore has lost. Run `oxbow admin gap-report`.
      - alert: OxbowRecoveryWindowExceeded
        expr: oxbow_site_dropped_write_csn > scalar(max(oxbow_commit_archived_csn) > 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has dropped writes that are not archived, so it could not resubmit them after a gap."
      - alert: OxbowExceptionsUnresolved
        expr: max by (site) (oxbow_open_exceptions{site!="hq"}) > 0
        for: 8h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} has had open exceptions for 8 hours, and now has {{ $value }}."
      - alert: OxbowDiskFilling
        expr: predict_linear(oxbow_node_disk_free_bytes[1h], 6 * 3600) < 2^30
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} will run out of disk space within 6 hours."
      - alert: OxbowSheddingLoad
        expr: rate(oxbow_http_refusals_total{code=~"overloaded|disk_full"}[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses requests with {{ $labels.code }}."
      - alert: OxbowLinksRefused
        expr: rate(oxbow_link_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Links of {{ $labels.instance }} fail their handshake. Its log has the reason.
      - alert: OxbowCertificateExpiring
        expr: oxbow_node_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
