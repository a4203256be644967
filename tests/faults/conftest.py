import os
import shutil

import pytest

from .cluster import Cluster
from .network import Network, why_unavailable


@pytest.fixture
def network(tmp_path):
    if reason := why_unavailable():
        (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)
    network = Network(tmp_path)
    yield network
    network.close()
    # Data directories are large; logs and histories stay for a post-mortem.
    for directory in filter(lambda path: path.is_dir(), tmp_path.iterdir()):
        shutil.rmtree(directory)


@pytest.fixture
def cluster(network):
    cluster = Cluster(network)
    yield cluster
    cluster.assert_nothing_died()
