# The severity "page" means that a guarantee is being broken or soon will be. docs/monitoring.md says what to do about each alert.
groups:
  - name: millrace
    rules:
      # Dead nodes report nothing, and service discovery may drop their targets. So this looks for a
      # cluster that has had targets in the last day, and has none that answers now.
      - alert: MillraceClusterDown
        expr: count by (job) (count_over_time(up{job=~"millrace.*"}[1d])) unless count by (job) (up == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node of {{ $labels.job }} answers."

      # A shard whose nodes are all dead has no series, so it is missing from the count. With no replica at all, the count
      # itself is missing. A blank node knows of no groups, so if only such nodes answer, the last day tells how many there were.
      - alert: MillraceShardDown
        expr: |
          (max by (job) (millrace_groups) > 0 or max by (job) (max_over_time(millrace_groups[1d])))
            - (count by (job) (count by (job, group) (millrace_replica_leading)) or 0 * max by (job) (millrace_groups)) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} of the groups of {{ $labels.job }} have no replica that answers."

      - alert: MillraceCertificateExpires
        expr: millrace_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within a week, or cannot be read."

      - alert: MillraceCertificateNeedsRenewal
        expr: millrace_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."

      # A node refuses what it cannot check after 15 minutes, or for an issuer after an hour.
      - alert: MillraceCredentialsUnchecked
        expr: millrace_credentials_unchecked_seconds > 180
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot read its {{ $labels.source }}, and will soon refuse those credentials."

      # One backup may be missed. A cluster that has never had one counts from 1970.
      - alert: MillraceBackupOld
        expr: time() - max by (job) (millrace_backup_timestamp_seconds) > 2 * max by (job) (millrace_backup_interval_seconds > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup of {{ $labels.job }} is failing or falling behind."

      # Damage may be found before the first scrape, so increase() would miss it.
      - alert: MillraceBackupDamaged
        expr: millrace_backup_damage_total > 0 unless millrace_backup_damage_total == millrace_backup_damage_total offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file in the backup. Its log names it."
      - alert: MillraceStandbyBehind
        expr: millrace_standby_healthy == 0 or time() - millrace_standby_timestamp_seconds > 600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The standby's node {{ $labels.instance }} is behind, or could not be promoted. Its /readyz says why."

      # A removal is tried every five seconds, so bytes that stay in the store keep this firing.
      - alert: MillraceDocumentStoreFails
        expr: increase(millrace_document_store_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot store, read or remove documents. Its log says why."

      - alert: MillraceShardHasNoLeader
        expr: max by (job, group) (millrace_replica_leading) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has no leader, so its instances stand still."

      - alert: MillraceReplicaHalted
        expr: millrace_replica_halted == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped applying group {{ $labels.group }} because of a panic. Its /readyz says what to do."

      - alert: MillraceReplicaPanics
        expr: increase(millrace_replica_panics_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has met a bug on {{ $labels.instance }}. The node's log has the stack."

      - alert: MillraceCopyRepeats
        expr: increase(millrace_snapshot_repeats_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has begun to copy a shard again, which is short of a replica meanwhile. The node's log names it."

      - alert: MillraceReplicaWaits
        expr: millrace_replica_waiting == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot trust its copy of group {{ $labels.group }} until it hears from the other replicas."

      # The histogram covers timers that have fired, and the gauge covers overdue timers that have not fired yet.
      - alert: MillraceTimersLate
        expr: |
          sum by (job) (increase(millrace_timer_lateness_seconds_count[5m]))
            > sum by (job) (increase(millrace_timer_lateness_seconds_bucket{le=~"5|5.0"}[5m])) + 0.5
          or max by (job) (millrace_replica_timer_lateness_seconds) > 5
        labels: {severity: page}
        annotations:
          summary: Timers are more than 5 s late.

      # Workers that are merely slow still ask some shard for jobs, so this takes the least idle time of all nodes.
      # New jobs are no sign of a worker, so it takes the longest wait. A worker whose type a node could not remember counts for all types.
      - alert: MillraceJobsUnserved
        expr: |
          min by (job, tenant, job_type) (millrace_jobs_idle_seconds) > 120 and max by (job, tenant, job_type) (millrace_jobs_unserved_seconds) > 120
          unless on (job) millrace_jobs_unlisted_idle_seconds <= 120
        labels: {severity: page}
        annotations:
          summary: "Jobs of type {{ $labels.job_type }} are waiting, and no worker has asked for them in two minutes."

      - alert: MillraceJobsOld
        expr: max by (job, tenant, job_type) (millrace_jobs_oldest_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A job of type {{ $labels.job_type }} has been waiting for over 15 minutes."

      - alert: MillraceRequestsFail
        expr: |
          sum by (job) (rate(millrace_request_failures_total{code=~"UNKNOWN|UNAVAILABLE"}[2m]))
            > 0.01 * sum by (job) (rate(millrace_request_seconds_count[2m]))
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Over 1% of requests get no answer from their shard.

      - alert: MillraceStartsRefused
        expr: sum by (job) (rate(millrace_request_failures_total{operation="start", code="RESOURCE_EXHAUSTED"}[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: New instances are being refused for lack of capacity.

      # A node refuses starts when 1 GiB is free, or when a tenth is free on a disk smaller than 10 GiB.
      - alert: MillraceDiskFilling
        expr: |
          millrace_disk_free_bytes < 0.15 * millrace_disk_size_bytes
          or millrace_disk_free_bytes < 0.5 * millrace_disk_size_bytes and predict_linear(millrace_disk_free_bytes[6h], 86400) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day."

      # If a quorum of the replicas agrees, the difference is repaired within seconds.
      - alert: MillraceReplicasDiffer
        expr: max by (job, group) (millrace_replica_differs) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The replicas of group {{ $labels.group }} have different rows, and no quorum has settled which are right."

      - alert: MillraceReplicasDiffered
        expr: |
          max by (job, group) (millrace_replica_differences_total > 0
            unless millrace_replica_differences_total == millrace_replica_differences_total offset 1h)
        labels: {severity: page}
        annotations:
          summary: "The replicas of group {{ $labels.group }} had different rows in the last hour. Suspect a node's memory, or a bug."

      - alert: MillraceNodeDown
        expr: up{job=~"millrace.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its shards cannot lose another node."

      - alert: MillraceNodeNotReady
        expr: millrace_ready == 0 unless millrace_standby_healthy
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a replica that is not caught up and voting. Its /readyz says why."

      # Damage is usually found at start-up, before the first scrape, so increase() alone would miss it.
      # A node that has restarted within the hour may have counted as far as it had before.
      - alert: MillraceFileDamaged
        expr: |
          millrace_damaged_files_total > 0 unless (millrace_damaged_files_total == millrace_damaged_files_total offset 1h
            unless on (job, instance) time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file in the last hour. Check its disk."

      - alert: MillraceWritesSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (
            rate(millrace_request_seconds_bucket{operation=~"publish|complete_job|send_message"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One in a hundred messages and job results takes over 250 ms.

      - alert: MillraceDiskSlow
        expr: rate(millrace_log_sync_seconds_total[5m]) > 0.05 * rate(millrace_log_syncs_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A write to the log of {{ $labels.instance }}, with its fsyncs, takes over 50 ms on average."

      - alert: MillraceReplicaBehind
        expr: millrace_replica_delay_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over a second behind in applying group {{ $labels.group }}."

      - alert: MillraceViewBehind
        expr: min_over_time(millrace_replica_view_lag_changes[10m]) > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The view of shard {{ $labels.group }} on {{ $labels.instance }} is not catching up."

      # The uncertainty grows by 40 ms a minute while no news comes from the catalog's leader.
      - alert: MillraceTimeUncertain
        expr: max by (job) (millrace_time_uncertainty_seconds) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Writes are slowing, because some nodes do not get the time from the catalog.

      - alert: MillraceClockOff
        expr: abs(millrace_time_wall_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a second from the cluster's time."

      - alert: MillraceLeadersChange
        expr: max by (job, group) (changes(millrace_replica_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps holding elections."

      - alert: MillraceIncidents
        # The two minutes bridge a change of leader, during which no node counts a shard's incidents.
        expr: sum by (job, process) (max_over_time(millrace_incidents_open[2m])) > 0
        labels: {severity: info}
        annotations:
          summary: 'Instances of {{ or $labels.process "processes without a label of their own" }} have open incidents.'
