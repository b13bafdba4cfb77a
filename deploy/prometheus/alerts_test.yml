# Run by `make test-alerts`.
rule_files: [alerts.yml]

tests:
  - name: a change of leader is no alert, and a lasting absence is
    interval: 15s
    input_series:
      - {series: 'millrace_replica_leading{job="millrace", instance="a", group="1"}', values: "1x8 0x40"}
      - {series: 'millrace_replica_leading{job="millrace", instance="b", group="1"}', values: "0x9 1x10 0x28"}
    alert_rule_test:
      - {eval_time: 4m, alertname: MillraceShardHasNoLeader}
      - eval_time: 7m
        alertname: MillraceShardHasNoLeader
        exp_alerts:
          - exp_labels: {job: millrace, group: "1", severity: page}
            exp_annotations: {summary: "Group 1 has no leader, so its instances stand still."}

  - name: an outage of the catalog warns until it is over
    interval: 1m
    input_series:
      - {series: 'millrace_time_uncertainty_seconds{job="millrace", instance="a"}', values: "0.001+0.04x10 0.001x5"}
      - {series: 'millrace_time_uncertainty_seconds{job="millrace", instance="b"}', values: "0.001x15"}
    alert_rule_test:
      - {eval_time: 1m, alertname: MillraceTimeUncertain}
      - eval_time: 3m
        alertname: MillraceTimeUncertain
        exp_alerts:
          - exp_labels: {job: millrace, severity: warning}
            exp_annotations: {summary: "Writes are slowing, because some nodes do not get the time from the catalog."}
      - {eval_time: 12m, alertname: MillraceTimeUncertain}

  - name: a clock that is behind warns, and one that is close does not
    interval: 1m
    input_series:
      - {series: 'millrace_time_wall_offset_seconds{job="millrace", instance="a"}', values: "-3x10"}
      - {series: 'millrace_time_wall_offset_seconds{job="millrace", instance="b"}', values: "0.2x10"}
    alert_rule_test:
      - eval_time: 6m
        alertname: MillraceClockOff
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warning}
            exp_annotations: {summary: "The clock of a is over a second from the cluster's time."}

  - name: damage that was found before the first scrape warns for an hour
    interval: 1m
    input_series:
      - {series: 'millrace_damaged_files_total{job="millrace", instance="a"}', values: "1x90"}
      - {series: 'millrace_damaged_files_total{job="millrace", instance="b"}', values: "0x90"}
    alert_rule_test:
      - eval_time: 5m
        alertname: MillraceFileDamaged
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warning}
            exp_annotations: {summary: "a has found a damaged file in the last hour. Check its disk."}
      - {eval_time: 70m, alertname: MillraceFileDamaged}

  - name: damage that is found again at a restart warns again
    interval: 1m
    input_series:
      - {series: 'millrace_damaged_files_total{job="millrace", instance="a"}', values: "1x200"}
      - {series: 'process_start_time_seconds{job="millrace", instance="a"}', values: "0x99 6000x100"}
    alert_rule_test:
      - {eval_time: 90m, alertname: MillraceFileDamaged}
      - eval_time: 105m
        alertname: MillraceFileDamaged
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warning}
            exp_annotations: {summary: "a has found a damaged file in the last hour. Check its disk."}
      - {eval_time: 170m, alertname: MillraceFileDamaged}

  - name: a difference that was repaired and one that lasts
    interval: 1m
    input_series:
      - {series: 'millrace_replica_differs{job="millrace", instance="a", group="1"}', values: "0x9 1 0x80"}
      - {series: 'millrace_replica_differences_total{job="millrace", instance="a", group="1"}', values: "0x9 1x81"}
      - {series: 'millrace_replica_differs{job="millrace", instance="a", group="2"}', values: "0x79 1x11"}
    alert_rule_test:
      - {eval_time: 9m, alertname: MillraceReplicasDiffered}
      - {eval_time: 11m, alertname: MillraceReplicasDiffer}
      - eval_time: 11m
        alertname: MillraceReplicasDiffered
        exp_alerts:
          - exp_labels: {job: millrace, group: "1", severity: page}
            exp_annotations: {summary: "The replicas of group 1 had different rows in the last hour. Suspect a node's memory, or a bug."}
      - {eval_time: 75m, alertname: MillraceReplicasDiffered}
      - eval_time: 82m
        alertname: MillraceReplicasDiffer
        exp_alerts:
          - exp_labels: {job: millrace, group: "2", severity: page}
            exp_annotations: {summary: "The replicas of group 2 have different rows, and no quorum has settled which are right."}

  - name: a panic that passes is a warning, and a halt pages
    interval: 15s
    input_series:
      - {series: 'millrace_replica_panics_total{instance="a", group="1"}', values: "0x3 1x12 3x20"}
      - {series: 'millrace_replica_halted{instance="a", group="1"}', values: "0x16 1x20"}
    alert_rule_test:
      - {eval_time: 3m, alertname: MillraceReplicaHalted}
      - eval_time: 3m
        alertname: MillraceReplicaPanics
        exp_alerts:
          - exp_labels: {instance: a, group: "1", severity: warning}
            exp_annotations: {summary: "Group 1 has met a bug on a. The node's log has the stack."}
      - eval_time: 6m
        alertname: MillraceReplicaHalted
        exp_alerts:
          - exp_labels: {instance: a, group: "1", severity: page}
            exp_annotations: {summary: "a has stopped applying group 1 because of a panic. Its /readyz says what to do."}

  - name: a copy that repeats is a warning for an hour
    interval: 1m
    input_series:
      - {series: 'millrace_snapshot_repeats_total{instance="a"}', values: "0x9 1x80"}
    alert_rule_test:
      - {eval_time: 9m, alertname: MillraceCopyRepeats}
      - eval_time: 11m
        alertname: MillraceCopyRepeats
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a has begun to copy a shard again, which is short of a replica meanwhile. The node's log names it."}
      - {eval_time: 75m, alertname: MillraceCopyRepeats}

  - name: one late timer among many
    interval: 1m
    input_series:
      - {series: 'millrace_timer_lateness_seconds_count{job="millrace"}', values: "0+1000x20"}
      - {series: 'millrace_timer_lateness_seconds_bucket{job="millrace", le="5.0"}', values: "0+1000x9 9999+1000x10"}
    alert_rule_test:
      - {eval_time: 9m, alertname: MillraceTimersLate}
      - eval_time: 11m
        alertname: MillraceTimersLate
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations: {summary: Timers are more than 5 s late.}
      - {eval_time: 18m, alertname: MillraceTimersLate}

  - name: a burst of refusals passes, and lasting ones page
    interval: 1m
    input_series:
      - series: 'millrace_request_failures_total{job="millrace", operation="start", code="RESOURCE_EXHAUSTED"}'
        values: "0 500x10 600+100x10"
    alert_rule_test:
      - {eval_time: 7m, alertname: MillraceStartsRefused}
      - eval_time: 20m
        alertname: MillraceStartsRefused
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations: {summary: New instances are being refused for lack of capacity.}

  - name: a disk that is steady, and one that fills
    interval: 1m
    input_series:
      - {series: 'millrace_disk_size_bytes{instance="a"}', values: "10000x60"}
      - {series: 'millrace_disk_free_bytes{instance="a"}', values: "4000x60"}
      - {series: 'millrace_disk_size_bytes{instance="b"}', values: "10000x60"}
      - {series: 'millrace_disk_free_bytes{instance="b"}', values: "4000-5x60"}
    alert_rule_test:
      - eval_time: 1h
        alertname: MillraceDiskFilling
        exp_alerts:
          - exp_labels: {instance: b, severity: page}
            exp_annotations: {summary: "The disk of b is nearly full, or will be within a day."}

  - name: a cluster pages when its last node dies, and when its targets vanish
    interval: 15s
    input_series:
      - {series: 'up{job="millrace", instance="a"}', values: "1x8 0x40"}
      - {series: 'up{job="millrace", instance="b"}', values: "1x16 0x32"}
      - {series: 'up{job="millrace-test", instance="c"}', values: "1x32 stale"}
      - {series: 'up{job="postgres", instance="d"}', values: "0x48"}
    alert_rule_test:
      - {eval_time: 4m, alertname: MillraceClusterDown}
      - eval_time: 6m
        alertname: MillraceClusterDown
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations: {summary: No node of millrace answers.}
      - eval_time: 10m
        alertname: MillraceClusterDown
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations: {summary: No node of millrace answers.}
          - exp_labels: {job: millrace-test, severity: page}
            exp_annotations: {summary: No node of millrace-test answers.}

  - name: a shard pages when its last replica stops reporting
    interval: 15s
    input_series:
      - {series: 'millrace_groups{job="millrace", instance="a"}', values: "2x40"}
      - {series: 'millrace_replica_leading{job="millrace", instance="a", group="0"}', values: "1x40"}
      - {series: 'millrace_replica_leading{job="millrace", instance="b", group="1"}', values: "0x8 stale"}
      - {series: 'millrace_replica_leading{job="millrace", instance="c", group="1"}', values: "1x16 stale"}
    alert_rule_test:
      - {eval_time: 4m, alertname: MillraceShardDown}
      - {eval_time: 6m, alertname: MillraceShardHasNoLeader}
      - eval_time: 6m
        alertname: MillraceShardDown
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations: {summary: 1 of the groups of millrace have no replica that answers.}

  - name: every shard pages when the only nodes that answer have no replica, or are blank
    interval: 15s
    input_series:
      - {series: 'millrace_groups{job="drained", instance="a"}', values: "4x8 stale"}
      - {series: 'millrace_replica_leading{job="drained", instance="a", group="0"}', values: "1x8 stale"}
      - {series: 'millrace_groups{job="drained", instance="b"}', values: "4x40"}
      - {series: 'millrace_groups{job="wiped", instance="a"}', values: "2x8 stale _x4 0x26"}
      - {series: 'millrace_replica_leading{job="wiped", instance="a", group="0"}', values: "1x8 stale"}
      - {series: 'millrace_groups{job="new", instance="a"}', values: "0x40"}
      - {series: 'millrace_groups{job="silent", instance="a"}', values: "2x8 stale"}
    alert_rule_test:
      - eval_time: 6m
        alertname: MillraceShardDown
        exp_alerts:
          - exp_labels: {job: drained, severity: page}
            exp_annotations: {summary: 4 of the groups of drained have no replica that answers.}
          - exp_labels: {job: wiped, severity: page}
            exp_annotations: {summary: 2 of the groups of wiped have no replica that answers.}

  - name: certificates that have 3, 20 and 300 days left
    interval: 1m
    input_series:
      - {series: 'millrace_certificate_expiry_timestamp_seconds{instance="a"}', values: "259200x10"}
      - {series: 'millrace_certificate_expiry_timestamp_seconds{instance="b"}', values: "1728000x10"}
      - {series: 'millrace_certificate_expiry_timestamp_seconds{instance="c"}', values: "25920000x10"}
    alert_rule_test:
      - eval_time: 8m
        alertname: MillraceCertificateExpires
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations: {summary: "A certificate of a expires within a week, or cannot be read."}
      - eval_time: 8m
        alertname: MillraceCertificateNeedsRenewal
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A certificate of a expires within 30 days.}
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: A certificate of b expires within 30 days.}

  - name: a file of tokens that cannot be read, and an issuer that answers each minute
    interval: 1m
    input_series:
      - {series: 'millrace_credentials_unchecked_seconds{instance="a", source="tokens"}', values: "0+60x10"}
      - {series: 'millrace_credentials_unchecked_seconds{instance="a", source="issuer"}', values: "65x10"}
    alert_rule_test:
      - {eval_time: 2m, alertname: MillraceCredentialsUnchecked}
      - eval_time: 4m
        alertname: MillraceCredentialsUnchecked
        exp_alerts:
          - exp_labels: {instance: a, source: tokens, severity: page}
            exp_annotations: {summary: "a cannot read its tokens, and will soon refuse those credentials."}

  - name: a job type without workers pages, and one with too few warns
    interval: 1m
    input_series:
      - {series: 'millrace_jobs_idle_seconds{job="millrace", instance="a", job_type="dead"}', values: "0+60x30"}
      - {series: 'millrace_jobs_idle_seconds{job="millrace", instance="b", job_type="dead"}', values: "0+60x30"}
      - {series: 'millrace_jobs_idle_seconds{job="millrace", instance="a", job_type="slow"}', values: "0+60x30"}
      - {series: 'millrace_jobs_idle_seconds{job="millrace", instance="b", job_type="slow"}', values: "1x30"}
      - {series: 'millrace_jobs_idle_seconds{job="millrace", instance="a", job_type="fresh"}', values: "9000+60x30"}
      - {series: 'millrace_jobs_unserved_seconds{job="millrace", instance="a", job_type="dead"}', values: "0+60x30"}
      - {series: 'millrace_jobs_unserved_seconds{job="millrace", instance="b", job_type="dead"}', values: "1x30"}
      - {series: 'millrace_jobs_unserved_seconds{job="millrace", instance="a", job_type="slow"}', values: "0+60x30"}
      - {series: 'millrace_jobs_unserved_seconds{job="millrace", instance="a", job_type="fresh"}', values: "1x30"}
      - {series: 'millrace_jobs_unlisted_idle_seconds{job="millrace", instance="b"}', values: "Inf Inf Inf Inf Inf"}
      - {series: 'millrace_jobs_idle_seconds{job="crowded", instance="a", job_type="hidden"}', values: "0+60x30"}
      - {series: 'millrace_jobs_unserved_seconds{job="crowded", instance="a", job_type="hidden"}', values: "0+60x30"}
      - {series: 'millrace_jobs_unlisted_idle_seconds{job="crowded", instance="b"}', values: "1x30"}
      - {series: 'millrace_jobs_oldest_seconds{job="millrace", instance="a", job_type="slow"}', values: "0+60x30"}
    alert_rule_test:
      - {eval_time: 1m, alertname: MillraceJobsUnserved}
      - {eval_time: 10m, alertname: MillraceJobsOld}
      - eval_time: 4m
        alertname: MillraceJobsUnserved
        exp_alerts:
          - exp_labels: {job: millrace, job_type: dead, severity: page}
            exp_annotations: {summary: "Jobs of type dead are waiting, and no worker has asked for them in two minutes."}
      - eval_time: 25m
        alertname: MillraceJobsOld
        exp_alerts:
          - exp_labels: {job: millrace, job_type: slow, severity: warning}
            exp_annotations: {summary: A job of type slow has been waiting for over 15 minutes.}

  - name: a store of documents that goes on failing warns, and one failure does not
    interval: 1m
    input_series:
      - {series: 'millrace_document_store_failures_total{job="millrace", instance="a"}', values: "0+12x30"}
      - {series: 'millrace_document_store_failures_total{job="millrace", instance="b"}', values: "0x15 1x15"}
    alert_rule_test:
      - {eval_time: 5m, alertname: MillraceDocumentStoreFails}
      - eval_time: 18m
        alertname: MillraceDocumentStoreFails
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warning}
            exp_annotations: {summary: "a cannot store, read or remove documents. Its log says why."}

  - name: scheduled backups that have stopped warn
    interval: 1m
    input_series:
      - {series: 'millrace_backup_timestamp_seconds{job="stopped", instance="a"}', values: "600x240"}
      - {series: 'millrace_backup_interval_seconds{job="stopped", instance="a"}', values: "3600x240"}
      - {series: 'millrace_backup_timestamp_seconds{job="sound", instance="a"}', values: "0+60x240"}
      - {series: 'millrace_backup_interval_seconds{job="sound", instance="a"}', values: "3600x240"}
      - {series: 'millrace_backup_timestamp_seconds{job="unscheduled", instance="a"}', values: "0x240"}
      - {series: 'millrace_backup_interval_seconds{job="unscheduled", instance="a"}', values: "0x240"}
    alert_rule_test:
      - {eval_time: 2h15m, alertname: MillraceBackupOld}
      - eval_time: 2h25m
        alertname: MillraceBackupOld
        exp_alerts:
          - exp_labels: {job: stopped, severity: warning}
            exp_annotations: {summary: The continuous backup of stopped is failing or falling behind.}

  - name: damage in the backup warns for an hour, even if it was found before the first scrape
    interval: 1m
    input_series:
      - {series: 'millrace_backup_damage_total{job="millrace", instance="a"}', values: "1x120"}
      - {series: 'millrace_backup_damage_total{job="millrace", instance="b"}', values: "0x120"}
    alert_rule_test:
      - eval_time: 30m
        alertname: MillraceBackupDamaged
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warning}
            exp_annotations: {summary: a has found a damaged file in the backup. Its log names it.}
      - {eval_time: 70m, alertname: MillraceBackupDamaged}
  - name: a standby warns if it is behind, and not because it is not ready
    interval: 1m
    input_series:
      - {series: 'millrace_ready{job="standby", instance="sound"}', values: "0x60"}
      - {series: 'millrace_standby_healthy{job="standby", instance="sound"}', values: "1x60"}
      - {series: 'millrace_standby_timestamp_seconds{job="standby", instance="sound"}', values: "0+60x60"}
      - {series: 'millrace_standby_healthy{job="standby", instance="stuck"}', values: "1x60"}
      - {series: 'millrace_standby_timestamp_seconds{job="standby", instance="stuck"}', values: "60x60"}
    alert_rule_test:
      - {eval_time: 30m, alertname: MillraceNodeNotReady}
      - eval_time: 30m
        alertname: MillraceStandbyBehind
        exp_alerts:
          - exp_labels: {job: standby, instance: stuck, severity: warning}
            exp_annotations: {summary: "The standby's node stuck is behind, or could not be promoted. Its /readyz says why."}

  - name: the alert lasts as long as the incidents do, through a change of leader
    interval: 1m
    input_series:
      - {series: 'millrace_incidents_open{job="millrace", instance="a", process="return"}', values: "10x30 stale"}
      - {series: 'millrace_incidents_open{job="millrace", instance="b", process="return"}', values: "_x32 10x28 0x10"}
      - {series: 'millrace_incidents_open{job="millrace", instance="b", process=""}', values: "0x70"}
    alert_rule_test:
      - eval_time: 31m
        alertname: MillraceIncidents
        exp_alerts: &open
          - exp_labels: {job: millrace, process: return, severity: info}
            exp_annotations: {summary: "Instances of return have open incidents."}
      - {eval_time: 59m, alertname: MillraceIncidents, exp_alerts: *open}
      - {eval_time: 65m, alertname: MillraceIncidents}
