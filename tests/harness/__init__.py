"""Runs real Gimbal processes for tests; see docs/testing.md."""

from .cluster import Cluster
from .ports import PortBlock
from .process import GIMBAL, Process, run_gimbal, wait_until
from .resp import Client, Connection, Error, encode, key_in, slot_of

__all__ = [
    "GIMBAL", "Client", "Cluster", "Connection", "Error", "PortBlock", "Process", "encode",
    "key_in", "run_gimbal", "slot_of", "wait_until",
]
