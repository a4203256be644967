"""Waves, pauses, and what gives way to what."""

import signal
import time

from harness import Traffic, load, members, running, wait_until, within

SLOTS = (0, 99)


def test_a_move_pauses_between_waves_and_a_cancel_takes_them_all_back(cluster):
    before = cluster.tablet(0)
    target = cluster.outsiders(before)[0]
    records = load(cluster.client(), SLOTS, 4000, value_bytes=1000)
    wait_until(lambda: cluster.tablet(0)["records"] == 4000, "the sizes to be reported")

    with Traffic(cluster.client(), records):
        move = cluster.admin("move", "0-99", "--to", target, "--waves", 20, "--max-rate", "200K",
                             "--no-wait")["id"]
        paused = cluster.admin("pause", move)
        assert (paused["phase"], paused["waves"]) == ("paused", 20)
        for slip in ('{"wave": 1}', '{"waves": 1.5}', '{"waves": -1}', '{"waves": "1"}'):
            answer = cluster.request(cluster.at, "POST", f"/v1/moves/{move}/resume", slip)
            assert answer[0].status == 400
        status = cluster.wait_for(lambda status: status["healthy"], "a healthy cluster")
        assert not any(tablet["filling"] for tablet in status["tablets"])
        assert [(one["id"], one["cause"]) for one in status["operations"]] == [(move, "move")]
        assert "paused" in cluster.gimbal("status").stdout
        assert tuple(cluster.tablet(slot)["owner"] for slot in SLOTS) == (target, before["owner"])
        assert cluster.tablet(99)["state"] == "moving"

        stepped = cluster.admin("resume", move, "--waves", 1)
        assert (stepped["phase"], stepped["waves_done"]) == ("paused", paused["waves_done"] + 1)
        assert cluster.admin("cancel", move)["state"] == "cancelled"
        assert all(members(tablet) == members(before) for tablet in cluster.tablets(*SLOTS))

        done = cluster.admin("move", "0-99", "--to", target, "--waves", 20)
    assert (done["waves_done"], done["handed_over"]) == (20, True)
    cluster.assert_copies_identical(*SLOTS)
    assert "ended" in cluster.gimbal("pause", done["id"]).stderr


def test_a_small_range_that_stock_clients_read_passes_ownership_first(new_cluster):
    cluster = new_cluster(threads=2)
    client = cluster.client()
    records = load(client, SLOTS, 4000)
    target = cluster.outsiders(cluster.tablet(0))[0]
    with Traffic(client, records):
        wait_until(lambda: cluster.tablet(0)["reads_per_second"] > 0, "the reads to be reported")
        move = cluster.admin("move", "0-99", "--to", target, "--max-rate", "1K", "--no-wait")
        tablet = cluster.wait_for(lambda status: status["tablets"][0]["owner"] == target,
                                  "the handover")["tablets"][0]
        assert (move["way"], tablet["filling"]) == ("ownership-first", [target])


def with_data_and_a_newcomer(new_cluster, servers):
    cluster = new_cluster(servers=servers, machines=servers, disks=False,
                          coordinator_flags=["--grace-ms", 3000])
    cluster.client().pipeline([("SET", str(i), "v" * 1000) for i in range(60_000)])
    newcomer = cluster.add_server(machine=servers + 1).name
    cluster.wait_healthy()
    time.sleep(2)  # The coordinator learns the slots' sizes.
    return cluster, newcomer


def test_a_donor_in_a_capped_move_of_two_tablets_exits_on_sigterm(new_cluster):
    cluster, newcomer = with_data_and_a_newcomer(new_cluster, 6)
    tablets = cluster.status()["tablets"]
    first, second = next(pair for pair in zip(tablets, tablets[1:])
                         if pair[0]["owner"] not in members(pair[1]))
    target = next(name for name in cluster.outsiders(first) if name not in members(second))
    for last, to, way in (first, newcomer, "ownership-first"), (second, target, "through-backups"):
        cluster.admin("move", f"{first['slots'][0]}-{last['slots'][1]}", "--to", to, f"--{way}",
                      "--no-wait", "--max-rate", "20K")
        cluster.wait_for(lambda status: any(to in t["filling"] for t in status["tablets"])
                         and all(t["started"] for t in status["tablets"]), "the move to begin")
        time.sleep(1)
    donor = cluster[first["owner"]]
    donor.signal(signal.SIGTERM)
    assert within(15, lambda: not donor.running()), "it is still running"


def test_a_drain_does_not_wait_for_a_capped_move(new_cluster):
    cluster, newcomer = with_data_and_a_newcomer(new_cluster, 5)
    backup = cluster.tablet(0)["backups"][0]
    cluster.admin("move", "0-500", "--to", newcomer, "--no-wait", "--max-rate", "5K")
    with running(cluster, "drain", backup, "--at", cluster.at) as drain:
        assert within(15, lambda: drain.poll() is not None), "the drain has not ended"
        assert drain.returncode == 0
