#!/usr/bin/python3
"""At saturation, servers spend over a tenth more CPU time on a pipelined write than 0.1.0's, in each of three pairs of runs.
CONTROL=1 compares 0.1.0 with itself."""
# Takes: 35 s
# Needs: OLD_GIMBAL
# Heavy: it saturates four cores
from rig_load import *
from rig_tools import OLD_GIMBAL, Local


def microseconds_a_write(program):
    with Local("--no-disk", servers=3, program=program) as c:
        bench("--keys", 100_000, "--load", "--duration", 0.1)
        pids = list(map(c.pid, c.servers))
        before = sum(map(cpu_seconds, pids))
        phase, = bench("--keys", 100_000, "--writes", 1, "--batch", 200, "--warmup", 0, "--duration", 3).values()
        return round(1e6 * (sum(map(cpu_seconds, pids)) - before) / (phase["served_per_second"] * phase["seconds"]), 2)


pairs = [(microseconds_a_write(OLD_GIMBAL), microseconds_a_write(OLD_GIMBAL if CONTROL else GIMBAL)) for _ in range(3)]
verdict(all(new > 1.1 * old for old, new in pairs), f"µs for a write, in 0.1.0 and now: {pairs}")
