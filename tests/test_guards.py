"""Every guard holds at every door and in every wrapping of a request.

Each case is first sent by a user whom the guard lets pass, so that no other error can pass for it.
"""

import contextlib
import itertools
import time

import pytest

from harness import Connection, Error, key_in, run_gimbal, wait_until
from harness.cluster import members

SLOW_PATTERNS = " ".join(f"~*:kind{i}" for i in range(20))
USERS = f"""default read-write secret +@scripting
reader read-only secret +@scripting
team read-write secret +@scripting ~*own
scriptless read-write secret
matcher read-write secret +@scripting ~*own {SLOW_PATTERNS}
"""
# Only servers take these. Each is also the login of a proxy.
LIMITED_USERS = """cheap read-write secret +@scripting max-cost-ms=1
metered read-write secret +@scripting max-rate=1
"""
CALL = "return redis.call(unpack(ARGV))"
numbers = itertools.count(1)


def last_of(reply):
    return reply[-1] if isinstance(reply, list) else reply


def in_transact(key, requests):
    return ("TRANSACT", key, 0, *(word for each in requests for word in (len(each), *each)))


def direct(link, key, *requests):
    return link.pipeline(requests)[-1]


def queued(link, key, *requests):
    replies = link.pipeline([("MULTI",), *requests, ("EXEC",)])
    return next((reply for reply in replies if isinstance(reply, Error)), last_of(replies[-1]))


def carried(link, key, *requests):
    return last_of(link.call(*in_transact(key, requests)))


def named(link, key, *requests):
    return link.pipeline([("ONCE", 1, next(numbers), 0, *request) for request in requests])[-1]


def named_and_carried(link, key, *requests):
    return last_of(named(link, key, in_transact(key, requests)))


class Door:
    """The owner of a slot, a proxy, or a replica that lacks the slot and so relays its reads."""

    def __init__(self, kind, new_cluster, folder, owner_flags=(), more_users=""):
        self.kind, self.folder, self.links, self.proxies = kind, folder, [], {}
        (folder / "users").write_text(USERS + LIMITED_USERS + more_users)
        (folder / "proxys-users").write_text(USERS)
        flags = ["--users-file", folder / "users"]
        if kind == "proxy":  # It may send a read to any member.
            flags, owner_flags = [*flags, *owner_flags], ()
        self.cluster = new_cluster(servers=7 if kind == "relay" else 3, threads=2, disks=False,
                                   server_flags=flags)
        self.owner = self.cluster.add_server(*flags, *owner_flags)
        self.cluster.wait_healthy()
        self.port = self.owner.port
        self.cluster.admin("move", "0-9", "--to", self.owner.name)
        self.slot = self._slot_that_a_replica_lacks() if kind == "relay" else 0
        self.own, self.foreign = key_in(self.slot, "own"), key_in(self.slot, "foreign")
        self.takes_writes = kind != "relay"
        self.ways = [direct, queued, carried] + [named, named_and_carried] * self.takes_writes
        link = self.at_owner()
        wait_until(lambda: link.call("MSET", self.own, "ours", self.foreign, "theirs") == "OK",
                   "the owner to serve")

    def _slot_that_a_replica_lacks(self):
        """The owner gets two tablets with different backups, so no two replicas can have both."""
        backup = self.cluster.tablet(0)["backups"][0]
        other = next(slot for slot in range(10, 16384, 500)
                     if backup in members(self.cluster.tablet(slot)))
        self.cluster.admin("move", other, "--to", self.owner.name, "--new-backups")
        assert backup not in members(self.cluster.tablet(other))
        self.cluster.wait_map_spread("secret")
        _, _, primary, *replicas = self.at_owner().call("CLUSTER", "SLOTS")[0]
        assert primary[1] == self.owner.port
        slot, self.port = next(
            (slot, port) for slot in (other, 0) for _, port, *_ in replicas
            if not any(0 < port - self.cluster[name].port < 4
                       for name in members(self.cluster.tablet(slot))))
        return slot

    def _connect(self, port, user):
        self.links.append(link := Connection(port))
        if user:
            assert link.call("AUTH", user, "secret") == "OK"
        return link

    def at_owner(self):
        return self._connect(self.owner.port, "default")

    def at_members(self):
        return [self._connect(self.cluster[name].port, "default")
                for name in members(self.cluster.tablet(self.slot))]

    def log_in(self, user):
        if self.kind != "proxy":
            link = self._connect(self.port, user)
            if user and self.kind == "relay":
                assert link.call("READONLY") == "OK"
            return link
        login = "default" if not user or f"{user} read" in USERS else user
        if login not in self.proxies:
            (self.folder / "password").write_text("secret\n")
            self.proxies[login] = self.cluster.add_proxy(
                "--users-file", self.folder / "proxys-users", "--timeout-ms", 30_000,
                "--cluster-user", login, "--cluster-password-file", self.folder / "password")
        return self._connect(self.proxies[login].port, user if login == "default" else "default")


@pytest.fixture(params=["owner", "proxy", "relay"])
def new_door(request, new_cluster, tmp_path):
    doors = []

    def start(**options):
        doors.append(Door(request.param, new_cluster, tmp_path, **options))
        return doors[-1]

    yield start
    for link in doors[0].links if doors else []:
        link.close()


def escapes(door, user, request, refusal):
    """The ways in which the user's request does not get that refusal."""
    found = []
    for way in door.ways:
        reply = way(door.log_in(user), door.own, request)
        if not isinstance(reply, Error) or refusal not in reply:
            found.append((user, way.__name__, request[0], str(reply)[:60]))
    return found


def assert_guarded(door, cases):
    found = []
    for user, request, refusal in cases:
        for way in door.ways:
            reply = way(door.log_in("default"), door.own, request)
            assert not isinstance(reply, Error), (way.__name__, request[0])
        found += escapes(door, user, request, refusal)
    assert found == []


def and_in_a_script(door, user, request, refusal, command="EVAL_RO"):
    return [(user, request, refusal), (user, (command, CALL, 1, door.own, *request), refusal)]


def test_logins_rights_and_patterns(new_door):
    door = new_door()
    cases = [*and_in_a_script(door, None, ("GET", door.own), "NOAUTH"),
             *and_in_a_script(door, "team", ("GET", door.foreign), "NOPERM"),
             *and_in_a_script(door, "team", ("EXISTS", door.own, door.foreign), "NOPERM"),
             ("scriptless", ("EVAL_RO", "return 1", 1, door.own), "NOPERM")]
    if door.takes_writes:
        cases += [*and_in_a_script(door, "reader", ("SET", door.own, 1), "NOPERM", "EVAL"),
                  *and_in_a_script(door, "team", ("SET", door.foreign, 1), "NOPERM", "EVAL")]
    assert_guarded(door, cases)


def test_patterns_hold_for_a_script_that_only_the_owner_knows(new_door):
    door = new_door()
    sha, = {link.call("SCRIPT", "LOAD", CALL) for link in door.at_members()}
    script = ("EVALSHA_RO", sha, 1, door.own)
    if door.kind == "proxy":
        assert door.log_in("team").call(*script).code == "NOSCRIPT"
        door.ways.remove(direct)
    if door.kind == "relay":
        assert queued(door.log_in("team"), door.own, script).code == "NOSCRIPT"
        door.ways.remove(queued)
    assert_guarded(door, [("team", (*script, "GET", door.foreign), "NOPERM")])
    for way in door.ways:
        assert way(door.log_in("team"), door.own, (*script, "GET", door.own)) == "ours"


def test_a_name_repeats_nobody_elses_outcome(new_door):
    door = new_door()
    anyone, team = door.at_owner(), door.log_in("team")
    assert anyone.call("ONCE", 2, 1, 0, "GETSET", door.foreign, "new") == "theirs"
    for request in [("ONCE", 2, 1, 0, "GETSET", door.own, "x"),
                    ("SETV", door.own, "x", "ONCE", 2, 1),
                    ("EVAL", CALL, 1, door.own, "DELV", door.own, "ONCE", 2, 1)]:
        assert ("this ONCE name" if door.takes_writes else "MOVED") in team.call(*request)
    assert anyone.call("MGET", door.own, door.foreign) == ["ours", "new"]


def test_a_users_limit_on_cost(new_door):
    door = new_door()
    large, link = key_in(door.slot, "set"), door.at_owner()
    for first in range(0, 20_000, 5000):
        assert link.call("SADD", large, *range(first, first + 5000)) == 5000
    assert_guarded(door, [("cheap", ("SINTERCARD", 2, large, large), "max-cost-ms")])
    endless = ("EVAL_RO", "while true do end", 1, door.own)
    assert escapes(door, "cheap", endless, "max-cost-ms") == []


def test_matching_patterns_is_work_like_any_other(new_door):
    door = new_door()
    # Each key alone would pass.
    keys = [key_in(door.slot, ":kind" * 12_000 + "19")] * 12
    assert_guarded(door, and_in_a_script(door, "matcher", ("EXISTS", *keys), "would take too long"))
    assert door.log_in("matcher").call("EXISTS", keys[0]) == 0


def test_an_owner_without_scripts_runs_none(new_door):
    door = new_door(owner_flags=["--no-scripts"])
    assert escapes(door, "default", ("EVAL_RO", "return 1", 1, door.own), "--no-scripts") == []


def test_a_transaction_counts_as_its_commands(new_door):
    transactions = (queued, carried, named_and_carried)
    door = new_door(more_users="".join(f"{way.__name__} read-write secret max-rate=1\n"
                                       for way in transactions))
    request = ("GETSET", door.own, "ours") if door.takes_writes else ("GET", door.own)
    links = {way: door.log_in(way.__name__) for way in transactions if way in door.ways}
    for way, link in links.items():
        assert way(link, door.own, *[request] * 1000) == "ours"
    # This user's one command is paid for after theirs would have been.
    metered = door.log_in("metered")
    for _ in range(3):
        wait_until(lambda: metered.call(*request) == "ours", "a second to pass")
    for way, link in links.items():
        if door.kind == "proxy":  # It would wait for as long as its timeout.
            link = door.at_owner()
            assert link.call("AUTH", way.__name__, "secret") == "OK"
        assert "max-rate" in link.call(*request), way.__name__


@pytest.mark.parametrize("word", ["+@scripting", "batch", "max-rate=100", "max-cost-ms=5", "~a:*",
                                  "~{*}:profile", "~shared"])
def test_an_option_is_not_taken_for_a_missing_password(tmp_path, word):
    (tmp_path / "users").write_text(f"ads read-write  {word}\nunfinished\n")
    result = run_gimbal("server", "--users-file", tmp_path / "users")
    assert result.returncode != 0 and "in place of its PASSWORD" in result.stderr


def await_closing(link):
    with contextlib.suppress(ConnectionError):
        assert link.socket.recv(1) == b""


def test_one_who_logs_out_is_a_stranger_again(new_door):
    door = new_door()
    returning, idle, greedy = (door.log_in("default") for _ in range(3))
    for link in (returning, idle):
        assert link.call("RESET") == "RESET"
    assert returning.call("AUTH", "secret") == "OK"
    assert greedy.call("RESET") == "RESET"
    with pytest.raises(ConnectionError):
        greedy.call("ECHO", "x" * 1_000_000)
    await_closing(idle)
    replies = returning.pipeline([("RESET",), ("AUTH", "secret"), ("ECHO", "x" * 1_000_000)])
    assert len(replies[-1]) == 1_000_000


def test_a_stranger_gains_no_time_by_beginning_like_a_peer(new_cluster, tmp_path):
    (tmp_path / "users").write_text(USERS)
    cluster = new_cluster(servers=3, disks=False, server_flags=["--users-file", tmp_path / "users"])
    stranger = cluster.connect("s1", shard=1)
    time.sleep(2)
    # Its five seconds end after the stranger's, and before any that began with the bytes below.
    later = cluster.connect("s1", shard=1)
    time.sleep(2)
    with contextlib.suppress(ConnectionError):
        stranger.socket.sendall(b"\x20\0")
    await_closing(later)
    for _ in range(3):
        assert cluster.connect("s1").call("AUTH", "secret") == "OK"
    stranger.socket.setblocking(False)
    await_closing(stranger)


@pytest.mark.parametrize("flag", ["--token-file", "--secret-file"])
@pytest.mark.parametrize("text, complaint", [
    ("# Managed by a tool\n0123456789abcdef\n", "is a comment"),
    ("# Managed by a tool\n\n", "is a comment"),
    ("-----BEGIN SECRET-----\n0123456789abcdef\n", "would be ignored")])
def test_a_files_heading_is_not_taken_for_its_secret(tmp_path, flag, text, complaint):
    (tmp_path / "secret").write_text(text)
    result = run_gimbal("server", flag, tmp_path / "secret")
    assert result.returncode != 0 and complaint in result.stderr
