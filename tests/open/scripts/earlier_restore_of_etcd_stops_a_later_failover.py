#!/usr/bin/python3
"""etcd is moved by a fresh snapshot, and the coordinator's term goes on in the restored one. Later one machine falls silent, with three servers
and the active coordinator. The standby only now notices the restore, and fails nothing over. CONTROL=1 restarts etcd without a restore."""
# Takes: 25 s
from rig_moves import *

with Farm(servers=9, machines=[0, 0, 0, 1, 1, 1, 2, 2, 2], memory="128M", coordinators=2) as farm:
    keys, peer = farm.fill(0, 16383, 0.1, 100), f"http://127.0.0.1:{PORT + 411}"
    farm.signal(signal.SIGTERM, "etcd")
    farm.children["etcd"].wait()
    if not os.environ.get("CONTROL"):
        os.rename(f"{farm.dir}/etcd", f"{farm.dir}/old")
        subprocess.run(["etcdctl", "snapshot", "restore", "old/member/snap/db", "--skip-hash-check", "--name=e", "--data-dir=etcd",
                        f"--initial-cluster=e={peer}", f"--initial-advertise-peer-urls={peer}"],
                       cwd=farm.dir, check=True, capture_output=True, env={**os.environ, "ETCDCTL_API": "3"})
    farm.start("etcd")
    time.sleep(4)
    farm.run("move", "0-99", "--to", "s4", timeout=10)[0] == 0 and wait_until(farm.settled, 8) or give_up("not healthy")
    active = "c1" if "c1 is active" in farm.run("status")[1] else "c2"
    farm.signal(signal.SIGSTOP, active, "s7", "s8", "s9")
    began = time.time()
    replies = Client([farm.address[s] for s in farm.servers[:6]], 0.5).many([("SET", key, "new") for key in keys], 12)
    took, failed = time.time() - began, sum(map(is_error, replies))
    verdict(failed > 0, f"{took:.1f} s after a machine was lost {failed} of {len(keys)} writes fail; the standby says "
                        f"{[line for line in farm.log('c2' if active == 'c1' else 'c1').splitlines() if 'restored' in line][-1:]}")
