"""Runs real Gimbal processes for tests; see CONTRIBUTING.md."""

from .background import repeating, running, starving
from .ballast import Ballast
from .cluster import COPIES, Cluster, epochs, members, servers_up, tablet_at
from .known import known_issue, promise, within
from .network import both_ways, one_way
from .networked import PORT, NetworkedCluster
from .ports import PortBlock
from .process import GIMBAL, Process, pause_together, run_gimbal, wait_until
from .recorders import WITHIN_2_S, Load
from .resp import SLOTS, Client, Connection, Error, encode, key_in, slot_of
from .secure import Secrets, SecureCluster
from .traffic import Traffic, assert_holds, load

__all__ = [
    "COPIES", "GIMBAL", "PORT", "SLOTS", "WITHIN_2_S", "Ballast", "Client", "Cluster", "Connection",
    "Error", "Load", "NetworkedCluster", "PortBlock", "Process", "Secrets", "SecureCluster",
    "Traffic", "assert_holds", "both_ways", "encode", "epochs", "key_in", "known_issue", "load",
    "members", "one_way", "pause_together", "promise", "repeating", "run_gimbal", "running",
    "servers_up", "slot_of", "starving", "tablet_at", "wait_until", "within",
]
