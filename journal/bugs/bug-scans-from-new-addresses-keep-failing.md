# Scans from new client addresses keep failing while the cluster is scanned

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

**An address now [covers the slots that it has lost](../sweeps-cover-lost-slots.md)**, so there are no warnings to count. `test_every_scan_finds_a_slot_that_has_slipped_past_it` shows that. The rest of this entry is about the earlier design, whose tests went with it.

A node that has lost slots [fails one scan from each client address](bug-sweeps-missed-slots-that-moved.md), for ten minutes. Those ten minutes do not end while the cluster is scanned steadily.
So a job that gets a new address for each try fails every time, until all scans have rested for ten minutes or the node has warned 4,096 addresses. Its own tries count as scanning if they last 30 s.
A second try from the same address passes that node. `OldLoss.LetsAJobWithANewAddressForEachTryThrough` is expected to fail.

**What we tried.** We left the losses that are over ten minutes old out of the rule for each address. New addresses then passed, but a wrong answer came back.
A long scan passes A, a slot goes from B to A, and a scan from another machine takes the error. The long scan connects to B over ten minutes later, and misses the slot with no error.
`OldLoss.FailsALongScanThatArrivesOnlyNowFromAnotherHost` fails with that change. On real processes, 625 s after the move, the long scan got the error without the change, and lacked the key with it. An error is better than a scan that silently lacks keys, so we undid it.

**Why the node cannot mend it alone.** The long scan and the job's new try look the same to B: a `SCAN 0` on a new connection, from an address that it has never seen. Any limit on the
time or on the number of addresses lets the long scan through as well. To tell them apart, the nodes would have to tell each other which addresses have scanned them and since when.
That needs new messages, and is sound only if every node sees a client at the same address. It was not built.
