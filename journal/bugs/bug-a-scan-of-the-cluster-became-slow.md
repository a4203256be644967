# A scan of the cluster became slow

- Row: none
- State: fixed
- Found by: [the check from outside](../../CONTRIBUTING.md#the-check-from-outside), on crowded cores
- Cost: none

A whole `SCAN` of 25,000 keys through the proxy took 0.4 to 0.6 s, where `60206d1` took 0.04 to 0.07 s. Both need about 45 steps. That is with five servers of two threads on three crowded cores.
Under the load of the scenario `sweeps` on those cores, one scan took 53 s. It missed no key.

A scan took one round for each slot, and went through all of a server's slots and not only one thread's. So each slot of another thread cost a round trip between threads.

A round at another thread now has up to 64 slots: as many as should fill the page. It keeps those that fit whole, in order, and throws the rest away. In a tablet that has not settled it still takes one at a time, so that it waits for no slot that it does not need.
On twelve crowded cores the medians of three runs in turn were 0.42, 0.40 and 0.42 s before, and 0.061, 0.075 and 0.066 s after. The scenario `sweeps` was not run again.
`test_a_scan_of_other_threads_slots_lists_each_key_once` checks the answers.

The first version missed keys: it kept the later slots even if the first step had stopped short in its own, as it does among tombstones or a collection's pages. The campaign found that, in five runs in 400 of `swarm-proxies-compound`.
