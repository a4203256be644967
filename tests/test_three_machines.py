"""Three machines of two servers each, with more data than one server can hold."""

import signal
import time

from harness import Connection, repeating, wait_until


def test_a_rolling_restart_fails_no_write_but_a_crash_does(new_cluster):
    cluster = new_cluster(servers=6, machines=3, memory="64M",
                          server_flags=["--busy-poll", "off"],
                          coordinator_flags=["--grace-ms", 3000])
    loaded = cluster.run("bench", "--servers", cluster["s1"].address, "--load", "--duration", 0,
                         "--keys", 70_000, "--value-size", 1000)
    assert loaded.returncode == 0, loaded.stderr
    cluster.wait_for(lambda status: status["repairable_crashes"] == 2 and all(
        server["memory_used"] > 0.53 * server["memory_budget"] for server in status["servers"]),
        "the servers to report their data")
    proxy, replies = cluster.add_proxy("--threads", 1, "--timeout-ms", 30_000), set()

    with Connection(proxy.port) as connection:
        def write():
            replies.update(connection.pipeline([("SET", f"w{i}", "v") for i in range(200)]))
            time.sleep(0.05)

        with repeating(write):
            for server in cluster.servers:
                assert server.kill(signal.SIGTERM) == 0
                time.sleep(1)
                server.start()
                cluster.wait_admitted()
                cluster.wait_healthy()
                cluster.admin("rebalance")
        assert replies == {"OK"}

        with repeating(write):
            cluster["s6"].kill()
            wait_until(lambda: any("no third" in reply for reply in replies.copy()), "a refusal")
