# Prometheus alert rules. They expect a job named feedshift, with the labels of `feedshift nodes targets`.
groups:
  - name: feedshift-promises
    rules:
      # A node that is down exports nothing, so the rules on its metrics fall silent. These two do not.
      - alert: FeedshiftDataCenterDown
        expr: >-
          max by (dc) (up{job="feedshift"}) == 0
          or max by (dc) (absent(up{job="feedshift", dc="east"}) or absent(up{job="feedshift", dc="west"}))
          unless on () (max(last_over_time(feedshift_node_data_centers[1d])) == 1 and on () up{job="feedshift"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node in {{ $labels.dc }} answers, or none is among the targets."
          runbook: docs/runbook.md#a-data-center-is-down
      - alert: FeedshiftRoleDown
        expr: >-
          max by (dc, role) (
          label_replace(up{job="feedshift", roles=~".*gateway.*"}, "role", "gateway", "", "")
          or label_replace(up{job="feedshift", roles=~".*log.*"}, "role", "log", "", "")
          or label_replace(up{job="feedshift", roles=~".*control.*"}, "role", "control", "", "")
          ) == 0 and on (dc) up{job="feedshift"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No {{ $labels.role }} node in {{ $labels.dc }} answers."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeedshiftSlowPages
        expr: >-
          histogram_quantile(0.99,
          sum by (dc, le) (rate(feedshift_gateway_request_seconds_bucket{kind="page"}[1m]))) > 0.03
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Page p99 in {{ $labels.dc }} is above 30 ms."
          runbook: docs/runbook.md#pages-are-slow
      - alert: FeedshiftReadsFail
        expr: >-
          sum by (dc) (rate(feedshift_gateway_requests_total{kind!~"write|admin|other", status=~"429|5.."}[1m]))
          / sum by (dc) (rate(feedshift_gateway_requests_total{kind!~"write|admin|other"}[1m])) > 0.001
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "More than 0.1% of reads fail in {{ $labels.dc }}."
          runbook: docs/runbook.md#reads-or-writes-fail
      - alert: FeedshiftWritesFail
        expr: >-
          sum by (dc) (rate(feedshift_gateway_requests_total{kind="write", status=~"429|5.."}[1m]))
          / sum by (dc) (rate(feedshift_gateway_requests_total{kind="write"}[1m])) > 0.001
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "More than 0.1% of writes have to be sent again in {{ $labels.dc }}."
          runbook: docs/runbook.md#reads-or-writes-fail
      - alert: FeedshiftEventsShowLate
        expr: max by (dc) (feedshift_control_visible_lag_seconds) > 1.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Saved events in {{ $labels.dc }} wait over half of their 3 s to be visible."
          runbook: docs/runbook.md#events-show-late
      - alert: FeedshiftMirrorBehind
        expr: >-
          max by (home, partition) (feedshift_log_position offset 1m)
          > min by (home, partition) (max by (dc, home, partition) (feedshift_log_position))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The other data center lacks events that {{ $labels.home }} saved over a minute ago."
          runbook: docs/runbook.md#the-link-between-the-data-centers-is-cut
      - alert: FeedshiftCopiesDiffer
        expr: max by (dc) (feedshift_control_shard_conditions{condition="differing"}) > 0
        labels: {severity: page}
        annotations:
          summary: "Verification found copies that differ in {{ $labels.dc }}."
          runbook: docs/runbook.md#copies-differ
      - alert: FeedshiftShardUnserved
        expr: max by (dc) (feedshift_control_shard_conditions{condition="unserved"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shards in {{ $labels.dc }} have no live copy in their serving store."
          runbook: docs/runbook.md#shards-have-no-live-copy
      - alert: FeedshiftNoLeader
        # Both data centers have the same groups, so one whose replicas are all down is missed too.
        expr: >-
          (group by (dc, group) (feedshift_raft_leading)
          or group by (dc, group) (label_replace(feedshift_raft_leading{dc="east"}, "dc", "west", "", ""))
          or group by (dc, group) (label_replace(feedshift_raft_leading{dc="west"}, "dc", "east", "", "")))
          and on (dc) up{job="feedshift"} == 1
          unless on (dc, group) feedshift_raft_leading == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            {{ if eq $labels.group "-1" }}Control{{ else }}Log partition {{ $labels.group }}{{ end }}
            in {{ $labels.dc }} has no leader.
          runbook: docs/runbook.md#a-raft-group-has-no-leader
  - name: feedshift-margins
    rules:
      - alert: FeedshiftNodeDown
        # List-only nodes may be stopped for good once their data center has finished its first move.
        expr: >-
          up{job="feedshift"} == 0
          unless (up{roles="list"}
          and on (dc) max by (dc) (feedshift_control_list_needed) == 0)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeedshiftNodeNotReady
        expr: feedshift_node_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has not caught up."
          runbook: docs/runbook.md#a-node-is-not-ready
      - alert: FeedshiftNodeKeepsRestarting
        expr: changes(feedshift_node_start_time_seconds[15m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps restarting."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeedshiftClusterFileRefused
        expr: feedshift_node_cluster_file_refused == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot use its cluster file, and may not start again."
          runbook: docs/runbook.md#a-node-refuses-its-cluster-file
      - alert: FeedshiftRaftGroupShort
        expr: sum by (dc, group) (feedshift_raft_current) < 3
        for: 10m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ if eq $labels.group "-1" }}Control{{ else }}Log partition {{ $labels.group }}{{ end }}
            in {{ $labels.dc }} lacks a replica, so one more fault stops it.
          runbook: docs/runbook.md#a-raft-group-has-no-leader
      - alert: FeedshiftRowCopiesShort
        expr: max by (dc) (feedshift_control_shard_conditions{condition="degraded"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Shards in {{ $labels.dc }} lack a live row copy."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeedshiftZoneLossUnsafe
        expr: max by (dc) (feedshift_control_zone_risks) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.dc }} would not survive the loss of one of its zones."
          runbook: docs/runbook.md#the-loss-of-a-zone-would-not-be-survived
      - alert: FeedshiftMoveHeldBack
        expr: feedshift_control_pace <= 0.1 and feedshift_control_leading == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A limit holds the move in {{ $labels.dc }} to a tenth of its pace, or less."
          runbook: docs/runbook.md#the-move-stands-still
      - alert: FeedshiftDiskFilling
        expr: >-
          feedshift_node_disk_free_bytes < 2 * 2^30
          or predict_linear(feedshift_node_disk_free_bytes[1h], 4 * 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full, or will be in four hours."
          runbook: docs/runbook.md#a-disk-is-full
      - alert: FeedshiftLogRunningOutOfDisk
        expr: feedshift_log_disk_left_seconds < 7 * 86400
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "The log on {{ $labels.node }} fills its disk in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#a-disk-is-full
      - alert: FeedshiftArchiveDown
        expr: feedshift_archive_down == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot use its archive, so its disk is filling."
          runbook: docs/runbook.md#the-archive-is-down
      - alert: FeedshiftArchiveUnclaimed
        expr: feedshift_archive_unclaimed == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} erases no deleted text in its archive until the cluster claims that."
          runbook: docs/runbook.md#the-archive-is-unclaimed
      - alert: FeedshiftArchiveDamaged
        expr: increase(feedshift_archive_damage_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found an object of its archive missing or damaged."
          runbook: docs/runbook.md#the-archive-is-damaged
      - alert: FeedshiftHeapFilling
        expr: feedshift_node_heap_live_bytes / feedshift_node_heap_limit_bytes > 0.85
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} keeps over 85% of its heap in use."
          runbook: docs/runbook.md#a-heap-is-full
      - alert: FeedshiftListStoreFilling
        expr: max by (dc) (feedshift_control_list_fullness) > 0.85
        labels: {severity: ticket}
        annotations:
          summary: "A list node in {{ $labels.dc }} is nearly full. It will overflow onto its disk, and then refuse writes."
          runbook: docs/runbook.md#the-list-store-is-full
      - alert: FeedshiftListStoreOverflowing
        expr: max by (dc) (feedshift_control_list_fullness) > 1
        labels: {severity: page}
        annotations:
          summary: "A list node in {{ $labels.dc }} has filled its memory, and overflows onto its disk."
          runbook: docs/runbook.md#the-list-store-is-full
      - alert: FeedshiftListStoreFull
        expr: max by (dc) (feedshift_control_list_full) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.dc }} refuses writes, since a list store is full."
          runbook: docs/runbook.md#the-list-store-is-full
      - alert: FeedshiftWayBackAtRisk
        expr: max by (dc) (feedshift_control_list_kept_fullness) > 0.85
        labels: {severity: page}
        annotations:
          summary: "A list node in {{ $labels.dc }} will soon give up copies that a rollback needs."
          runbook: docs/runbook.md#a-rollback-would-not-fit
      - alert: FeedshiftWayBackLost
        expr: max by (dc) (feedshift_control_list_copies_given_up) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards in {{ $labels.dc }} cannot be rolled back, since their list copies do not fit."
          runbook: docs/runbook.md#a-rollback-would-not-fit
      - alert: FeedshiftEventsHeldBack
        expr: max by (dc) (feedshift_control_held_back_events) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.dc }} holds back {{ $value }} saved events of the abandoned data center."
          runbook: docs/runbook.md#events-are-held-back
      - alert: FeedshiftClockWrong
        expr: abs(feedshift_node_clock_seconds - timestamp(feedshift_node_clock_seconds)) > 15
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.node }} is {{ $value }} seconds away from that of Prometheus."
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: FeedshiftCertificateEnding
        expr: min(feedshift_certificate_expiry_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate ends within 30 days."
          runbook: docs/runbook.md#a-certificate-is-ending
      - alert: FeedshiftCertificateAboutToEnd
        expr: min(feedshift_certificate_expiry_seconds) - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: "A certificate ends within two days, or has ended."
          runbook: docs/runbook.md#a-certificate-is-ending
