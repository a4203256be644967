import contextlib
import shutil

import pytest

from harness import Cluster, Connection, PortBlock, Process, wait_until


@pytest.fixture
def new_cluster(tmp_path):
    """new_cluster(servers=5, coordinators=1, etcd=1, init=True, threads=1, memory="256M", disks=True, kind=Cluster)"""
    clusters = []

    def start(threads=1, memory="256M", disks=True, kind=Cluster, **shape):
        folder = tmp_path / f"cluster{len(clusters)}"
        folder.mkdir()
        clusters.append(kind(folder, threads, memory, disks))
        clusters[-1].start(**shape)
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()
        for process in cluster.processes:  # Only the logs stay; each etcd alone takes 128 MB.
            shutil.rmtree(cluster.folder / process.name, ignore_errors=True)


@pytest.fixture
def cluster(new_cluster):
    """Five servers of two threads, serving, with the balancer off."""
    return new_cluster(threads=2)


@pytest.fixture
def new_redis(tmp_path):
    """new_redis(*flags) starts a real Redis, and returns its address and a connection to it."""
    with contextlib.ExitStack() as stack:
        def start(*flags):
            ports = PortBlock()
            stack.callback(ports.release)
            command = ["redis-server", "--bind", "127.0.0.1", "--port", ports.first, "--cluster-port", ports.first + 1,
                       "--save", "", "--dir", tmp_path, *flags]
            server = Process(f"redis-{ports.first}", ports.first, command, tmp_path).start()
            stack.callback(server.kill)
            wait_until(lambda: "Ready to accept connections" in server.log(), "Redis to start")
            return server.address, stack.enter_context(Connection(server.port))

        yield start


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Shows the end of each Gimbal process's log with a failure."""
    report = (yield).get_result()
    if report.failed and "tmp_path" in getattr(item, "funcargs", {}):
        for log in sorted(item.funcargs["tmp_path"].glob("cluster*/[cps]*.log")):
            lines = log.read_text(errors="replace").splitlines()
            report.sections.append((str(log), "\n".join(lines[-15:])))
