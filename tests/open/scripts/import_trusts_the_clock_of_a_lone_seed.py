#!/usr/bin/python3
"""One server of five comes back with its wall clock two hours slow, and cannot reach the coordinator. An import that has it first
in --servers writes through the others, but takes the time from it: every key with under two hours to live is dropped, and the
exit code is 0. In the control its clock is as wrong, and it reaches the coordinator."""
# Takes: 6 s
from rig_clock import SKEWED, skew
from rig_tools import *

with Local(servers=5) as cluster, Redis() as redis:
    for i in range(500):
        redis.call("SET", f"hour{i}", "x", "EX", 3600)
    redis.call("SET", "day", "x", "EX", 86400)
    cluster.kill("s1")
    skew.seek(0), skew.write(struct.pack("qq", 0, -7200))
    script = cluster.read("s1/run").replace("\nexec ", f"\nexec {SKEWED} ")
    with open(f"{cluster.dir}/s1/run", "w") as file:
        file.write(script if CONTROL else script.replace(f":{PORT + 400}", f":{PORT + 390}"))
    cluster.start("s1")
    time.sleep(4)
    cluster.settle()

    code, said = run("import", "--redis", redis.address, "--servers", f"127.0.0.1:{PORT},127.0.0.1:{PORT + 4}")
    client = Client(PORT + 4)
    there = sum(client.do("EXISTS", f"hour{i}") == ":1" for i in range(500))
    left = int(client.do("TTL", "day")[1:])
verdict(code == 0 and (there < 500 or left < 86000), f"exit code {code}, {there} of 500 keys arrived, a day's TTL is {left} s: {said}")
