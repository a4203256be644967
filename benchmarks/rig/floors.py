"""The best that this machine allows any store."""

import contextlib
import json
import subprocess

from harness import GIMBAL, PortBlock, Process, wait_until

from .cores import confined_to, cpus_flag


@contextlib.contextmanager
def _serving(name, folder, port_count, command_for, cpus):
    ports = PortBlock(port_count)
    with confined_to(cpus):
        server = Process(name, ports.first, command_for(ports.first), folder).start()
    try:
        yield server
    finally:
        server.kill()
        ports.release()


def stream_speed(cores, folder):
    """Bytes a second through one TCP stream, between two of the servers' CPUs."""
    def listen(port):
        return ["iperf3", "--server", "--bind", "127.0.0.1", "--port", port, "--forceflush"]

    with _serving("iperf3", folder, 1, listen, cores.shards[:1]) as server:
        wait_until(lambda: "listening" in server.log(), "iperf3 to start")
        with confined_to(cores.shards[-1:]):
            report = subprocess.run(["iperf3", "--client", "127.0.0.1", "--port", str(server.port),
                                     "--time", "1", "--json"], capture_output=True, check=True)
    return json.loads(report.stdout)["end"]["sum_received"]["bits_per_second"] / 8


def floor_server(args, cores, folder):
    """A server with no store, spread evenly over the same CPUs."""
    shards = args.servers * args.threads

    def listen(port):
        return [GIMBAL, "bench", "floor", "--port", port, "--threads", shards, *cpus_flag(cores.shards)]

    return _serving("floor", folder, shards, listen, cores.shards)
