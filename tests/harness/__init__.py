"""Runs real Gimbal processes for tests; see docs/testing.md."""

from .cluster import COPIES, Cluster, members
from .ports import PortBlock
from .process import GIMBAL, Process, pause_together, run_gimbal, wait_until
from .resp import SLOTS, Client, Connection, Error, encode, key_in, slot_of
from .secure import Secrets, SecureCluster
from .traffic import Traffic, assert_holds, load

__all__ = [
    "COPIES", "GIMBAL", "SLOTS", "Client", "Cluster", "Connection", "Error", "PortBlock", "Process",
    "Secrets", "SecureCluster", "Traffic", "assert_holds", "encode", "key_in", "load", "members",
    "pause_together", "run_gimbal", "slot_of", "wait_until",
]
