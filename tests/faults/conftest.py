import functools
import shutil

import pytest

from harness import NetworkedCluster
from harness.network import Network


@pytest.fixture
def network(namespaces, tmp_path):
    """One with no cluster in it."""
    network = Network(tmp_path)
    yield network
    network.close()
    for directory in filter(lambda path: path.is_dir(), tmp_path.iterdir()):
        shutil.rmtree(directory)


@pytest.fixture
def new_cluster(namespaces, new_cluster):
    return functools.partial(new_cluster, kind=NetworkedCluster, servers=6, coordinators=2, etcd=3,
                             threads=2, memory="512M")


@pytest.fixture
def cluster(new_cluster):
    return new_cluster()
