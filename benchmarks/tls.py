"""What TLS and credentials on every connection cost, in the most that a cluster serves."""

import copy

from harness import Cluster, SecureCluster

from . import saturation
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, shell
from .rig.gimbal import budget_for, gimbal_cluster

define = saturation.define


def measure(args, folder, kind):
    cores, args = Cores(args), copy.copy(args)
    with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES), kind=kind) as cluster:
        if kind is SecureCluster:
            args.bench_flags += " " + shell(*cluster.secrets.client_flags())
        return saturation.measure(args, cores, folder, kind.__name__, cluster["s1"].address)


def run(args, folder):
    plain, secure = (measure(args, folder, kind) for kind in (Cluster, SecureCluster))
    return [{f"on {args.servers * args.threads} CPUs": shape, "plain, keys/s": plain[shape],
             "TLS, keys/s": secure[shape], "ratio": secure[shape] / plain[shape]} for shape in plain]
