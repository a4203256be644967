# For `promtool test rules`. Each alert is seen both silent and firing.
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 1m

tests:
  - name: a crash that is repaired at once, then two that are not, then a third
    interval: 1m
    input_series:
      - {series: gimbal_coordinator_active, values: 1x40}
      - {series: 'gimbal_coordinator_active{instance="c2"}', values: 0x40}
      - {series: 'gimbal_server_up{server="s1"}', values: 1 0 1x7 0x30}
      - {series: gimbal_copies_missing, values: 0 12 0x7 20x30}
      - {series: gimbal_copies_missing_max, values: 0 1 0x7 2x19 3x10}
      - {series: 'gimbal_tablets{state="unavailable"}', values: 0x29 1x10}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 1m}
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="GimbalLastCopy"}', value: 1}
          - {labels: '{alertname="GimbalServerDown"}', value: 1}
      - expr: *firing
        eval_time: 33m
        exp_samples:
          - {labels: '{alertname="GimbalTabletsUnavailable"}', value: 1}
          - {labels: '{alertname="GimbalCopiesMissing"}', value: 1}
          - {labels: '{alertname="GimbalServerDown"}', value: 1}

  - name: a server limps for a moment, and then for long
    interval: 1m
    input_series:
      - {series: gimbal_coordinator_active, values: 1x20}
      - {series: 'gimbal_coordinator_active{instance="c2"}', values: 0x20}
      - {series: 'gimbal_server_limping{server="s1"}', values: 0 1 0x7 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="GimbalServerLimping"}', value: 1}

  - name: copies share a machine for a moment, and then for long
    interval: 1m
    input_series:
      - {series: gimbal_coordinator_active, values: 1x20}
      - {series: 'gimbal_coordinator_active{instance="c2"}', values: 0x20}
      - {series: gimbal_tablets_sharing_a_machine, values: 0 4 0x7 4x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="GimbalCopiesShareAMachine"}', value: 1}

  - name: the last coordinator loses etcd
    interval: 1m
    input_series:
      - {series: gimbal_coordinator_active, values: 1x14 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="GimbalNoActiveCoordinator"}', value: 1}
          - {labels: '{alertname="GimbalNoStandbyCoordinator"}', value: 1}

  - name: a server is well for ten minutes, and then has every trouble
    interval: 1m
    input_series:
      - {series: gimbal_coordinator_active, values: 1x30}
      - {series: 'gimbal_coordinator_active{instance="c2"}', values: 0x30}
      - {series: gimbal_memory_budget_bytes, values: 100x30}
      - {series: gimbal_memory_used_bytes, values: 70x10 95x20}
      - {series: gimbal_etcd_slow_elections_total, values: 0x10 1x20}
      - {series: gimbal_etcd_quota_bytes, values: 100x30}
      - {series: gimbal_etcd_free_bytes, values: 30x10 20x20}
      - {series: gimbal_etcd_warnings, values: 0x10 1x20}
      - {series: gimbal_repairable_crashes, values: 1x10 0x20}
      - {series: gimbal_zones_at_risk, values: 0x10 1x20}
      - {series: gimbal_memory_room_bytes, values: 20000000x10 109488x20}
      - {series: gimbal_server_disk_alarms, values: 0x10 1x20}
      - {series: gimbal_server_clock_ahead_seconds, values: 0.5x10 -2x20}
      - {series: gimbal_server_hot_key_saturated, values: 0x10 1x20}
      - {series: gimbal_requests_total, values: 0+1000x30}
      - {series: gimbal_requests_shed_total, values: 0+1x10 100+100x20}
      - {series: gimbal_slots_incomplete, values: 200-10x10 100x20}
      - {series: 'gimbal_request_duration_seconds_bucket{le="0.001"}', values: 0+1000x10 11000+500x20}
      - {series: 'gimbal_request_duration_seconds_bucket{le="0.01"}', values: 0+1000x30}
      - {series: 'gimbal_request_duration_seconds_bucket{le="+Inf"}', values: 0+1000x30}
      - {series: 'gimbal_background_slice_duration_seconds_bucket{le="0.001"}', values: 0+990x10 10890+800x20}
      - {series: gimbal_background_slice_duration_seconds_count, values: 0+1000x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="GimbalEtcdElectsSlowly"}', value: 1}
          - {labels: '{alertname="GimbalEtcdFillsUp"}', value: 1}
          - {labels: '{alertname="GimbalEtcdRefusesUpkeep"}', value: 1}
          - {labels: '{alertname="GimbalCannotRepair"}', value: 1}
          - {labels: '{alertname="GimbalCannotLoseAZone"}', value: 1}
          - {labels: '{alertname="GimbalMemoryHigh"}', value: 1}
          - {labels: '{alertname="GimbalMemoryFull"}', value: 1}
          - {labels: '{alertname="GimbalDiskTrouble"}', value: 1}
          - {labels: '{alertname="GimbalClockSkew"}', value: 1}
          - {labels: '{alertname="GimbalHotKey"}', value: 1}
          - {labels: '{alertname="GimbalFillStuck"}', value: 1}
          - {labels: '{alertname="GimbalOverloaded"}', value: 1}
          - {labels: '{alertname="GimbalSlowRequests"}', value: 1}
          - {labels: '{alertname="GimbalStalls"}', value: 1}

  - name: a server is slow for 15 s, and then so is a proxy; late writes do not count
    interval: 15s
    input_series:
      - {series: gimbal_coordinator_active, values: 1x80}
      - {series: 'gimbal_coordinator_active{instance="c2"}', values: 0x80}
      - {series: 'gimbal_request_duration_seconds_bucket{path="immediate", le="0.001"}', values: 0+1000x20 20850+1000x60}
      - {series: 'gimbal_request_duration_seconds_bucket{path="immediate", le="0.01"}', values: 0+1000x20 20850+1000x60}
      - {series: 'gimbal_request_duration_seconds_bucket{path="immediate", le="+Inf"}', values: 0+1000x81}
      - {series: 'gimbal_request_duration_seconds_bucket{path="replicated", le="0.01"}', values: 0x81}
      - {series: 'gimbal_request_duration_seconds_bucket{path="replicated", le="+Inf"}', values: 0+7x81}
      - {series: gimbal_proxy_read_seconds_count, values: 0+1000x81}
      - {series: gimbal_proxy_late_total, values: 0x40 40x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="GimbalLateReads"}', value: 1}]}
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="GimbalReadsGivenUp"}', value: 1}]}
      - {expr: *firing, eval_time: 15m}
