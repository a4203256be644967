import contextlib
import os
import shutil

import pytest
from xdist.scheduler import LoadScopeScheduling

from harness import Cluster, Connection, NetworkedCluster, PortBlock, Process, wait_until
from harness.known import BrokenPromise
from harness.network import why_unavailable

# These have the longest tests. They go first, so that no worker is left alone at the end.
SLOW = ("known/", "faults/test_soak", "test_hostile_clients", "test_interrupted_recoveries",
        "test_many_tablets", "test_proxy.py", "test_transfer", "test_upgrades")

# All the tests' etcds share one disk with servers that write gigabytes, and a sync that takes 0.3 s
# costs an election. No test loses the page cache, so nothing else changes.
os.environ.setdefault("ETCD_UNSAFE_NO_FSYNC", "true")


class OneAtATime(LoadScopeScheduling):
    """The default deals runs of neighbours, so that one worker can get all of a slow file."""

    def _split_scope(self, nodeid):
        return nodeid


def pytest_xdist_make_scheduler(config, log):
    return OneAtATime(config, log)


def pytest_collection_modifyitems(items):
    for item in items:
        for mark in item.iter_markers("xfail"):
            if mark.kwargs.get("raises") is not BrokenPromise:
                raise pytest.UsageError(f"{item.nodeid} has a bare xfail: use known_issue")
    items.sort(key=lambda item: not item.nodeid.startswith(SLOW))


def pytest_addoption(parser):
    parser.addoption("--own-cpus", action="store_true", help="divide the CPUs among the workers of -n")


def pytest_configure(config):
    if config.getoption("own_cpus", False) and (worker := getattr(config, "workerinput", None)):
        cpus, count = sorted(os.sched_getaffinity(0)), worker["workercount"]
        index = int(worker["workerid"].removeprefix("gw")) % count
        os.sched_setaffinity(0, cpus[index * len(cpus) // count:(index + 1) * len(cpus) // count])


def remove_data(folder):
    """Only the logs and histories stay; each etcd alone takes 128 MB."""
    for path in folder.iterdir():
        if path.is_dir():
            shutil.rmtree(path, ignore_errors=True)


@pytest.fixture
def namespaces():
    if reason := why_unavailable():
        (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)


@pytest.fixture
def new_cluster(request, tmp_path):
    """Takes the arguments of Cluster and of its start(), and a `kind` of cluster."""
    with contextlib.ExitStack() as stack:
        def start(threads=1, memory="256M", disks=True, kind=Cluster, **shape):
            if issubclass(kind, NetworkedCluster):
                request.getfixturevalue("namespaces")
            folder = tmp_path / f"cluster{len(list(tmp_path.glob('cluster[0-9]*')))}"
            folder.mkdir()
            stack.callback(remove_data, folder)
            cluster = kind(folder, threads, memory, disks)
            stack.callback(cluster.stop)
            cluster.start(**shape)
            return cluster

        yield start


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
def pytest_runtest_makereport(item, call):
    """Shows the end of each Gimbal process's log with a failure."""
    report = (yield).get_result()
    if call.excinfo and call.excinfo.errisinstance(pytest.xfail.Exception):
        report.outcome, report.longrepr = "failed", "a test may not excuse itself: use known_issue"
        del report.wasxfail
    if report.failed and "tmp_path" in getattr(item, "funcargs", {}):
        for log in sorted(item.funcargs["tmp_path"].glob("cluster*/[cps]*.log")):
            lines = log.read_text(errors="replace").splitlines()
            report.sections.append((str(log), "\n".join(lines[-15:])))
