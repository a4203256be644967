# A slot that came back reordered a pipeline

- Row: none
- State: partly fixed
- Found by: suspected by an independent model tester of clients, and reproduced by a developer
- Cost: a cancel right after a handover takes up to 0.5 s longer: 0.7 s in place of 0.15 s

ioredis sent 2,000 `SET`s of one key at a time, while `gimbal move --ownership-first --no-wait` was followed at once by `gimbal cancel`. In the second cancel all got `OK`, and the key kept the 585th value.

The source redirected a part of the pipeline, got the slot back, and ran the rest. The redirected part came back later. [Keeping one target](bug-a-pipeline-was-sent-to-two-owners.md) does not help, since the rest is not redirected.

## The fix

A cancelled tablet goes home only when its epoch is 0.5 s old, and does not settle meanwhile. Then 135 cancels in three runs kept the order. The test is `SlotsThatHaveJustLeftStayAwayForAMoment`.

## What is left

The same happens whenever a server gets a slot while it is redirecting a pipeline: one that takes over 0.5 s to arrive, or that is sent by an old map just as the slot returns. By reading, so it does if a second move sends the slot straight back, or a cancel sends back a wave that has only just arrived.
With 20,000 `SET`s at a time and a cancel every second it took 5 to 28 cancels, since the client was still chasing the slot through earlier moves. `slot_that_comes_back_reorders_a_pipeline.py` shows it.

The owner would have to go on redirecting the rest, and serve what comes back. Both arrive on one connection, and can be the same bytes. These ways were rejected by reading:

- **Redirect until a request arrives that has been redirected before.** A pipeline that has a command twice ends that too early. It would then be split where today it is not: when the first pipeline had ended, and the next one arrives by the other server's `MOVED`.
- **Refuse both with an error that nobody repeats.** That keeps the order, but gives errors in moves with no fault, also to clients that were in no danger.
- **Put the handover off while a connection is being redirected.** It holds up the slot's other clients, and needs a bound, at which the pipeline is split after all. A server could instead report such connections, so that the coordinator waits before it proposes. That is the one left to try.
