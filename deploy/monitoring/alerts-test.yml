# Run with: promtool test rules alerts-test.yml
# Each case has a sample every 15 s, and lists all the alerts that fire.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a restart, an election, a passing failure and a short burst fire nothing
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x40}
      - {series: 'up{job="skald",instance="n2"}', values: 1 0 0 1x37}
      - {series: 'skald_steady{job="skald",instance="n2"}', values: 1 stale _ 0x4 1x32}
      - {series: 'skald_shards{job="skald",instance="n1"}', values: 1x40}
      - {series: 'skald_shard_leader{job="skald",instance="n1",shard="0"}', values: 1 0 1x38}
      - {series: 'skald_stalled_oldest_seconds{job="skald",type="checkout",kind="call",service="payments"}', values: 2 8 3 9 1 stale}
      - {series: 'skald_schedules_late_seconds{job="skald",type="customer"}', values: 5 20 35 0x37}
      - {series: 'skald_shard_refused_as_busy_total{job="skald",shard="0"}', values: 0 0 900x38}
      - {series: 'skald_erased_before_seconds{job="skald",instance="n1"}', values: 0x25 350+15x14}
      - {series: 'skald_erase_within_seconds{job="skald",instance="n1"}', values: 60x40}
      - {series: 'skald_certificate_expiry_seconds{job="skald",instance="n1"}', values: 9000000x40}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}

  - name: a node dies and the provider fails, and both fire within 70 s
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x8}
      - {series: 'up{job="skald",instance="n2"}', values: 1 0x7}
      # Its leader changes, and the next one's count misses a scrape.
      - {series: 'skald_stalled_oldest_seconds{job="skald",instance="n1",type="checkout",kind="call",service="payments"}', values: _ 14 stale}
      - {series: 'skald_stalled_oldest_seconds{job="skald",instance="n3",type="checkout",kind="call",service="payments"}', values: _x3 44+15x5}
    promql_expr_test:
      - expr: count by (alertname, instance, service) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples:
          - {labels: '{alertname="SkaldNodeDown",instance="n2"}', value: 1}
          - {labels: '{alertname="SkaldServiceFailing",service="payments"}', value: 1}

  - name: the loss of two routers in three fires, or of all, but not of one, nor a cluster without any
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x8}
      - {series: 'skald_routers{job="none"}', values: 0x8}
      - {series: 'skald_routers{job="all"}', values: 3x8}
      - {series: 'skald_routers{job="one"}', values: 3x8}
      - {series: 'skald_router{job="one",instance="n4"}', values: 1x8}
      - {series: 'skald_router{job="one",instance="n5"}', values: 1x8}
      - {series: 'skald_healthy{job="one",instance="n4"}', values: 1x8}
      - {series: 'skald_healthy{job="one",instance="n5"}', values: 1x8}
      - {series: 'skald_routers{job="two"}', values: 3x8}
      - {series: 'skald_router{job="two",instance="n4"}', values: 1x8}
      - {series: 'skald_router{job="two",instance="n5"}', values: 1x8}
      - {series: 'skald_healthy{job="two",instance="n4"}', values: 1x8}
      - {series: 'skald_healthy{job="two",instance="n5"}', values: 0x8}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="SkaldRoutersLost",job="all"}', value: 1}
          - {labels: '{alertname="SkaldRoutersLost",job="two"}', value: 1}

  - name: backups that stop or never begin fire, but not those that another node takes over, or no schedule
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x80}
      - {series: 'skald_backup_every_seconds{job="stopped"}', values: 60x80}
      - {series: 'skald_backup_last_seconds{job="stopped"}', values: 0+15x8 120x71}
      - {series: 'skald_backup_every_seconds{job="never"}', values: 60x80}
      - {series: 'skald_backup_last_seconds{job="never"}', values: 0x80}
      - {series: 'skald_backup_every_seconds{job="moved",instance="n1"}', values: 60x80}
      - {series: 'skald_backup_last_seconds{job="moved",instance="n1"}', values: 0+15x8 120x71}
      - {series: 'skald_backup_last_seconds{job="moved",instance="n2"}', values: 0x8 135+15x71}
      - {series: 'skald_backup_every_seconds{job="unscheduled"}', values: 0x80}
      - {series: 'skald_backup_last_seconds{job="unscheduled"}', values: 0x80}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing",job="stopped"}', eval_time: 13m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SkaldBackupOld",job="stopped"}', value: 1}
          - {labels: '{alertname="SkaldBackupOld",job="never"}', value: 1}

  - name: an archive that stands still or is unknown fires, but not one that a node knows to keep up, or that is off
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x40}
      - {series: 'skald_archive_restorable_seconds{job="level"}', values: 0+15x40}
      - {series: 'skald_archive_restorable_seconds{job="behind",instance="n1"}', values: 0x40}
      - {series: 'skald_archive_restorable_seconds{job="level",instance="starting"}', values: 0x40}
      - {series: 'skald_archive_on{job="level",instance="starting"}', values: 1x40}
      - {series: 'skald_archive_restorable_seconds{job="behind",instance="n2"}', values: 0+15x8 120x31}
      - {series: 'skald_archive_restorable_seconds{job="off"}', values: 0x40}
      - {series: 'skald_archive_on{job="level"}', values: 1x40}
      - {series: 'skald_archive_on{job="behind",instance="n1"}', values: 1x40}
      - {series: 'skald_archive_on{job="behind",instance="n2"}', values: 1x40}
      - {series: 'skald_archive_on{job="off"}', values: 0x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 7m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SkaldArchiveBehind",job="behind"}', value: 1}

  - name: an archive whose time is in the future fires only if it stands still
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x40}
      - {series: 'skald_archive_restorable_seconds{job="moving"}', values: 9000+7x40}
      - {series: 'skald_archive_restorable_seconds{job="standing"}', values: 9000x40}
      - {series: 'skald_archive_on{job="moving"}', values: 1x40}
      - {series: 'skald_archive_on{job="standing"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SkaldArchiveBehind",job="standing"}', value: 1}

  - name: a shard with no live replica is missed
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x8}
      - {series: 'skald_shards{job="skald",instance="n1"}', values: 2x8}
      - {series: 'skald_shard_leader{job="skald",instance="n1",shard="0"}', values: 1x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="SkaldShardWithoutLeader"}', value: 1}]

  - name: every node is down
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 0x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="SkaldNodeDown"}', value: 1}
          - {labels: '{alertname="SkaldNotScraped"}', value: 1}

  - name: every other trouble at once, with no leader at all
    interval: 15s
    input_series:
      - {series: 'up{job="skald",instance="n1"}', values: 1x30}
      - {series: 'skald_shards{job="skald",instance="n1"}', values: 1x30}
      - {series: 'skald_shard_leader{job="skald",instance="n1",shard="0"}', values: 0x30}
      - {series: 'skald_steady{job="skald",instance="n1"}', values: 0x30}
      - {series: 'skald_slow{job="skald",instance="n1"}', values: 1x30}
      - {series: 'skald_erased_before_seconds{job="skald",instance="n1"}', values: 1x30}
      - {series: 'skald_erase_within_seconds{job="skald",instance="n1"}', values: 60x30}
      - {series: 'skald_shard_disk_trouble{job="skald",instance="n1",shard="0"}', values: 1x30}
      - {series: 'skald_certificate_expiry_seconds{job="skald",instance="n1"}', values: 86400x30}
      - {series: 'skald_service_oldest_wait_seconds{job="skald",service="mail"}', values: 0+15x30}
      - {series: 'skald_stalled_oldest_seconds{job="skald",type="wallet",kind="events"}', values: 0+15x30}
      - {series: 'skald_schedules_late_seconds{job="skald",type="customer"}', values: 0+15x30}
      - {series: 'skald_abandoned_threads_total{job="skald",instance="n1"}', values: 0x10 1x20}
      - {series: 'skald_shard_recovering{job="skald",shard="0"}', values: 1x30}
      - {series: 'skald_shard_recovery_deadline_millis{job="skald",shard="0"}', values: 2000000x30}
      - {series: 'skald_shard_refused_as_busy_total{job="skald",shard="0"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="SkaldShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="SkaldNodeNotSteady"}', value: 1}
          - {labels: '{alertname="SkaldNodeSlow"}', value: 1}
          - {labels: '{alertname="SkaldErasureBehind"}', value: 1}
          - {labels: '{alertname="SkaldDiskTrouble"}', value: 1}
          - {labels: '{alertname="SkaldCertificateExpiring"}', value: 1}
          - {labels: '{alertname="SkaldServiceBacklog"}', value: 1}
          - {labels: '{alertname="SkaldWorkStalled"}', value: 1}
          - {labels: '{alertname="SkaldSchedulesLate"}', value: 1}
          - {labels: '{alertname="SkaldHandlerHung"}', value: 1}
          - {labels: '{alertname="SkaldRecovering"}', value: 1}
          - {labels: '{alertname="SkaldRecoveryDeadline"}', value: 1}
          - {labels: '{alertname="SkaldRefusingRequests"}', value: 1}
