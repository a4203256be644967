# Faults on the paths of 0.4.0

A model that wrote none of the code tried gateways, slots as segments, the rule of the third machine and moves as goals, on real processes, while they were being written (`5ad59bf2` to `481049ba`). The verdicts are that model's.
**It saw no lost write and no wrong value. It found one use of freed memory, which is fixed, and repairs that trickle on starved servers, which are not.** The machine was overloaded, so latency and the 2 s were not judged.

## Method

Five to eight servers ran in network namespaces, with tiny slots and two large ones. Random moves and drains met kills, pauses, cuts, resets, SIGTERM, restarts and coordinators' crashes, under three loads:

- `gimbal check` at the gateways, by turns with `--collections`, `--scripts` and `--compound`;
- `gimbal bench --read-back`, which overwrote, deleted and let expire;
- a throwaway checker at the gateways. It pipelined numbered `RPUSH`es, scripts and transactions, and read the lists back for losses, repeats, order and refused writes that had been applied.
  It also checked hot keys for stale reads, late keys for nil, large hashes, `ordered` and `split-multi`.

Each run ended with `GIMBAL DIGEST` on all copies. The seed fixes the draws, but not the timing.

## Runs

Nineteen runs of release builds had 263 faults, 185 moves, 1.3 M operations of `gimbal check` and 11.5 M of the checker. In each, all copies matched at the end.

| aimed at | seeds |
|---|---|
| all faults, with and without disks; TLS; large values | 90718, 371818, 417023, 514864 |
| nearly full servers | 148693, 391633, 423067 |
| servers of 0.3.0 among the others, or coming and going | 867789, 919906 |
| SIGTERM and restarts alone, where a write with no reply must not have been applied | 170521, 477528 |
| signals, drains and cut links, and then the loss of two machines of three or four, 17 times | 683491, 87471, 22314 |
| a waiting move, drain or restart under up to three faults | 479005, 781350, 175863, 976750 |
| `gimbal shutdown` after a move, with up to two disks wiped | 716951 |

Without faults, 178,000 random commands got the same replies in a gateway's runs and split transactions as singly. Slots of up to a million keys kept every key through four moves.
Users' rights held, and a client was served rightly beside ten that sent broken pipelines and hung up, also under ASan.

## What was found

- **A gateway read a request that it had freed**, when a result came after its client had gone. TSan found it in two further runs (255236, 89744), which were not completed. The proxy of 0.3.0 has the same line. `test_results_may_come_after_their_client_has_gone` fails under TSan without the fix.
- TSan also reported a race in the log's formatter when `gimbal restart` ends a server (`Run` in `cli/daemon/server.cc`). Not traced.
- **Repairs trickle when servers lack CPU.** With ASan, five servers and six CPUs that other work shared, two runs (103891's second, and 373267) had not settled a minute after the last fault, and a SIGTERM waited for over 40 s.
  In the first, tiny slots came at about 30 kB/s while the filler's shard was mostly idle. That fits a link window at its floor of 4 KiB, which 0.3.0 has too, but it is not traced.
  With release builds that were stopped for up to 40 ms at a time, both versions repaired 20,000 records in 5.6 s.
  In those two runs many answers were late, and writes were unavailable for up to 6 and 16 s. In 373267 the bench's read-back failed for 2,049 keys; its examples are all `TRYAGAIN`. The other two loads found nothing wrong, and the copies matched.
- In 867789, 57 answers took over 2 s, up to 2.6 s, at a load average of about 100 on 32 cores. Not traced.

## False alarms

- The checker first sent new pipelines right after a `TRYAGAIN`, and saw commands run behind refused ones. By [the rule](../docs/clients.md#pipelines), a command that equals the first refused one counts as its repeat, and lifts the stop in the middle of a pipeline. Once it waited 0.4 s, the alarm did not return.
- Three alarms about moves were about ones that had ended before the fault, or were refused because of it. Two runs did not settle because the script left a drain on.
- Probably false: in the first run of 103891, under ASan, the digests did not match within 60 s. About 100 keys a second were expiring then, and a digest is exact only for a slot at rest. The differing slots were not recorded. In the two later runs no slot differed for long.
