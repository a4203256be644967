#!/usr/bin/env python3
"""Can the rules that were added in the last round fail? Made-up histories of one key."""
import unittest
import check

LOSS = {"t_sure": 20, "t_accept": 30, "lost_slots": [[0, 9]]}
op = lambda f, t, **fields: {"f": f, "k": "k", "slot": 5, "out": "ok", "t0": t, "t1": t + 0.1, **fields}
put, get = lambda t, v, **fields: op("set", t, v=v, **fields), lambda t, v, **fields: op("get", t, got=v, **fields)
BEFORE = [put(1, "a", ver=1), put(2, "b", ver=2)]


class Tests(unittest.TestCase):
    def judge(self, *ops, loss=LOSS):
        return {kind for kind, _ in check.check_through_losses([*BEFORE, *ops], [loss])}

    def test_a_key_goes_back_once(self):
        for v in ("a", "b", None):
            self.assertFalse(self.judge(get(31, v), get(32, v), put(33, "c", ver=3), get(34, "c")))

    def test_it_does_not_change_again(self):
        for v, w in ((None, "b"), ("b", None), ("a", "b"), ("b", "a")):
            self.assertTrue(self.judge(get(31, v), get(32, w)))
        self.assertTrue(self.judge(op("del", 31, n=0), get(32, "b")))
        self.assertTrue(self.judge(put(31, "c"), get(32, "b")))
        self.assertTrue(self.judge(get(31, "nobody's")))

    def test_other_slots_and_later_writes_are_kept(self):
        self.assertTrue(self.judge(get(31, "a"), loss=LOSS | {"lost_slots": [[6, 9]]}))
        self.assertTrue(self.judge(put(25, "c"), get(31, None)))

    def test_versions_rise(self):
        self.assertEqual(self.judge(get(31, None), put(32, "c", ver=2)), {"version"})

    def test_a_counter_falls_only_once(self):
        count = lambda *later: check.check_through_losses([op("incr", 1, count=1), op("incr", 2, count=2), *later], [LOSS])
        self.assertFalse(count(op("get", 31, count=0), op("incr", 32, count=1)))
        self.assertTrue(count(op("get", 31, count=2), op("get", 32, count=0)))

    def test_a_key_expires_at_any_time_but_stays_expired(self):
        first = put(1, "a", px=5000, race=True, steps=[{"t0": 0, "t1": 1.5, "ahead": 3600}])
        self.assertFalse(check.check_key([first, get(2, None)]))
        self.assertFalse(check.check_key([first, get(50, "a")]))
        self.assertTrue(check.check_key([first, get(2, None), get(3, "a")]))
        self.assertTrue(check.check_key([first, put(2, "b"), get(3, None)]))

    def test_a_key_that_meets_no_wrong_clock_expires_on_time(self):
        first = put(1, "a", px=5000, race=True, steps=[{"t0": 0, "t1": 0.5, "ahead": 3600}, {"t0": 20, "t1": 30, "ahead": -3600}])
        self.assertTrue(check.check_key([first, get(2, None)]))
        self.assertTrue(check.check_key([first, get(7, "a")]))
        self.assertFalse(check.check_key([first, get(5, "a"), get(7, None)]))
        self.assertFalse(check.check_key([first, get(21, "a")]))
        self.assertTrue(check.check_key([first, get(7, None), get(21, "a")]))

    def test_only_slots_without_a_copy_are_given_up(self):
        kinds = lambda slots: check.check([{"e": "fault", "what": "", "t0": 19, "t1": 31, "may_lose": slots, **LOSS}])["violations"]
        self.assertNotIn("recover", kinds([[0, 4], [5, 20]]))
        self.assertIn("recover", kinds([[0, 8]]))

    def test_a_paused_proxy_may_be_silent_but_may_not_refuse(self):
        pause = {"t0": 10, "t1": 90, "down": {"p2": {"t0": 10, "t1": 90}}}
        kinds = lambda t0, t1, srv="p2", err="CONNECT": {kind for kind, _ in check.check_answers(
            [op("get", t0, t1=t1, c="c", srv=srv, out="fail", err=err)], [pause], {})}
        self.assertFalse(kinds(20, 25))
        for leak in (kinds(20, 20.1), kinds(91, 96), kinds(20, 25, srv="p1"), kinds(20, 25, err="BROKEN")):
            self.assertIn("proxy-leak", leak)


if __name__ == "__main__":
    unittest.main()
