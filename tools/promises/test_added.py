#!/usr/bin/env python3
"""Can the rules that were added in the last round fail? Made-up histories of one key."""
import unittest
import absences, check

op = lambda f, t, **fields: {"f": f, "k": "k", "slot": 5, "out": "ok", "t0": t, "t1": t + 0.1, **fields}
put, get = lambda t, v, **fields: op("set", t, v=v, **fields), lambda t, v, **fields: op("get", t, got=v, **fields)


class Tests(unittest.TestCase):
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

    def test_a_paused_proxy_may_be_silent_but_may_not_refuse(self):
        pause = {"t0": 10, "t1": 90, "down": {"p2": {"t0": 10, "t1": 90}}}
        kinds = lambda t0, t1, srv="p2", err="CONNECT": {kind for kind, _ in check.check_answers(
            [op("get", t0, t1=t1, c="c", srv=srv, out="fail", err=err)], [pause], {})}
        self.assertFalse(kinds(20, 25))
        for leak in (kinds(20, 20.1), kinds(91, 96), kinds(20, 25, srv="p1"), kinds(20, 25, err="BROKEN")):
            self.assertIn("proxy-leak", leak)

    def test_two_crashes_in_a_restart_excuse_only_the_tablets_of_all_three(self):
        tablets = [{"slots": [0, 9], "owner": "s1", "backups": ["s2", "s3"]},
                   {"slots": [10, 19], "owner": "s1", "backups": ["s2", "s4"]},
                   {"slots": [20, 29], "owner": "s4", "backups": ["s2", "s3"]}]

        def kinds(servers, *ops, silent=None):
            crashes = {"e": "fault", "what": "x", "hit": ["s2", "s3"], "t0": 2, "t1": 5}
            crashes |= absences.excuse(crashes, "s1", tablets, servers, healed=10)
            history = [crashes, {"e": "meta", "min_ok": 0, "gimbal": True, "t0": 0, "t1": 20, "max_outage": 2,
                                 "readers": {"0": "0-9", "10": "10-19", "20": "20-29"}}, *ops]
            history += [get(t, None, k=str(first), slot=first, role="reader", c="c", srv="s4")
                        for t in range(20) for first in (0, 10, 20) if first != silent or not 2 < t < 7]
            return set(check.check(history)["violations"]) - {"unread"}

        refused = lambda slot, err, srv="s4": op("get", 3, slot=slot, c="c", srv=srv, out="fail", err=err)
        self.assertFalse(kinds(7, refused(5, "CLUSTERDOWN"), refused(5, "TRYAGAIN", "p1"), silent=0))
        for other in (10, 20):
            self.assertEqual(kinds(7, silent=other), {"outage"})
            self.assertEqual(kinds(7, refused(other, "TRYAGAIN", "p1")), {"proxy-gave-up"})
            self.assertEqual(kinds(7, refused(other, "CLUSTERDOWN")), {"clusterdown"})
            # Of five servers only two are left, and the 2 s need three.
            self.assertFalse(kinds(5, refused(other, "TRYAGAIN", "p1"), silent=other))
            self.assertEqual(kinds(5, refused(other, "CLUSTERDOWN")), {"clusterdown"})


if __name__ == "__main__":
    unittest.main()
