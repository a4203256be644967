#!/usr/bin/python3
"""`gimbal import --redis` exits with 0 although its source evicted keys meanwhile, if its user is not allowed INFO
(`+@all -@dangerous`). The control's user is allowed INFO."""
# Takes: 9 s
from rig_tools import *

KEYS = 100_000
with Local("--no-disk", servers=3) as cluster, Redis("--maxmemory-policy", "allkeys-lru", "--enable-debug-command", "yes") as redis:
    assert redis.call("DEBUG", "POPULATE", KEYS, "key", 500) == "+OK"
    used = int(redis.call("INFO", "memory").split(b"used_memory:")[1].split()[0])
    assert redis.call("CONFIG", "SET", "maxmemory", int(used / 0.95)) == "+OK"
    assert redis.call("ACL", "SETUSER", "importer", "on", ">secret", "~*", "+@all", "-@dangerous", *["+info"] * CONTROL) == "+OK"
    with open(os.open(f"{cluster.dir}/password", os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
        file.write("secret")

    def write_meanwhile():
        wait_for("the scan", lambda: b"cmdstat_scan" in redis.call("INFO", "commandstats"))
        for i in range(150):
            redis.call("SET", f"new:{i}", "x" * 100_000)
    writer = threading.Thread(target=write_meanwhile)
    writer.start()
    code, said = run("import", "--redis", redis.address, "--redis-user", "importer",
                     "--redis-password-file", f"{cluster.dir}/password", *SERVERS)
    writer.join()
    client = Client()
    missing = sum(client.do("EXISTS", f"key:{i}") == ":0" for i in range(0, KEYS, 100))
verdict(code == 0 and missing > 0, f"{missing} of 1000 sampled keys are missing; exit code {code}: {said}")
