#!/usr/bin/python3
"""In a cluster with TLS and every credential, a value can be read in the servers' files and in a backup.
CONTROL=1 has the application encrypt it first."""
# Shows: always
# Takes: 4 s
from rig_tools import *

SECRET = os.urandom(32).hex().encode()
with Local("--secure", servers=3) as cluster:
    value = bytes(a ^ b for a, b in zip(SECRET, os.urandom(64))) if CONTROL else SECRET
    wait_for("the write", lambda: cluster.ask_owner("SET", "k", value) == "+OK")
    must("backup", f"{cluster.dir}/backup", *SERVERS, "--password-file", f"{cluster.dir}/secrets/password", "--tls-ca", f"{cluster.dir}/secrets/certificate.pem")
    assert cluster.down()[0] == 0
    paths = [f"{cluster.dir}/backup", *glob.glob(f"{cluster.dir}/s*/data/shard-*/*.log")]
    readable = [os.path.relpath(path, cluster.dir) for path in paths if SECRET in open(path, "rb").read()]
verdict(bool(readable), f"the value can be read in {readable}")
