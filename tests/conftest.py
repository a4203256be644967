import contextlib
import json
import os
import shutil
from pathlib import Path

import pytest

from harness import Cluster, Connection, NetworkedCluster, PortBlock, Process, wait_until
from harness.known import BrokenPromise
from harness.network import why_unavailable

# All the tests' etcds share one disk with servers that write gigabytes, and a sync that takes 0.3 s
# costs an election. No test loses the page cache, so nothing else changes.
os.environ.setdefault("ETCD_UNSAFE_NO_FSYNC", "true")


def pytest_addoption(parser):
    parser.addoption("--list-into", help="write each test's id, marks and CPUs to this file, for tools/ci")
    # On the command line, pytest would misread an id with "::" in its parameters.
    parser.addoption("--only", help="run only the test with exactly this id")


def pytest_collection_modifyitems(config, items):
    for item in items:
        for mark in item.iter_markers("xfail"):
            if mark.kwargs.get("raises") is not BrokenPromise:
                raise pytest.UsageError(f"{item.nodeid} has a bare xfail: use known_issue")
    if only := config.getoption("only", None):
        items[:] = [item for item in items if item.nodeid == only]
    if path := config.getoption("list_into", None):
        Path(path).write_text(json.dumps([
            {"id": item.nodeid, "marks": [mark.name for mark in item.iter_markers()],
             "cpus": max((mark.args[0] for mark in item.iter_markers("cpus")), default=1)}
            for item in items]))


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
        def start(*flags, program="redis-server"):
            ports = PortBlock()
            stack.callback(ports.release)
            command = [program, "--bind", "127.0.0.1", "--port", ports.first, "--cluster-port", ports.first + 1,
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
