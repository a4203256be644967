"""etcd as people run it: with authentication, shared, full, and with its default timeouts."""

import base64
import contextlib
import json
import os
import re
import shutil
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import assert_holds, known_issue, load, promise, servers_up, wait_until
from harness.false_clock import FalseClock
from harness.http import get


def b64(text):
    return base64.b64encode(text.encode()).decode()


def call(member, method, **request):
    """The reply, or the refusal; nothing while etcd is not there."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        reply = direct.open(f"http://{member.address}/v3/{method}", json.dumps(request).encode())
    except urllib.error.HTTPError as refusal:
        reply = refusal
    except OSError:
        return None
    with reply:
        return json.load(reply)


def must(member, method, **request):
    def succeeds():
        reply = call(member, method, **request) or {}
        return "header" in reply and reply
    return wait_until(succeeds, method)


def only_etcd(new_cluster, *flags, members=1):
    return new_cluster(servers=0, coordinators=0, init=False, etcd=members, etcd_flags=flags)


def grow(cluster, *coordinator_flags):
    cluster.add_coordinator(*coordinator_flags)
    for _ in range(4):
        cluster.add_server()
    cluster.init()


def assert_fails_over(cluster):
    records = load(cluster.client(), (0, 16383), 200)
    cluster["s4"].kill()
    cluster.wait_for(lambda status: "s4" not in servers_up(status) and status["healthy"], "repair")
    assert_holds(cluster.client(), records)


def demand_a_login(etcd):
    for user in ("root", "ads"):
        must(etcd, "auth/user/add", name=user, password=f"{user}'s")
        must(etcd, "auth/role/add", name=user)
        must(etcd, "auth/user/grant", user=user, role=user)
    must(etcd, "auth/role/grant", name="ads",
         perm={"permType": "READWRITE", "key": b64("ads/"), "range_end": b64("ads0")})
    must(etcd, "auth/enable")


def test_a_user_with_rights_to_one_prefix_is_enough_and_logs_in_again(new_cluster, tmp_path):
    cluster = only_etcd(new_cluster, "--bcrypt-cost", 4)
    etcd, password = cluster["etcd1"], tmp_path / "password"
    demand_a_login(etcd)

    password.write_text("wrong\n")
    login = ["--etcd-user", "ads", "--etcd-password-file", password, "--etcd-prefix", "ads"]
    refused = cluster.add_coordinator(*login)
    wait_until(lambda: "etcd cannot be read: etcdserver: authentication failed"
               in cluster.gimbal("status").stderr, "etcd's own words")
    refused.kill()

    password.write_text("ads's\r\n")
    grow(cluster, *login)
    etcd.restart()  # It forgets its tokens.
    assert_fails_over(cluster)


def test_the_documented_certificates_open_an_etcd_that_also_wants_a_login(new_cluster, tmp_path):
    manual = (Path(__file__).parents[1] / "docs/installing.md").read_text()
    steps = re.search(r"```sh\n(certify=.*?)```", manual, re.S)[1].replace("10.0.0.1", "127.0.0.1")
    subprocess.run(["sh", "-ec", steps], cwd=tmp_path, check=True, capture_output=True)
    ca, certificate, key, password = (
        tmp_path / name for name in ("ca.pem", "host.pem", "host.key", "ads"))
    password.write_text("ads's\n")
    cluster = only_etcd(new_cluster, "--bcrypt-cost", 4)
    etcd = cluster["etcd1"]
    demand_a_login(etcd)
    etcd.kill()
    url = f"https://{etcd.address}"
    etcd.command = [word.replace(f"http://{etcd.address}", url) for word in etcd.command] + [
        f"--cert-file={certificate}", f"--key-file={key}", f"--trusted-ca-file={ca}",
        "--client-cert-auth"]
    etcd.start()

    coordinator = cluster.add_coordinator(
        "--etcd-user", "ads", "--etcd-password-file", password, "--etcd-prefix", "ads",
        "--etcd-ca", ca, "--etcd-cert", certificate, "--etcd-key", key)
    coordinator.kill()
    coordinator.command[coordinator.command.index("--etcd") + 1] = url
    coordinator.start()
    for _ in range(4):
        cluster.add_server()
    cluster.init()
    assert_fails_over(cluster)


def test_two_clusters_share_an_etcd_and_leave_its_history(new_cluster):
    first, second = only_etcd(new_cluster), only_etcd(new_cluster, members=0)
    etcd = first["etcd1"]
    grow(first)
    second.etcd.append(etcd)
    grow(second, "--etcd-prefix", "second/")
    second.etcd.clear()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: must(etcd, "kv/put", key=b64("other")), range(2100)))
    for cluster in (first, second):
        wait_until(lambda: "etcd is shared" in cluster["c1"].log(), "it to notice")
        assert_fails_over(cluster)
    assert "header" in call(etcd, "kv/range", key=b64("other"), revision=2)


def test_a_full_etcd_is_named_and_failover_resumes_when_it_has_room(new_cluster):
    cluster = only_etcd(new_cluster)
    etcd = cluster["etcd1"]
    grow(cluster)
    member = must(etcd, "maintenance/status")["header"]["member_id"]
    alarm = {"memberID": member, "alarm": "NOSPACE"}
    assert call(etcd, "maintenance/alarm", action="ACTIVATE", **alarm)["alarms"]
    words = "etcd refuses writes, so no failed server is replaced: etcdserver: mvcc: database space"
    wait_until(lambda: words in cluster.gimbal("status").stderr, "etcd's own words")
    claims = cluster["c1"].log().count("claims term")
    assert words in cluster.gimbal("status").stderr
    assert cluster["c1"].log().count("claims term") == claims

    assert call(etcd, "maintenance/alarm", action="DEACTIVATE", **alarm)["alarms"]
    assert_fails_over(cluster)


def test_a_slow_election_is_reported_with_the_remedy(new_cluster):
    cluster = only_etcd(new_cluster, "--heartbeat-interval", 100, "--election-timeout", 2000,
                        members=3)
    coordinator = cluster.add_coordinator()
    cluster.status()

    def leads(member):
        status = must(member, "maintenance/status")
        return status["leader"] == status["header"]["member_id"]
    next(filter(leads, cluster.etcd)).kill()
    wait_until(lambda: "--election-timeout 300" in coordinator.log(), "the advice")
    metrics = get(coordinator.port, "/metrics").text
    assert re.search(r"^gimbal_etcd_slow_elections_total [1-9]", metrics, re.M)
    assert re.search(r'^gimbal_etcd_calls_total{outcome="unanswered"} [1-9]', metrics, re.M)


def restore_a_snapshot(etcd, *login, of=None):
    """Its own, unless it is `of` another. It is left stopped."""
    def flags(*names):
        return [f"{name}={etcd.command[etcd.command.index(name) + 1]}" for name in names]

    def etcdctl(*words):
        subprocess.run(["etcdctl", "--dial-timeout=60s", "snapshot", *words], check=True,
                       capture_output=True, env={**os.environ, "ETCDCTL_API": "3"})

    data = etcd.command[etcd.command.index("--data-dir") + 1]
    etcdctl("save", f"{data}.snapshot", f"--endpoints={(of or etcd).address}", *login)
    etcd.kill()
    shutil.rmtree(data)
    etcdctl("restore", f"{data}.snapshot",
            *flags("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls"))


def write_as_another_user(etcd, revisions):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: must(etcd, "kv/put", key=b64("other")), range(revisions)))


def test_a_coordinator_logs_in_again_at_a_restored_etcd(new_cluster, tmp_path):
    cluster = only_etcd(new_cluster, "--bcrypt-cost", 4)
    etcd, password = cluster["etcd1"], tmp_path / "password"
    write_as_another_user(etcd, 100)
    demand_a_login(etcd)
    password.write_text("ads's\n")
    grow(cluster, "--etcd-user", "ads", "--etcd-password-file", password, "--etcd-prefix", "ads")
    restore_a_snapshot(etcd, "--user=root:root's")
    wait_until(lambda: "etcd cannot be reached" in cluster.gimbal("status").stderr, "it to notice")
    etcd.start()
    cluster.wait_healthy()
    assert_fails_over(cluster)


def six_servers_without_a_coordinator(new_cluster):
    cluster = new_cluster(servers=6, machines=2, disks=False,
                          coordinator_flags=["--grace-ms", 5000])
    write_as_another_user(cluster["etcd1"], 100)
    cluster.wait_healthy()
    cluster["c1"].kill()
    return cluster


def gives_up_the_silent(cluster, silent):
    """Whether the next coordinator declares them down, or else says why it will not."""
    def verdict():
        result = cluster.gimbal("status", "--json")
        if result.returncode == 0 and silent[0].name not in servers_up(json.loads(result.stdout)):
            return "down"
        return "2 other servers are not heard" in result.stderr and "awaited"

    for server in silent:
        server.pause()
    cluster["c1"].command[-1] = "0"
    cluster["c1"].start()
    return wait_until(verdict, "a verdict") == "down"


def test_a_restored_etcd_awaits_servers_that_may_be_serving_under_the_old_one(new_cluster):
    cluster = six_servers_without_a_coordinator(new_cluster)
    restore_a_snapshot(cluster["etcd1"])
    cluster["etcd1"].start()
    assert not gives_up_the_silent(cluster, cluster.servers[1::2])
    for server in cluster.servers[1::2]:
        server.resume()
    cluster.wait_healthy()
    assert_fails_over(cluster)


def start_half_a_clone(new_cluster):
    original, clone = new_cluster(servers=5, disks=False), only_etcd(new_cluster)
    records = load(original.client(), (0, 16383), 100)
    original.wait_healthy()
    restore_a_snapshot(clone["etcd1"], of=original["etcd1"])
    clone["etcd1"].start()
    clone.disks = False
    clone.add_coordinator()
    for _ in range(3):
        clone.add_server()
    return original, clone, records


@known_issue("journal/bugs/bug-a-clone-took-its-original-down.md", strict=False)
def test_a_half_started_clone_shows_no_server_of_its_original(new_cluster):
    original, clone, _ = start_half_a_clone(new_cluster)

    def nodes():
        with contextlib.suppress(OSError), clone.connect("s1") as link:
            shown = str(link.call("CLUSTER", "NODES"))
            return "16383" in shown and shown

    shown = wait_until(nodes, "the clone's map")
    promise(not any(server.address in shown for server in original.servers), shown)


def test_a_half_started_clone_leaves_its_running_original_alone(new_cluster):
    original, clone, records = start_half_a_clone(new_cluster)

    def has_given_the_original_up():
        try:
            with clone.connect("s3") as link:
                shown = str([link.call("GIMBAL", "MAP"), link.call("GET", "k")])
        except ConnectionRefusedError:
            return False
        assert not any(server.address in shown or f"'127.0.0.1', {server.port}," in shown
                       for server in original.servers)
        result = clone.gimbal("status", "--json")
        up = result.returncode == 0 and servers_up(json.loads(result.stdout))
        return up == {"s1", "s2", "s3"}

    wait_until(has_given_the_original_up, "the clone to count only on its own servers")
    original.wait_healthy()
    assert_holds(original.client(), records)


@known_issue("journal/bugs/bug-two-etcds-gave-a-slot-two-owners.md")
def test_a_copy_of_etcds_folder_awaits_them_too(new_cluster):
    cluster = six_servers_without_a_coordinator(new_cluster)
    etcd = cluster["etcd1"]
    etcd.kill()
    copy = shutil.copytree(cluster.folder / "etcd1", cluster.folder / "copy")
    etcd.command[etcd.command.index("--data-dir") + 1] = str(copy)
    etcd.start()
    promise(not gives_up_the_silent(cluster, cluster.servers[1::2]), "they are replaced")


def test_coordinators_that_are_restarted_daily_compact_a_shared_etcd(new_cluster, tmp_path):
    cluster, clock = only_etcd(new_cluster), FalseClock(tmp_path, "fast")
    etcd, cluster.environment = cluster["etcd1"], clock.environment

    def reviews():
        return must(etcd, "kv/range", key=b64("gimbal/age")).get("kvs")

    def await_a_review():
        before = reviews()
        wait_until(lambda: write_as_another_user(etcd, 250) or reviews() != before, "a review")

    def is_compacted():
        return "compacted" in str(call(etcd, "kv/range", key=b64("other"), revision=2))

    coordinator = cluster.add_coordinator()
    for _ in range(2):
        coordinator.restart()
        await_a_review()
        assert not is_compacted()
        clock.step(monotonic=20 * 3600)
        await_a_review()
    wait_until(is_compacted, "a compaction")
