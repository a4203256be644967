#!/usr/bin/python3
"""An imitated peer of 0.1.0 has no secret, but says hello with the id that CLUSTER MYID once gave. While it does, the upgraded
cluster does not serve. CONTROL=1 has another id."""
# Takes: 25 s
# Needs: OLD_GIMBAL
# Heavy: it waits for a start that never ends
from rig_tools import *


def frame(payload):
    checksum = 0xFFFFFFFF
    for byte in payload:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return struct.pack("<II", len(payload), checksum) + payload


with Local("--secure", servers=3, program=OLD_GIMBAL) as cluster:
    with cluster.connect("s1") as link:
        hello = frame(struct.pack("<IQ17x", 4, int(link.call("CLUSTER", "MYID")[5:21], 16) ^ CONTROL))
    assert cluster.down()[0] == 0
    cluster.tls.load_cert_chain(f"{cluster.dir}/secrets/certificate.pem", f"{cluster.dir}/secrets/key.pem")
    up, until = subprocess.Popen([GIMBAL, "local", "up", "--dir", cluster.dir], stdout=subprocess.DEVNULL), time.time() + 20
    while up.poll() is None and time.time() < until:
        with contextlib.suppress(OSError), Link(PORT + 401, cluster.tls) as peer:
            peer.send(hello)
            peer.socket.recv(100)
        time.sleep(0.2)
    serves = up.returncode == 0
    assert serves or "is still running" in cluster.read("c1/log"), cluster.read("c1/log")
    up.kill()
verdict(not serves, f"serving within 20 s: {serves}")
