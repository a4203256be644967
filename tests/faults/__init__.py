"""Real processes, each on a host of its own, under faults and `gimbal check`."""
