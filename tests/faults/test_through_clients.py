"""The promises hold for those who use the client library or the proxy, and failures stay hidden from them."""

import time

import pytest

from harness import GIMBAL, WITHIN_2_S, Load, members, wait_until

from .test_crash_mid_move import Move

PROXY_PORT = 6379
# These are answers. Anything else would be a failure that the application has to handle.
ANSWERS = {"ok", "no_effect", "aborted"}


def loads_through_clients(cluster, *flags, client="near"):
    """One through the library, and two through a proxy on the client's own host."""
    network, name = cluster.network, f"proxy-{client}"
    servers = ",".join(f"{network.hosts[server].address}:7000" for server in cluster.server_names)
    address = network.hosts[client].address
    proxy = network.start(name, GIMBAL, "proxy", "--servers", servers, "--host", address, "--port", PROXY_PORT,
                          "--insecure", host=network.hosts[client])
    wait_until(lambda: "it has the cluster's map" in proxy.log(), "the proxy to start")
    return [cluster.load("--library", *flags, clients=[client], rate=700),
            *(Load(cluster.faults, f"{address}:{PROXY_PORT}", [client], *flags, *kind, rate=700)
              for kind in ([], ["--compound"]))]


def outcomes(verdict):
    return {name for name, count in verdict["outcomes"].items() if count}


@pytest.mark.parametrize("victims, silently", [(["target"], False), (["source", "backup"], False), (["target"], True)],
                         ids=["target", "source+backup", "target-silently"])
def test_a_move_and_a_crash_in_it_show_no_error(cluster, victims, silently):
    move = Move(cluster, "default")
    loads = loads_through_clients(cluster, "--slots", move.range)
    move.start()
    move.wait_until_midway()
    names = {move.parties[victim] for victim in victims}
    (cluster.faults.power_off if silently else cluster.faults.kill)(*names)
    cluster.wait_for(lambda status: not any(names & set(members(tablet)) for tablet in status["tablets"]),
                        "the dead to be replaced")
    cluster.wait_healthy(up=set(cluster.server_names) - names)
    for load in loads:
        assert outcomes(load.assert_promises_kept(*WITHIN_2_S)) <= ANSWERS
    move.assert_promises_kept(*WITHIN_2_S)


def test_a_paused_server_that_comes_back_repeats_no_write(cluster):
    """It wakes with writes in its sockets that have since been sent to the next owner."""
    loads = loads_through_clients(cluster)
    for name in cluster.server_names[:2]:
        cluster.faults.pause(name)
        cluster.wait_for(lambda status: all(name not in members(tablet) for tablet in status["tablets"]),
                            f"{name} to be replaced")
        cluster.faults.resume(name)
        cluster.wait_healthy()
    for load in loads:
        assert outcomes(load.assert_promises_kept(*WITHIN_2_S)) <= ANSWERS


def test_lost_replies_make_no_write_apply_twice(cluster):
    """Servers hear the client and apply its writes, but it hears nothing back, and then its connections break."""
    loads = loads_through_clients(cluster)
    victim = cluster.server_names[0]
    cluster.faults.cut({(victim, "near")})
    time.sleep(0.5)
    cluster.faults.kill(victim)
    cluster.faults.heal()
    cluster.wait_for(lambda status: all(victim not in members(tablet) for tablet in status["tablets"]),
                        "the dead server to be replaced")
    cluster.wait_healthy(up=cluster.server_names[1:])
    for load in loads:
        load.assert_promises_kept()
