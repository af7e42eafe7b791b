# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster beside a spare one raises nothing
    interval: 1m
    input_series:
      - { series: 'tenure_joined{cluster="eu",host="h1"}', values: 1x90 }
      - { series: 'tenure_active{cluster="eu",host="h1"}', values: 1x90 }
      - { series: 'tenure_controller_leading{cluster="eu",host="h1"}', values: 1x90 }
      - { series: 'tenure_configuration_settled{cluster="eu",host="h1"}', values: 1x30 0 1x58 }
      - { series: 'tenure_calls_total{cluster="eu",host="h1"}', values: 0+1000x90 }
      - { series: 'tenure_calls_failed_total{cluster="eu",host="h1"}', values: 0+1x90 }
      - { series: 'tenure_cluster_repair_backlog{cluster="eu",host="h1"}', values: 0x10 800-10x80 }
      - { series: 'tenure_joined{cluster="spare",host="h1"}', values: 0x90 }
      - { series: 'tenure_active{cluster="spare",host="h1"}', values: 0x90 }
      - { series: 'tenure_configuration_settled{cluster="spare",host="h1"}', values: 0x90 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[90m])
        eval_time: 90m
        exp_samples: []

  - name: each fault raises its alert, through a change of leader
    interval: 1m
    input_series:
      - { series: 'tenure_joined{cluster="eu",host="h1"}', values: 1x40 }
      - { series: 'tenure_active{cluster="eu",host="h1"}', values: 0x40 }
      - { series: 'tenure_controller_leading{cluster="eu",host="h1"}', values: 0x40 }
      - { series: 'tenure_configuration_settled{cluster="eu",host="h1"}', values: 0x40 }
      - { series: 'tenure_calls_total{cluster="eu",host="h1"}', values: 0+1000x40 }
      - { series: 'tenure_calls_failed_total{cluster="eu",host="h1"}', values: 0+50x40 }
      - { series: 'tenure_events_total{cluster="eu",host="h1",event="store_record_damaged"}', values: _x35 1x4 }
      - { series: 'tenure_events_total{cluster="us",host="h2",event="rebuild_record_set_aside"}', values: _x20 1x19 }
      - { series: 'tenure_events_total{cluster="us",host="h1",event="due_objects_late"}', values: _x30 1x4 2x4 }
      - { series: 'tenure_background_held_back{cluster="us",host="h1",work="refill"}', values: 1x40 }
      - { series: 'tenure_background_held_back{cluster="eu",host="h1",work="handover"}', values: 0x38 1x1 }
      - { series: 'tenure_cluster_repair_backlog{cluster="us",host="h1"}', values: 9x40 }
      - { series: 'tenure_cluster_hosts{cluster="us",host="h1",state="down"}', values: 1x35 stale }
      - { series: 'tenure_cluster_hosts{cluster="us",host="h2",state="down"}', values: _x36 1x4 }
      - { series: 'tenure_cluster_host_sick{cluster="us",host="h1",peer="h7",reason="slow_disk"}', values: 1x40 }
      - { series: 'tenure_certificate_expiry_timestamp_seconds{cluster="us",host="h1"}', values: 86400x40 }
      - { series: 'tenure_group_cluster_dark{cluster="us",host="h1",peer="eu"}', values: 1x40 }
      - { series: 'tenure_group_cluster_dark{cluster="us",host="h1",peer="us"}', values: 0x40 }
      - { series: 'tenure_memory_kept_bytes{cluster="us",host="h1"}', values: 95x40 }
      - { series: 'tenure_memory_keepable_bytes{cluster="us",host="h1"}', values: 100x40 }
    promql_expr_test:
      - expr: count by (alertname, cluster, peer) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="TenureBackgroundSlow",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureCallsFailing",cluster="eu"}', value: 1 }
          - { labels: '{alertname="TenureCertificateExpiring",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureChangeUnsettled",cluster="eu"}', value: 1 }
          - { labels: '{alertname="TenureClusterDark",peer="eu"}', value: 1 }
          - { labels: '{alertname="TenureClusterInactive",cluster="eu"}', value: 1 }
          - { labels: '{alertname="TenureDiskDamaged",cluster="eu"}', value: 1 }
          - { labels: '{alertname="TenureDueObjectsLate",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureHostSick",cluster="us",peer="h7"}', value: 1 }
          - { labels: '{alertname="TenureHostsDown",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureMemoryFilling",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureMemoryFull",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureNoLeader",cluster="eu"}', value: 1 }
          - { labels: '{alertname="TenureRepairStalled",cluster="us"}', value: 1 }
          - { labels: '{alertname="TenureStateSetAside",cluster="us"}', value: 1 }

  - name: a cluster that waits after a reboot raises the alert that names the command, and no vaguer one
    interval: 15s
    input_series:
      - { series: 'tenure_joined{cluster="eu",host="h1"}', values: 1x20 }
      - { series: 'tenure_active{cluster="eu",host="h1"}', values: 0x20 }
      - { series: 'tenure_disks_in_doubt{cluster="eu",host="h1"}', values: 1x20 }
      - { series: 'tenure_disks_in_doubt{cluster="us",host="h1"}', values: 0x11 1 0x8 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TenureClusterWaitsAfterReboot",cluster="eu"}', value: 1 }

  - name: alerts outlast an election and a failed scrape, in which no leader is heard
    interval: 15s
    input_series:
      - { series: 'tenure_cluster_shards_lost{cluster="us",host="h1"}', values: 2x23 stale }
      - { series: 'tenure_cluster_shards_lost{cluster="us",host="h2"}', values: _x26 2x20 }
      - { series: 'tenure_cluster_hosts{cluster="us",host="h1",state="down"}', values: 1x23 stale }
      - { series: 'tenure_cluster_hosts{cluster="us",host="h2",state="down"}', values: _x26 1x20 }
      - { series: 'tenure_disk_full{cluster="us",host="h3"}', values: 1x23 stale 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TenureDiskFull"}', value: 1 }
          - { labels: '{alertname="TenureShardsLost"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname="TenureHostsDown"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TenureHostsDown"}', value: 1 }

  - name: a fault that one scrape saw pages nobody, even if it was its leader's last
    interval: 15s
    input_series:
      - { series: 'tenure_cluster_shards_unavailable{cluster="eu",host="h1"}', values: 0x7 5 0x20 }
      - { series: 'tenure_cluster_shards_unavailable{cluster="us",host="h1"}', values: 0x7 5 stale }
      - { series: 'tenure_cluster_shards_unavailable{cluster="us",host="h2"}', values: _x9 0x20 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[7m])
        eval_time: 7m
        exp_samples: []

  - name: slow calls raise an alert in any class, and the way to a standby raises none
    interval: 15s
    input_series:
      - { series: 'tenure_wait_seconds_bucket{cluster="eu",host="h1",class="bag",kind="write",le="0.1"}', values: 0+0x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="eu",host="h1",class="bag",kind="write",le="0.2"}', values: 0+100x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="eu",host="h1",class="bag",kind="write",le="+Inf"}', values: 0+100x80 }
      - { series: 'tenure_standby_round_trip_seconds{cluster="eu",host="h1",class="bag"}', values: 0x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="eu",host="h1",class="far",kind="write",le="0.2"}', values: 0+0x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="eu",host="h1",class="far",kind="write",le="0.5"}', values: 0+100x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="eu",host="h1",class="far",kind="write",le="+Inf"}', values: 0+100x80 }
      - { series: 'tenure_standby_round_trip_seconds{cluster="eu",host="h1",class="far"}', values: 0.21x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="us",host="h1",class="far",kind="protected",le="0.2"}', values: 0+0x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="us",host="h1",class="far",kind="protected",le="0.5"}', values: 0+100x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="us",host="h1",class="far",kind="protected",le="+Inf"}', values: 0+100x80 }
      - { series: 'tenure_standby_round_trip_seconds{cluster="us",host="h1",class="far"}', values: 0.06x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="jp",host="h1",class="far",kind="protected",le="0.1"}', values: 0+0x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="jp",host="h1",class="far",kind="protected",le="0.2"}', values: 0+100x80 }
      - { series: 'tenure_wait_seconds_bucket{cluster="jp",host="h1",class="far",kind="protected",le="+Inf"}', values: 0+100x80 }
      - { series: 'tenure_standby_round_trip_seconds{cluster="jp",host="h1",class="far"}', values: 0.11x80 }
    promql_expr_test:
      - expr: count by (alertname, cluster, class) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TenureSlowWrites",cluster="eu",class="bag"}', value: 1 }
          - { labels: '{alertname="TenureSlowActivations",cluster="us",class="far"}', value: 1 }
