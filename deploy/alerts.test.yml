# Run by bin/test, as: promtool test rules deploy/alerts.test.yml
# Each case lists every alert that fires. Samples are 30 seconds apart.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster is quiet
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="east", group="0"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="west", group="0"}', values: 1x40}
      - {series: 'feedshift_gateway_requests_total{dc="east", kind="page", status="200"}', values: 0+100x40}
      - {series: 'feedshift_gateway_requests_total{dc="east", kind="page", status="404"}', values: 0+9x40}
      - {series: 'feedshift_gateway_requests_total{dc="east", kind="write", status="200"}', values: 0+100x40}
      - {series: 'feedshift_control_shard_conditions{dc="east", condition="differing"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples: []

  - name: a data center stops
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1 1 1 0x40}
      - {series: 'feedshift_raft_leading{dc="east", group="0"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="west", group="0"}', values: 1 1 1 stale}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftDataCenterDown", severity="page", dc="west"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftNodeDown", severity="ticket", job="feedshift", dc="west", roles="gateway,log,control"}'}

  - name: a data center leaves the targets
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftDataCenterDown", severity="page", dc="west"}'}

  - name: a lone data center misses no other until its cluster file has one
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="east", group="0"}', values: 1x40}
      - {series: 'feedshift_node_data_centers{dc="east"}', values: 1x20 2x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 15m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftDataCenterDown", severity="page", dc="west"}'}

  - name: all gateways stop
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway"}', values: 1 1 1 0x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftRoleDown", severity="page", dc="west", role="gateway"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftNodeDown", severity="ticket", job="feedshift", dc="west", roles="gateway"}'}

  - name: all of one partition's replicas stop
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="east", group="1"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="west", group="1"}', values: 1 1 1 stale}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftNoLeader", severity="page", dc="west", group="1"}'}

  - name: control has no leader
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_raft_leading{dc="east", group="-1"}', values: 1 1 1 0x40}
      - {series: 'feedshift_raft_leading{dc="west", group="-1"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftNoLeader", severity="page", dc="east", group="-1"}'}

  - name: list nodes stop once all shards are finished
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="east", roles="list"}', values: 1 1 1 0x40}
      - {series: 'feedshift_control_shards{dc="east", state="idle"}', values: 8x40}
      - {series: 'feedshift_control_list_needed{dc="east"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples: []

  - name: uploads and reads are turned away
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_gateway_requests_total{dc="east", kind="write", status="200"}', values: 0+100x40}
      - {series: 'feedshift_gateway_requests_total{dc="east", kind="write", status="429"}', values: 0+5x40}
      - {series: 'feedshift_gateway_requests_total{dc="east", kind="page", status="429"}', values: 0+5x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftWritesFail", severity="page", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftReadsFail", severity="page", dc="east"}'}

  - name: pages are slow
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_gateway_request_seconds_bucket{dc="east", kind="page", le="0.03"}', values: 0+95x40}
      - {series: 'feedshift_gateway_request_seconds_bucket{dc="east", kind="page", le="0.1"}', values: 0+100x40}
      - {series: 'feedshift_gateway_request_seconds_bucket{dc="east", kind="page", le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftSlowPages", severity="page", dc="east"}'}

  - name: events show late, at home and abroad
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_control_visible_lag_seconds{dc="east"}', values: 2x40}
      - {series: 'feedshift_log_position{dc="east", home="east", partition="0"}', values: 0+100x40}
      - {series: 'feedshift_log_position{dc="west", home="east", partition="0"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftEventsShowLate", severity="page", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftMirrorBehind", severity="page", home="east", partition="0"}'}

  - name: shards are in trouble
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_control_shard_conditions{dc="east", condition="differing"}', values: 1x40}
      - {series: 'feedshift_control_shard_conditions{dc="east", condition="unserved"}', values: 1x40}
      - {series: 'feedshift_control_shard_conditions{dc="east", condition="degraded"}', values: 1x40}
      - {series: 'feedshift_control_zone_risks{dc="east"}', values: 2x40}
      - {series: 'feedshift_control_zone_risks{dc="west"}', values: 0x40}
      - {series: 'feedshift_raft_current{dc="east", group="0"}', values: 2x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 11m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftCopiesDiffer", severity="page", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftShardUnserved", severity="page", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftRowCopiesShort", severity="ticket", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftZoneLossUnsafe", severity="ticket", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftRaftGroupShort", severity="page", dc="east", group="0"}'}

  - name: a node is in trouble
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_node_ready{node="a"}', values: 0x40}
      - {series: 'feedshift_node_start_time_seconds{node="a"}', values: 0+30x40}
      - {series: 'feedshift_node_cluster_file_refused{node="a"}', values: 1x40}
      - {series: 'feedshift_node_disk_free_bytes{node="a"}', values: 1000x40}
      - {series: 'feedshift_node_heap_live_bytes{node="a"}', values: 90x40}
      - {series: 'feedshift_node_heap_limit_bytes{node="a"}', values: 100x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 16m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftNodeNotReady", severity="ticket", node="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftNodeKeepsRestarting", severity="ticket", node="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftClusterFileRefused", severity="page", node="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftDiskFilling", severity="page", node="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftHeapFilling", severity="page", node="a"}'}

  - name: an archive fails, and one disk has a day left
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x260}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x260}
      - {series: 'feedshift_log_disk_left_seconds{node="a"}', values: 86400x260}
      - {series: 'feedshift_log_disk_left_seconds{node="b"}', values: 864000x260}
      - {series: 'feedshift_archive_down{node="a"}', values: 1x260}
      - {series: 'feedshift_archive_down{node="b"}', values: 0x260}
      - {series: 'feedshift_archive_unclaimed{node="a"}', values: 0x200 1x60}
      - {series: 'feedshift_archive_unclaimed{node="b"}', values: 1x260}
      - {series: 'feedshift_archive_damage_total{node="a"}', values: 0x240 1x20}
      - {series: 'feedshift_archive_damage_total{node="b"}', values: 3x260}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 125m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftLogRunningOutOfDisk", severity="ticket", node="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftArchiveDown", severity="ticket", node="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftArchiveUnclaimed", severity="ticket", node="b"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftArchiveDamaged", severity="ticket", node="a"}'}

  - name: a low limit holds the move
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_control_pace{dc="east"}', values: 0.1x40}
      - {series: 'feedshift_control_leading{dc="east"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 16m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftMoveHeldBack", severity="ticket", dc="east"}'}

  - name: one clock is slow, and one is fast
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_node_clock_seconds{node="right"}', values: 2+30x40}
      - {series: 'feedshift_node_clock_seconds{node="slow"}', values: -60+30x40}
      - {series: 'feedshift_node_clock_seconds{node="fast"}', values: 20+30x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftClockWrong", node="slow", severity="ticket"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftClockWrong", node="fast", severity="ticket"}'}

  - name: a certificate ends tomorrow
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_certificate_expiry_seconds', values: 86400x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftCertificateEnding", severity="ticket"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftCertificateAboutToEnd", severity="page"}'}

  - name: a list node is nearly full
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_control_list_fullness{dc="east"}', values: 0.9x40}
      - {series: 'feedshift_control_list_fullness{dc="west"}', values: 0.8x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftListStoreFilling", severity="ticket", dc="east"}'}

  - name: a list node overflows onto its disk
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_control_list_fullness{dc="east"}', values: 1.1x40}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", severity="page"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftListStoreOverflowing", severity="page", dc="east"}'}

  - name: abandon holds events back until an operator shows them
    interval: 30s
    input_series:
      - {series: 'feedshift_control_held_back_events{dc="east"}', values: 12x19 0x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", alertname="FeedshiftEventsHeldBack"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftEventsHeldBack", severity="ticket", dc="east"}'}
      - expr: ALERTS{alertstate="firing", alertname="FeedshiftEventsHeldBack"}
        eval_time: 15m
        exp_samples: []

  - name: one list store is full, and the other is about to give up the way back
    interval: 30s
    input_series:
      - {series: 'up{job="feedshift", dc="east", roles="gateway,log,control"}', values: 1x40}
      - {series: 'up{job="feedshift", dc="west", roles="gateway,log,control"}', values: 1x40}
      - {series: 'feedshift_control_list_full{dc="east"}', values: 1x40}
      - {series: 'feedshift_control_list_kept_fullness{dc="west"}', values: 0.9x19 0.5x20}
      - {series: 'feedshift_control_list_copies_given_up{dc="west"}', values: 0x19 2x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftListStoreFull", severity="page", dc="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftWayBackAtRisk", severity="page", dc="west"}'}
      - expr: ALERTS{alertstate="firing", dc="west"}
        eval_time: 15m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="FeedshiftWayBackLost", severity="ticket", dc="west"}'}
