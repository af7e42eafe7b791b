# Prometheus alert rules for Tenure; docs/monitoring.md shows the scrape job that they expect.
# "page" means that players are affected or data is at risk. "ticket" can wait for working hours.
# Only a cluster's leader reports tenure_cluster_* and tenure_group_*, and a series ends at the first
# scrape that lacks it. So that an alert outlasts an election or a failed scrape, the rules drop the
# leader's name and look back 45 s. That must span three scrapes, and be less than any `for`.
groups:
  - name: tenure
    rules:
      - alert: TenureCallsFailing
        expr: >
          sum by (cluster) (rate(tenure_calls_failed_total[2m]))
          / sum by (cluster) (rate(tenure_calls_total[2m])) > 0.01
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} fails {{ $value | humanizePercentage }} of calls"
          action: The outcome label of tenure_calls_total says how, and `tenure status` why.

      - alert: TenureShardsLost
        expr: max by (cluster) (last_over_time(tenure_cluster_shards_lost[45s])) > 0
        labels: { severity: page }
        annotations:
          summary: "No disk has a current copy of {{ $value }} shards of {{ $labels.cluster }}"
          action: Put back a disk of the hosts that `tenure status` names, or see `tenure config give-up`.

      - alert: TenureShardsUnavailable
        expr: max by (cluster) (last_over_time(tenure_cluster_shards_unavailable[45s])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.cluster }} refuse all calls"
          action: Restart the hosts that `tenure status` names. If they are gone, see `tenure cluster recover`.

      - alert: TenureRulesUnmet
        expr: max by (cluster, class) (last_over_time(tenure_cluster_shards_unmet[45s])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.class }} in {{ $labels.cluster }} refuse writes"
          action: "`tenure status` names the rule. Bring back or add hosts that meet it, or change it."

      - alert: TenureNoLeader
        expr: max by (cluster) (tenure_controller_leading) == 0 and max by (cluster) (tenure_joined) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} has no controller leader that can be scraped"
          action: Restart a majority of its voters. If they are gone, see `tenure cluster recover`.

      - alert: TenureStateSetAside
        expr: >
          sum by (cluster) (
          increase(tenure_events_total{event="rebuild_record_set_aside"}[1d]) > 0
          or (tenure_events_total{event="rebuild_record_set_aside"}
          unless tenure_events_total offset 1d))
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} has set aside states that may have acknowledged writes"
          action: Their objects went on from other states after a rebuild. The hosts' logs name them, and `tenure object rivals CLASS --state --json` exports them.

      - alert: TenureClusterWaitsAfterReboot
        expr: max by (cluster) (tenure_disks_in_doubt) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} serves nothing until an operator speaks for its disks"
          action: After a power cut, run `tenure cluster recover --current` there. If disks were put back or copied, first read what `tenure cluster recover` says.

      - alert: TenureClusterInactive
        expr: max by (cluster) (tenure_active) == 0 and max by (cluster) (tenure_joined) == 1 unless max by (cluster) (tenure_disks_in_doubt) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }} is joined, but grants nothing"
          action: GET /health on any of its hosts gives the reason.

      - alert: TenureClusterDark
        expr: avg by (peer) (last_over_time(tenure_group_cluster_dark[45s])) >= 0.5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.peer }} does not answer the other clusters"
          action: Bring it back, or move its players with `tenure config retire`.

      - alert: TenureLastCopy
        expr: max by (cluster) (last_over_time(tenure_cluster_shards_at_one_copy[45s])) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.cluster }} are down to one copy"
          action: Stop no more hosts there, and check that repair is not paused and has room.

      - alert: TenureDiskFull
        expr: last_over_time(tenure_disk_full[45s]) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} has no room to save"
          action: Free space or raise its quota, and add hosts.

      - alert: TenureArchiverBehind
        expr: max by (cluster) (last_over_time(tenure_history_lag_seconds[45s])) > 60
        labels: { severity: page }
        annotations:
          summary: "No archiver has had all of {{ $labels.cluster }}'s changes for {{ $value | humanizeDuration }}"
          action: See the log of `tenure archive`, and its store. Hosts keep changes only so long, and then the history has a gap.

      - alert: TenureMemoryFull
        expr: last_over_time(tenure_memory_kept_bytes[45s]) / last_over_time(tenure_memory_keepable_bytes[45s]) >= 0.9
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} has no memory for more objects"
          action: Restart it with a larger heap, or add hosts. Its objects are still served, but at 130% its shards save nothing.

      - alert: TenureHostsDown
        expr: max by (cluster) (last_over_time(tenure_cluster_hosts{state="down"}[45s])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} hosts of {{ $labels.cluster }} are down"
          action: "`tenure status` names them. Restart or replace them."

      - alert: TenureHostSick
        expr: max by (cluster, peer, reason) (last_over_time(tenure_cluster_host_sick{reason!="stopping"}[45s])) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.peer }} is set aside: {{ $labels.reason }}"
          action: "`tenure status` gives the figures. It rejoins by itself once it is mended."

      - alert: TenurePathBroken
        expr: max by (cluster, from, to, drops) (last_over_time(tenure_cluster_path_broken[45s])) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The path from {{ $labels.cluster }}/{{ $labels.from }} to {{ $labels.to }} drops {{ $labels.drops }} packets"
          action: Check the routes and firewalls between them, or for large packets the MTU. `tenure status` says whether there is a way around.

      - alert: TenureHostInactive
        expr: tenure_active == 0 and tenure_joined == 1 and on (cluster) max by (cluster) (tenure_active) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} runs, but grants nothing"
          action: GET /health on it gives the reason.

      - alert: TenureHostRestarting
        expr: changes(process_start_time_seconds[30m]) > 2 and on (cluster, host) tenure_joined
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} restarted {{ $value }} times in 30 minutes"
          action: Its log gives the cause before each exit.

      # These two allow for a class's standby, and for a quantile that is rounded up to its bucket.
      - alert: TenureSlowActivations
        expr: >
          histogram_quantile(0.99,
          sum by (cluster, class, le) (rate(tenure_wait_seconds_bucket{kind=~"local|protected"}[5m])))
          > 0.05 + 2.5 * max by (cluster, class) (last_over_time(tenure_standby_round_trip_seconds[45s]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Activations of {{ $labels.class }} at home in {{ $labels.cluster }} take {{ $value | humanizeDuration }} at p99"
          action: "`tenure top` names the disk, host or cluster that they wait for."

      - alert: TenureSlowWrites
        expr: >
          histogram_quantile(0.99,
          sum by (cluster, class, le) (rate(tenure_wait_seconds_bucket{kind="write"}[5m])))
          > 0.1 + 2.5 * max by (cluster, class) (last_over_time(tenure_standby_round_trip_seconds[45s]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Writes of {{ $labels.class }} in {{ $labels.cluster }} take {{ $value | humanizeDuration }} at p99"
          action: "`tenure top` names the disk, host or cluster that they wait for."

      - alert: TenureRepairStalled
        expr: >
          max by (cluster) (last_over_time(tenure_cluster_repair_backlog[45s])) > 0
          and max by (cluster) (last_over_time(tenure_cluster_repair_backlog[45s]))
          >= max by (cluster) (last_over_time(tenure_cluster_repair_backlog[45s] offset 10m))
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }} has {{ $value }} replicas to copy, and is not catching up"
          action: "`tenure repair` shows whether it is paused or throttled."

      - alert: TenureBackgroundSlow
        expr: >
          count by (cluster, work) (avg_over_time(tenure_background_held_back[2m]) > 0.7) > 0
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} hosts of {{ $labels.cluster }} have almost no time for {{ $labels.work }} beside game servers"
          action: It advances, but may take 25 times as long as usual. Add hosts, or send some players elsewhere.

      - alert: TenureRulesRelaxed
        expr: max by (cluster, class) (last_over_time(tenure_cluster_shards_relaxed[45s])) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.class }} in {{ $labels.cluster }} bend a prefer rule"
          action: "`tenure status` names the rule. The layout mends itself once it has the hosts."

      - alert: TenureChangeUnsettled
        expr: min by (cluster) (tenure_configuration_settled == 0 and tenure_joined == 1)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The configuration is not settled in {{ $labels.cluster }}"
          action: "`tenure status` says whom it waits for."

      - alert: TenureRecordsStranded
        expr: max(last_over_time(tenure_group_handovers_stranded[45s])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} handovers wait for a dark cluster"
          action: Bring it back, or give its objects up with `tenure config abandon`.

      - alert: TenureClassUnprotected
        expr: max(last_over_time(tenure_group_classes_unprotected[45s])) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} classes that should survive a cluster's loss would not"
          action: "`tenure status` names them, and shows the handover that they wait for."

      - alert: TenureDiskFilling
        expr: last_over_time(tenure_disk_free_bytes[45s]) / last_over_time(tenure_disk_capacity_bytes[45s]) < 0.15
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} has {{ $value | humanizePercentage }} of its disk left"
          action: Add hosts or disk.

      - alert: TenureMemoryFilling
        expr: last_over_time(tenure_memory_kept_bytes[45s]) / last_over_time(tenure_memory_keepable_bytes[45s]) > 0.65
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} has used {{ $value | humanizePercentage }} of its memory for objects"
          action: Add hosts or heap now, while the others could still take over a lost rack's share.

      - alert: TenureCertificateExpiring
        expr: min by (cluster) (tenure_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A host's certificate in {{ $labels.cluster }} expires in {{ $value | humanizeDuration }}"
          action: Replace the file with one from `tenure certs host`. The host reloads it.

      - alert: TenureDueObjectsLate
        expr: sum by (cluster) (increase(tenure_events_total{event="due_objects_late"}[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Objects in {{ $labels.cluster }} have been due for over five minutes"
          action: The hosts' logs name the class. See that a game server of this cluster calls claimDue, keeps up, and clears what it claims.

      # An event's series begins at its first occurrence, which increase() alone would miss.
      - alert: TenureDiskDamaged
        expr: >
          sum by (cluster, host) (
          increase(tenure_events_total{event=~".*_damaged|store_replica_lost"}[1h]) > 0
          or (tenure_events_total{event=~".*_damaged|store_replica_lost"}
          unless tenure_events_total offset 1h))
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cluster }}/{{ $labels.host }} found damaged data on its disk"
          action: It is rebuilt from the other replicas, if one is intact; otherwise see the runbook. Drain the host, and check its disk.
