# What to do about each is in docs/operations.md, under the alert's name.
groups:
  - name: gimbal
    rules:
      - alert: GimbalTabletsUnavailable
        expr: gimbal_tablets{state="unavailable"} > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} tablets have lost every copy, and answer CLUSTERDOWN"

      - alert: GimbalLastCopy
        expr: gimbal_copies_missing_max == 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A tablet is down to one complete copy

      - alert: GimbalCopiesMissing
        expr: gimbal_copies_missing > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} copies are still missing"

      - alert: GimbalCopiesShareAMachine
        expr: gimbal_tablets_sharing_a_machine > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tablets would not survive the loss of two machines"

      - alert: GimbalNoActiveCoordinator
        expr: absent(gimbal_coordinator_active == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No coordinator is active, so a failed server would not be replaced

      - alert: GimbalNoStandbyCoordinator
        expr: count(gimbal_coordinator_active) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Only one coordinator is running

      - alert: GimbalServerDown
        expr: max by (server) (gimbal_server_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is down"

      - alert: GimbalServerLimping
        expr: max by (server) (gimbal_server_limping) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is much slower than the other servers"

      - alert: GimbalEtcdElectsSlowly
        expr: max(increase(gimbal_etcd_slow_elections_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: etcd took so long to elect a leader that a failover would have been late

      - alert: GimbalEtcdFillsUp
        expr: min(gimbal_etcd_free_bytes / gimbal_etcd_quota_bytes) < 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: etcd has under a quarter of its quota left, and once it is full no failed server is replaced

      - alert: GimbalEtcdRefusesUpkeep
        expr: max(gimbal_etcd_warnings) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: etcd does not let the coordinator compact it, or see how it is

      - alert: GimbalCannotRepair
        expr: gimbal_repairable_crashes == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The servers that would be left could not repair another crash

      - alert: GimbalCannotLoseAZone
        expr: gimbal_zones_at_risk > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive the loss of some zone

      - alert: GimbalMemoryHigh
        expr: gimbal_memory_used_bytes / gimbal_memory_budget_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory"

      - alert: GimbalMemoryFull
        # A rest that is too small for the next value is never used, so the room seldom reaches 0.
        expr: min_over_time(gimbal_memory_room_bytes[1m]) < 2 * 1024 * 1024
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is full, so writes to its tablets are refused"

      - alert: GimbalDiskTrouble
        expr: max by (server) (gimbal_server_disk_alarms) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has trouble with its disk"

      - alert: GimbalClockSkew
        expr: max by (server) (abs(gimbal_server_clock_ahead_seconds)) >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.server }} is a second or more from the others"

      - alert: GimbalFillStuck
        expr: gimbal_slots_incomplete > 0 and changes(gimbal_slots_incomplete[5m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has completed no slot in five minutes"

      - alert: GimbalOverloaded
        expr: rate(gimbal_requests_shed_total[2m]) > 0.01 * rate(gimbal_requests_total[2m])
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and makes some of its clients wait"

      - alert: GimbalSlowRequests
        expr: >
          histogram_quantile(0.99,
            sum by (instance, le) (rate(gimbal_request_duration_seconds_bucket[2m]))) > 0.003
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "p99 inside {{ $labels.instance }} is over 3 ms"

      # These two have no `for`, since a spell of some seconds is enough to miss a day's goal.
      - alert: GimbalLateReads
        expr: >
          1 - sum by (instance, server) (rate(gimbal_request_duration_seconds_bucket{path!="replicated", le="0.01"}[2m]))
            / sum by (instance, server) (rate(gimbal_request_duration_seconds_bucket{path!="replicated", le="+Inf"}[2m])) > 0.005
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads at {{ $labels.instance }} took over 10 ms"

      - alert: GimbalReadsGivenUp
        expr: >
          sum by (instance, server) (rate({__name__=~"gimbal_(gateway|proxy)_late_total"}[2m]))
            / sum by (instance, server) (rate({__name__=~"gimbal_(gateway|proxy)_read_seconds_count"}[2m])) > 0.001
        labels: {severity: warning}
        annotations:
          summary: "The gateway at {{ $labels.instance }} gave up on {{ $value | humanizePercentage }} of its reads"

      - alert: GimbalHotKey
        expr: avg_over_time(gimbal_server_hot_key_saturated[1m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A hot key's shard on {{ $labels.server }} is saturated; gimbal status names the key"

      - alert: GimbalStalls
        expr: >
          rate(gimbal_background_slice_duration_seconds_count[2m])
            - ignoring (le) rate(gimbal_background_slice_duration_seconds_bucket{le="0.001"}[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Background work holds {{ $labels.instance }} for over 1 ms, every second"
