#!/usr/bin/python3
"""A proxy's login has a key pattern. FLUSHALL through it says OK, and deletes nothing. CONTROL=1: the login has no pattern."""
# Takes: 5 s
from rig_proxy import *

with Cluster("--no-disk", "--secure", servers=3) as c:
    secrets, password = f"{c.dir}/secrets", "0123456789abcdef0123456789abcdef"
    with open(f"{secrets}/users", "a") as users, open(f"{secrets}/ads", "w") as file:
        users.write(f"ads read-write {password}" + " ~ads:*" * (not CONTROL) + "\n")
        file.write(password)
    for name in c.servers:
        os.kill(c.pid(name), signal.SIGHUP)
    time.sleep(0.5)
    assert c.ask_owner("SET", "other:1", 1) == "+OK"
    with Proxy("--cluster-user", "ads", "--cluster-password-file", f"{secrets}/ads", "--cluster-tls-ca", f"{secrets}/certificate.pem") as proxy:
        reply, left = proxy.ask("FLUSHALL"), proxy.ask("DBSIZE")
    verdict(reply == "+OK" and left != ":0", f"FLUSHALL gave {reply}, and then DBSIZE {left}")
