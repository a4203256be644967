# A slot that came back reordered a pipeline

- Row: none
- State: partly fixed
- Found by: suspected by an independent model tester of clients, and reproduced by a model developer
- Cost: a cancel right after a handover takes up to 0.5 s longer: 0.7 s in place of 0.15 s

ioredis sent 2,000 `SET`s of one key at a time, while `gimbal move --ownership-first --no-wait` was followed at once by `gimbal cancel`. In the second cancel all got `OK`, and the key kept the 585th value.

The source redirected a part of the pipeline, got the slot back, and ran the rest. The redirected part came back later. [Keeping one target](bug-a-pipeline-was-sent-to-two-owners.md) does not help, since the rest is not redirected.

## The fix

A cancelled tablet goes home only when its epoch is 0.5 s old, and does not settle meanwhile. Then 135 cancels in three runs kept the order. The test is `SlotsThatHaveJustLeftStayAwayForAMoment`.

## A second fix, which was undone

The same happened whenever a move gave a server a slot while it was redirecting a pipeline: one that takes over 0.5 s to arrive, or that is sent by an old map just as the slot returns.

Once it owns the slot, no rule of that server's can be right. In one run a pipeline is `E, W`: `E` is redirected, `W` arrives, and `E` comes back. In another the pipeline `E` is redirected and runs elsewhere, and the next is `W, E`.
The server gets the same bytes at the same times, and the right orders differ. So it must not take the slot over yet.

A proposal leaves the old owner serving until the new one seals it. So in 287726b2 the new owner put off its seals until it had redirected no pipeline of the tablet for 0.3 s, and sent the rest of those to the old owner.
It waited for 1 s at most, since it held other requests meanwhile, and never in a repair.

`slot_that_comes_back_reorders_a_pipeline.py` sends 20,000 `SET`s at a time, and cancels a move about once a second. Side by side on a crowded machine, it showed the bug 20 times in 171 cancels before, and 3 times in 239 after.
Two of the later runs ended when ioredis had followed its 16 redirections, since a pipeline takes seconds to follow one. None of the earlier runs did, but those ended sooner.

An independent model tester then showed that node-redis ran out of redirections with no fault: the waiting owner sent it to the old one, while every map named the new one. That failed about 240 commands in 15 moves there and back, and some in 4 of 19 plain rebalances, against none before.
One misdirected pipeline also held bystanders for up to 1 s, in place of 0.03 s. Those are harms of plain use, so the fix was undone.

## What else failed

- **Keep the pipeline's first target during the wait, and have every other server name the old owner until the new one has started.** That was meant for a slot that has moved twice. It showed the bug 4 times in 155 cancels, which is no better, and changed the `MOVED`s of every move. Not kept.
- **Redirect until a request arrives that has been redirected before.** By the two runs above, it splits pipelines that are in order today.
- **Refuse both parts with an error that nobody repeats.** That gives errors in moves with no fault, also to clients that were in no danger. Not built.
- **Have the coordinator wait before it proposes.** A pipeline can begin between the report and the proposal. Not built.

## What is left

A pipeline is split whenever its slot comes to the server that is redirecting it, except by a quick cancel. ioredis, with which that script showed it, is no longer redirected in such a pipeline: see [Passing requests on](../passing-requests-on.md).
