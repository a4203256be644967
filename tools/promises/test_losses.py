#!/usr/bin/env python3
"""Can the judges of losses, of WAITAOF and of copies fail? Made-up histories and clusters."""

import pathlib
import struct
import tempfile
import unittest
from unittest import mock

import check
import client
import copies
import salvage

TIMES = {"t0": 19, "t1": 40, "t_round": 10, "t_stopped": 19.7, "t_sure": 20}
LOSS = {"e": "fault", "what": "", "hit": ["s1"], "t_accept": 30, "t_accepted": 30.9, **TIMES}
LOSS |= {"lost_slots": [[0, 9]], "may_lose": [[0, 9]], "intact": [], "empty": [], "salvage": {}}


def op(f, t, **fields):
    where = {"c": "c", "srv": "s1", "k": "k", "slot": 5}
    return where | {"f": f, "out": "ok", "t0": t, "t1": t + 0.1} | fields


def put(t, v, **fields):
    return op("set", t, v=v, **fields)


def get(t, v, **fields):
    return op("get", t, got=v, **fields)


def broken(*lines):
    return set(check.check(lines)["violations"]) - {"too-few", "unread"}


def judge(*ops, **loss):
    return broken(put(1, "a", ver=1), put(2, "b", ver=2), *ops, LOSS | loss)


def count(*ops, **loss):
    return broken(op("incr", 1, count=1), op("incr", 2, count=2), *ops, LOSS | loss)


def saved(**read):
    return {"k": {"out": "ok", **read}}


class Losses(unittest.TestCase):
    def test_a_key_goes_back_once(self):
        for v in ("a", "b", None):
            self.assertFalse(judge(get(31, v), get(32, v), put(33, "c", ver=3), get(34, "c")))

    def test_it_does_not_change_again(self):
        for v, w in ((None, "b"), ("b", None), ("a", "b"), ("b", "a")):
            self.assertTrue(judge(get(31, v), get(32, w)))
        self.assertTrue(judge(op("del", 31, n=0), get(32, "b")))
        self.assertTrue(judge(put(31, "c"), get(32, "b")))
        self.assertTrue(judge(get(31, "nobody's")))

    def test_other_slots_and_later_writes_are_kept(self):
        self.assertTrue(judge(get(31, "a"), lost_slots=[[6, 9]]))
        self.assertTrue(judge(put(25, "c"), get(31, None)))
        self.assertTrue(judge(put(19.8, "c"), get(31, None)))
        self.assertTrue(judge(put(25, "c", once="7 1", repeat="last"), get(31, None)))

    def test_versions_rise(self):
        self.assertEqual(judge(get(31, None), put(32, "c", ver=2)), {"version"})
        again = put(25, "c"), put(32, "d", ver=3)
        self.assertEqual(judge(*again, salvage=saved(got="c", ver=3)), {"version"})

    def test_a_counter_falls_only_once(self):
        self.assertFalse(count(op("get", 31, count=0), op("incr", 32, count=1)))
        self.assertTrue(count(op("get", 31, count=2), op("get", 32, count=0)))

    def test_only_slots_without_a_copy_are_given_up(self):
        self.assertFalse(judge(may_lose=[[0, 4], [5, 20]]))
        self.assertEqual(judge(may_lose=[[0, 8]]), {"recover"})

    def test_it_goes_back_while_the_command_runs(self):
        self.assertFalse(judge(get(30.2, "b"), get(30.6, None)))
        self.assertFalse(judge(get(30.2, "b", t1=30.8), get(30.4, None), get(31, None)))
        self.assertTrue(judge(get(30.6, "b", t1=31.5), get(30.4, None), get(31, None)))
        self.assertTrue(judge(get(29, None), get(31, None)))
        self.assertTrue(judge(get(30.1, "b"), get(30.3, None), get(30.5, "b")))

    def test_a_slot_goes_back_at_one_moment(self):
        ops = get(30.1, "b"), get(30.4, None), put(1, "x", k="j"), get(31, None, k="j")
        self.assertFalse(judge(*ops, get(30.2, "x", k="j")))
        self.assertTrue(judge(*ops, get(30.6, "x", k="j")))

    def test_a_slot_goes_back_to_a_state_that_it_had(self):
        ops = put(11, "c"), put(12, "x", k="j")
        for v, w in (("c", "x"), ("c", None), ("b", None)):
            self.assertFalse(judge(*ops, get(31, v), get(31, w, k="j")))
        for v in ("b", None):
            self.assertEqual(judge(*ops, get(31, v), get(31, "x", k="j")), {"recover"})

    def test_the_command_tells_the_truth_about_a_slot(self):
        self.assertTrue(judge(get(31, "a"), intact=[[5, 5]]))
        self.assertFalse(judge(get(31, None), empty=[[5, 5]]))
        self.assertTrue(judge(get(31, "b"), empty=[[5, 5]]))
        self.assertTrue(count(op("get", 31, count=1), empty=[[5, 5]]))

    def test_a_later_write_is_lost_only_to_the_salvage_file(self):
        for t in (25, 30.2):
            ops = put(24, "c", ver=3), put(t, "d", ver=4), get(31, None)
            self.assertFalse(judge(*ops, salvage=saved(got="d", ver=4)))
            self.assertTrue(judge(*ops))
            for got, ver in (("c", 3), ("d", 3), (None, 0), ("nobody's", 5)):
                self.assertTrue(judge(*ops, salvage=saved(got=got, ver=ver)))

    def test_so_is_a_deletion_or_an_increment(self):
        deleted = op("del", 25, n=1), get(31, "b")
        self.assertFalse(judge(*deleted, salvage=saved(got=None)))
        self.assertTrue(judge(*deleted, salvage=saved(got="b")))
        self.assertTrue(judge(*deleted))
        counted = op("incr", 25, count=3), op("get", 31, count=0)
        self.assertFalse(count(*counted, salvage=saved(count=3)))
        self.assertTrue(count(*counted, salvage=saved(count=2)))
        self.assertTrue(count(*counted))

    def test_so_is_what_a_survivor_took_before_the_crashes(self):
        self.assertFalse(judge(put(15, "c"), get(31, None)))
        self.assertFalse(judge(put(15, "c", srv="s2"), get(31, None), salvage=saved(got="c")))
        self.assertTrue(judge(put(15, "c", srv="s2"), get(31, None)))
        proxied = put(15, "c", srv="s2"), put(16, "x", k="j", srv="p1"), get(31, None, k="j")
        self.assertTrue(judge(*proxied, salvage=saved(got="c")))

    def test_the_file_excuses_nothing_before_or_after_the_command(self):
        self.assertTrue(judge(put(25, "c"), get(26, "b"), salvage=saved(got="c")))
        self.assertTrue(judge(put(25, "c"), put(31, "d"), get(32, None), salvage=saved(got="c")))

    def test_the_file_is_read_with_its_deletions(self):
        def record(key, version, value=b""):
            head = struct.pack("<Q", version | salvage.EXPIRES * (not value))
            sizes = (len(value) << 17 | len(key)).to_bytes(5, "little")
            return head + sizes + struct.pack("<Q", salvage.DELETED) * (not value) + key + value

        run = bytes(13) + record(b"k", 7, client.expand("c/40").encode()) + record(b"j", 8)
        with tempfile.TemporaryDirectory() as folder:
            path = pathlib.Path(folder, "salvage")
            path.write_bytes(struct.pack("<4sII8x", b"GMBK", 0, len(run)) + run)
            expected = saved(got="c/40", ver=7) | {"j": {"out": "ok", "got": None}}
            self.assertEqual(salvage.reads([path]), expected)


class Disks(unittest.TestCase):
    def test_a_power_cut_keeps_what_waitaof_vouched_for(self):
        cut = {"e": "fault", "what": "", "t_cut": 19, "t_asked": 30, **TIMES}
        ops = put(18.5, "a"), get(31, None)
        self.assertFalse(broken(cut, *ops))
        self.assertTrue(broken(cut, *ops, {"e": "synced", "v": "a"}))


@mock.patch("time.sleep", lambda _: None)
class Copies(unittest.TestCase):
    def compare(self, hosts="abc", third=lambda digests: digests):
        def ask(address, _, what, *slots, timeout):
            if what == "MAP":
                return [1, [[0, 16383, 1, [[host, i, 0] for i, host in enumerate(hosts)], 0]]]
            return third([7] * 16384) if address.endswith(":2") else [7] * 16384

        return [kind for kind, _ in copies.compare("a:0", ask)]

    def test_equal_copies_on_three_machines_pass(self):
        self.assertEqual(self.compare(), [])

    def test_one_slot_that_differs_or_is_incomplete_fails(self):
        for third in (lambda d: d[:-1] + [8], lambda d: [None] + d[1:], lambda d: None):
            self.assertEqual(self.compare(third=third), ["copies"])

    def test_two_copies_or_two_machines_fail(self):
        self.assertEqual(self.compare("ab"), ["copies"])
        self.assertEqual(self.compare("aba"), ["shared-machine"])


if __name__ == "__main__":
    unittest.main()
