"""The dashboard, used as an operator would, on a real cluster."""

import re

import pytest

from harness import SecureCluster, load, wait_until
from harness.background import repeating
from harness.http import get

from .browser import Browser


@pytest.fixture
def browser():
    browser = Browser()
    yield browser
    complaints = browser.complaints()
    browser.driver.quit()
    assert not complaints


def test_moving_and_draining_wait_for_a_confirmation(cluster, browser):
    tablet = cluster.tablet(0)
    target = cluster.outsiders(tablet)[0]
    browser.open(cluster["c1"])
    browser.await_text("#health", "Healthy")

    browser.find("#strip div").click()
    browser.find("[name=to]").send_keys(target)
    browser.await_text("#move-dialog .effect", f"from {tablet['owner']} to {target}")
    browser.find("[name=new_backups]").click()
    browser.find("#move-dialog [type=submit]").click()
    browser.await_text("#move-dialog .error", "servers")  # Five are too few.
    assert cluster.http("/v1/moves")["moves"] == []
    browser.find("[name=new_backups]").click()
    browser.find("#move-dialog [type=submit]").click()
    browser.await_text("#events", f"to {target} is done")
    assert {moved["owner"] for moved in cluster.tablets(*tablet["slots"])} == {target}

    for answer, state in (("button", "up"), ("submit", "draining")):
        browser.find("[data-server=s2]").click()
        browser.find(f"#drain-dialog [type={answer}]").click()
        wait_until(lambda: not browser.find("#drain-dialog").is_displayed())
        assert cluster.server_status("s2")["state"] == state
    browser.await_text("#events", "s2 is draining")


def test_it_shows_a_move_and_then_trouble(new_cluster, browser):
    cluster = new_cluster(servers=4, coordinators=2)
    active = cluster[cluster.status()["coordinator"]]
    browser.open(next(c for c in cluster.coordinators if c is not active))
    browser.await_text("#notice a", active.address)
    browser.find("#notice a").click()

    browser.await_text("#figures", "Crashes it can repair\n1")

    tablet = cluster.tablet(0)
    target = cluster.outsiders(tablet)[0]
    load(cluster.client(), (0, 99), 5000)
    cluster.admin("move", "0-99", "--to", target, "--max-rate", "1K", "--no-wait", "--ownership-first")
    browser.await_text("#flights", f"on {target} (filling), {', '.join(tablet['backups'])} ← left by {tablet['owner']}")
    browser.await_text("#health", "Moving")
    browser.await_text("#flights", "ownership-first: an operator chose it")
    for order, phase in ("pause", "pausing"), ("resume", "copying"):
        browser.run(f"document.querySelector('#flights [data-order={order}]').click()")
        browser.await_text("#flights", phase)
    wait_until(lambda: browser.run("Chart.getChart('latency').data.datasets[1].data.some((point) => point.y > 0)"))

    for name in tablet["backups"]:
        cluster[name].kill()
    browser.await_text("#health", "Too few servers")
    browser.await_text("#flights", "(down)")
    browser.await_text("#figures", "2 of 4")
    browser.await_text("#servers .down", "down")

    active.kill()
    browser.await_text("#notice", "does not answer")
    browser.await_text("#health", "Unknown")


def test_it_asks_for_the_token_and_then_works_over_tls(new_cluster, browser):
    cluster = new_cluster(servers=4, kind=SecureCluster)
    browser.open(cluster["c1"], "https")
    browser.await_text("#notice", "Sign in")
    browser.find("[name=token]").send_keys("a-guess\n")
    browser.await_text("#token-dialog .error", "not the token")
    browser.find("[name=token]").clear()
    browser.find("[name=token]").send_keys(cluster.secrets.values["token"] + "\n")
    browser.await_text("#health", "Healthy")

    browser.find("[data-server=s2]").click()
    browser.find("#drain-dialog [type=submit]").click()
    browser.await_text("#events", "s2 is draining")


def test_a_hot_key_shows_here_in_the_status_and_in_the_metrics_while_it_is_hot(new_cluster, browser):
    cluster = new_cluster(servers=3)
    client, key, shown = cluster.client(), "<b>viral\x1b[2J", "<b>viral\\x1b[2J"
    browser.open(cluster["c1"])

    def is_in_the_metrics():
        page = get(cluster["c1"].port, "/metrics").text
        assert "viral" not in page
        return re.search(r'^gimbal_server_hot_keys{server="s."} 1$', page, re.M)

    with repeating(lambda: client.pipeline([("INCR", key), ("GET", key)] * 1000)):
        wait_until(lambda: [hot["key"] for hot in cluster.status()["hot_keys"]
                            if hot["reads_per_second"] and hot["writes_per_second"]] == [shown], "the status")
        wait_until(lambda: shown in cluster.gimbal("status").stdout, "its table")
        wait_until(is_in_the_metrics, "the metrics")
        browser.await_text("#hot-keys", shown)
    wait_until(lambda: not browser.find("#hot-keys-card").is_displayed(), "the key to cool")
