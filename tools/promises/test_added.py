#!/usr/bin/env python3
"""Can the rules that were added later fail? Made-up histories of one key."""
import unittest
import absences, check

op = lambda f, t, **fields: {"f": f, "k": "k", "slot": 5, "out": "ok", "t0": t, "t1": t + 0.1, **fields}
put, get = lambda t, v, **fields: op("set", t, v=v, **fields), lambda t, v, **fields: op("get", t, got=v, **fields)


class Tests(unittest.TestCase):
    def test_a_key_expires_on_time_across_a_step_of_a_clock(self):
        def kinds(*reads):
            step = {"e": "fault", "what": "step", "t0": 0, "t1": 9, "steps": [{"t0": 0, "t1": 9, "ahead": 3600}]}
            ops = [o | {"c": "c", "srv": "s1"} for o in (put(1, "a", px=5000, race=True), *reads)]
            return set(check.check([step, {"e": "meta", "min_ok": 0}, *ops])["violations"]) - {"unread"}

        self.assertFalse(kinds(get(5, "a"), get(7, None)))
        self.assertTrue(kinds(get(2, None)))
        self.assertTrue(kinds(get(7, "a")))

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

        def kinds(servers, *ops, silent=None, back=10):
            crashes = {"e": "fault", "what": "x", "hit": ["s2", "s3"], "t0": 2, "t1": 5}
            crashes |= absences.excuse(crashes, "s1", tablets, servers, back)
            history = [crashes, {"e": "meta", "min_ok": 0, "gimbal": True, "t0": 0, "t1": 20, "max_outage": 2,
                                 "readers": {"0": "0-9", "10": "10-19", "20": "20-29"}}, *ops]
            history += [get(t, None, k=str(first), slot=first, role="reader", c="c", srv="s4")
                        for t in range(20) for first in (0, 10, 20) if first != silent or not 2 < t < 7]
            return set(check.check(history)["violations"]) - {"unread"}

        refused = lambda slot, err, srv="s4": op("get", 3, slot=slot, c="c", srv=srv, out="fail", err=err)
        self.assertFalse(kinds(7, refused(5, "TRYAGAIN", "p1"), silent=0))
        self.assertEqual(kinds(7, refused(5, "CLUSTERDOWN")), {"clusterdown"})
        self.assertEqual(kinds(7, silent=0, back=3), {"outage"})
        piped = lambda *slots: [refused(slot, "TRYAGAIN", "p1") | {"pipe": 1, "i": i} for i, slot in enumerate(slots)]
        self.assertFalse(kinds(7, *piped(5, 10)))
        self.assertEqual(kinds(7, *piped(10, 20)), {"proxy-gave-up"})
        for other in (10, 20):
            self.assertEqual(kinds(7, silent=other), {"outage"})
            self.assertEqual(kinds(7, refused(other, "TRYAGAIN", "p1")), {"proxy-gave-up"})
            self.assertEqual(kinds(7, refused(other, "CLUSTERDOWN")), {"clusterdown"})
            # Of five servers only two are left, and the 2 s need three.
            self.assertFalse(kinds(5, refused(other, "TRYAGAIN", "p1"), silent=other))
            self.assertEqual(kinds(5, refused(other, "CLUSTERDOWN")), {"clusterdown"})


if __name__ == "__main__":
    unittest.main()
