"""What bare TCP streams carry between the servers' machines. The limits are counted from that."""

import contextlib
import json
import statistics
import subprocess
import time

from ..bad_day.plan import SERVER_PORTS, Server
from .report import line
from .run import Run

PORT_OFFSET = SERVER_PORTS + 21
STREAM_SECONDS = 3
# The move's target has at least as many donors.
STREAMS_INTO_ONE = 3


def _measure(run: Run, pairs: list[tuple[Server, Server]]) -> list[float]:
    """From the first of each pair to the second, all at once. In bytes a second."""
    ports = [run.plan.server_port + PORT_OFFSET + at % STREAMS_INTO_ONE for at in range(len(pairs))]
    for port, (_, receiver) in zip(ports, pairs):
        if receiver == run.machine.server:
            run.machine.launch(f"iperf3-{port}", "iperf3", "--server", "--one-off", "--port", port)
    time.sleep(1)
    run.meeting.wait_for_all()
    rate = None
    for port, (sender, receiver) in zip(ports, pairs):
        if sender == run.machine.server:
            with contextlib.suppress(subprocess.TimeoutExpired, KeyError):
                done = subprocess.run(
                    ["iperf3", "--client", receiver.host, f"--time={STREAM_SECONDS}", "--json",
                     f"--port={port}"], capture_output=True, timeout=3 * STREAM_SECONDS)
                rate = json.loads(done.stdout)["end"]["sum_received"]["bits_per_second"] / 8
    return run.meeting.gather(rate, lambda rates: sorted(filter(None, rates)))


def streams(run: Run) -> None:
    """Between pairs of servers, and then from three into the spare."""
    members = run.plan.members
    pairs = _measure(run, list(zip(members[::2], members[1::2])))
    into_one = _measure(run, [(each, run.plan.spare) for each in members[:STREAMS_INTO_ONE]])
    if not pairs:
        raise SystemExit("iperf3 reached no machine")
    run.stream = statistics.median(pairs)
    if run.machine.is_control:
        figures = {"median MB/s": run.stream / 1e6, "slowest": pairs[0] / 1e6,
                   "fastest": pairs[-1] / 1e6, "three into the spare": sum(into_one) / 1e6}
        run.record({"name": "streams", **figures}, f"streams: {line(figures)}")
