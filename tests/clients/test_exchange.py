"""The example ad exchange runs through the proxy while tablets move and a server crashes."""

import re
import signal
import subprocess
import sys

from harness import wait_until
from harness.process import PATIENCE

from .test_libraries import crash
from .test_tools import EXAMPLES


def test_the_exchange_keeps_its_books_through_moves_and_a_kill(request, cluster):
    proxy = cluster.add_proxy("--timeout-ms", 30_000)
    exchange = subprocess.Popen(
        [sys.executable, EXAMPLES / "exchange/exchange.py", "127.0.0.1", str(proxy.port)],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    request.addfinalizer(exchange.kill)
    assert exchange.stdout.readline().startswith("Holding auctions")
    watcher = cluster.connect(proxy.name)

    def commands():
        return int(re.search(r"total_commands_processed:(\d+)", watcher.call("INFO"))[1])

    def let_it_work():
        before = commands()
        wait_until(
            lambda: commands() > before + 5000 or exchange.poll() is not None, "more auctions"
        )

    for step in [
        lambda: cluster.admin("move", "0-8191", "--to", "s5", "--ownership-first"),
        lambda: cluster.admin("move", "4096-12287", "--to", "s4", "--copy-first"),
        lambda: crash(cluster, "s4"),
    ]:
        let_it_work()
        step()
    let_it_work()
    exchange.send_signal(signal.SIGINT)
    report = exchange.communicate(timeout=PATIENCE)[0]
    print(report)
    assert exchange.returncode == 0 and "The books balance" in report
    assert min(map(int, re.findall(r"\d+", report))) > 0
