#!/usr/bin/python3
"""etcd is emptied and the map is made anew, as documented. A snapshot of etcd is taken just before that `gimbal recover`. When it
is restored under the same running coordinator, the map is not written back, and a crash is no longer failed over.
CONTROL=1 takes the snapshot just after the recovery."""
# Takes: 30 s
from rig_disks import *


def etcdctl(c, *words):
    secrets = c.dir + "/secrets"
    subprocess.run(["etcdctl", f"--endpoints=https://127.0.0.1:{PORT + 410}", f"--cacert={secrets}/certificate.pem",
                    f"--cert={secrets}/certificate.pem", f"--key={secrets}/key.pem", *words],
                   check=True, capture_output=True, env={**os.environ, "ETCDCTL_API": "3"})


with Cluster(servers=5) as c:
    keys, peer = [f"k{i}" for i in range(500)], f"https://127.0.0.1:{PORT + 411}"
    put(c, keys, "a")
    c.kill("c1")
    follow_the_steps_for_a_lost_etcd(c)
    if not CONTROL:
        etcdctl(c, "snapshot", "save", c.dir + "/snapshot")
    must("recover", *AT)
    if CONTROL:
        etcdctl(c, "snapshot", "save", c.dir + "/snapshot")
    put(c, keys, "b")
    must("move", "0-99", "--to", "s5", *AT)
    key = next(key for key in keys if c.tablet(key)["owner"] == "s2")
    c.kill("etcd1")
    shutil.rmtree(c.dir + "/etcd1/data")
    etcdctl(c, "snapshot", "restore", c.dir + "/snapshot", "--name=etcd1", f"--data-dir={c.dir}/etcd1/data",
            f"--initial-cluster=etcd1={peer}", f"--initial-advertise-peer-urls={peer}")
    c.start("etcd1")
    within(10, lambda: "writes its map back" in c.read("c1/log") and is_healthy(c))
    code, said = gimbal("status", *AT)
    c.kill("s2")
    reply = Client(c).call("SET", key, "c", seconds=5)
verdict(reply != "+OK", f"status: {said} After a crash, SET got {reply}")
