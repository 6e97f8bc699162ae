# Prometheus alerting rules for Skald. They expect the nodes to be scraped under the job "skald".
# Each runbook annotation names a section of docs/runbook.md.
groups:
  - name: skald-nodes
    rules:
      - alert: SkaldNodeDown
        expr: up{job="skald"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses the metrics token."
          runbook: a-node-is-down
      - alert: SkaldNotScraped
        expr: absent(up{job="skald"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers, so no other alert can fire.
          runbook: a-node-is-down
      - alert: SkaldShardWithoutLeader
        # Every node reports the number of shards, so this also notices one that has no live replica.
        expr: >-
          max by (job) (skald_shards)
          - (count by (job) (max by (job, shard) (skald_shard_leader) == 1) or 0 * max by (job) (skald_shards)) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shard(s) have no leader, so their keys get 503."
          runbook: requests-get-503
      - alert: SkaldRoutersLost
        # Every node reports how many routers should be in service, so this also fires when none answers.
        expr: >-
          (count by (job) (skald_router == 1 and skald_healthy == 1) or 0 * max by (job) (skald_routers))
          < 2 / 3 * max by (job) (skald_routers)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} router(s) are healthy, which is under two thirds of them."
          runbook: routers-are-down
      - alert: SkaldNodeNotSteady
        expr: skald_steady == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is catching up, or is cut off from a peer. Do not stop another node."
          runbook: a-node-is-not-healthy-or-not-steady
      - alert: SkaldNodeSlow
        expr: skald_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers, and leads nothing."
          runbook: a-node-is-not-healthy-or-not-steady
      - alert: SkaldErasureBehind
        expr: time() - (skald_erased_before_seconds > 0) > skald_erase_within_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still holds data that it should have erased."
          runbook: erasure-is-behind
      - alert: SkaldDiskTrouble
        expr: max by (job, instance) (skald_shard_disk_trouble) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."
          runbook: a-disk-is-full-or-damaged
      - alert: SkaldCertificateExpiring
        expr: skald_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days."
          runbook: a-certificate-is-about-to-expire

  - name: skald-work
    # A new leader needs a moment to count its work, so these look back over the last few scrapes.
    rules:
      - alert: SkaldServiceFailing
        expr: max by (job, service) (max_over_time(skald_stalled_oldest_seconds{kind="call"}[30s])) > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Calls to {{ $labels.service }} keep failing, or wait for an operator."
          runbook: an-outside-service-is-failing
      - alert: SkaldServiceBacklog
        expr: max by (job, service) (skald_service_oldest_wait_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Calls wait over 10 s for their turn at {{ $labels.service }}."
          runbook: an-outside-service-is-failing
      - alert: SkaldWorkStalled
        expr: max by (job, type, kind) (max_over_time(skald_stalled_oldest_seconds{kind!="call"}[30s])) > 10
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Work of the kind {{ $labels.kind }} keeps failing on {{ $labels.type }}."
          runbook: work-is-stalled
      - alert: SkaldBackupOld
        expr: time() - max by (job) (skald_backup_last_seconds) > 2 * max by (job) (skald_backup_every_seconds > 0)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The last whole backup is over twice as old as the schedule allows, or there is none.
          runbook: the-last-backup-is-old
      - alert: SkaldArchiveBehind
        # After clocks were set back it is in the future, and only shows trouble by standing still.
        expr: >-
          time() - max by (job) (skald_archive_restorable_seconds and skald_archive_on == 1) > 60
          or max by (job) (skald_archive_restorable_seconds and skald_archive_on == 1)
          == max by (job) (skald_archive_restorable_seconds offset 75s)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The latest second that can be restored is over a minute old.
          runbook: the-archive-is-behind
      - alert: SkaldRecovering
        expr: max by (job) (max_over_time(skald_shard_recovering[30s])) > 0
        labels: {severity: warning}
        annotations:
          summary: The cluster is recovering from a restore, until an operator ends that.
          runbook: the-cluster-is-recovering
      - alert: SkaldRecoveryDeadline
        expr: min by (job) (skald_shard_recovery_deadline_millis > 0) / 1000 - time() < 1800
        labels: {severity: critical}
        annotations:
          summary: Outside calls stop within half an hour, or have stopped, unless the recovery is ended.
          runbook: the-cluster-is-recovering
      - alert: SkaldSchedulesLate
        expr: max by (job) (skald_schedules_late_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Schedules are firing over 30 s late.
          runbook: schedules-are-late
      - alert: SkaldHandlerHung
        expr: increase(skald_abandoned_threads_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A handler on {{ $labels.instance }} did not return."
          runbook: work-is-stalled
      - alert: SkaldRefusingRequests
        expr: sum by (job) (rate(skald_shard_refused_as_busy_total[1m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster keeps refusing requests as too busy.
          runbook: requests-get-429-or-are-slow
