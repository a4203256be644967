# A budget for a full link

## The problem

Eighteen servers on links of 40 Mbit/s got three times their usual load for 15 s, and were still failing requests 98 s later. Valkey recovered in 10 s.
Three things fed each other:

- A shard answered all that it could read, at the speed of its CPU. Dozens of TCP connections then kept the link's queue overflowing, and the pings and entries of peers were lost along with the replies.
- The coordinator took those links for broken, and changed members. Each change sent the whole pending log, up to 2 MiB, in every answer to a seal and in every install.
- After 3 s a change had "stalled", and was made again.

Two earlier fixes had changed only [the detector](bugs/bug-an-overload-got-sound-members-replaced.md), and one [the send buffers](bugs/bug-legal-requests-made-a-link-look-broken.md). All were undone, because they took a long route for a full link.

## Handovers leave out what the receiver has

A seal says which entries its sender has, and so does the answer. `wire/abridged_log` leaves those out of the answer and of the install.

| option | |
|---|---|
| Positions first, then fetch the chosen log | Not built. It adds a round trip to the pause of every move. |
| Names in place of entries | Not built. It is 14 bytes for each entry, which is most of a small one. |
| **A range, and a digest of what it covers** | Chosen. The receiver puts its own entries back and checks the digest, so safety rests on no new argument about logs. |

A member that tells nothing, as 0.3.0 does, gets whole logs. A move to a server that has no log still gets it from all three members.

We first had the new owner seal itself at once, so that its log stood still. That broke stories which lose that seal, and was not needed: whatever it commits meanwhile, the old owner has committed too.

A proposal is no longer made again while a member reports that a log is getting further in its queue, for up to 60 s.

## The budget

A shard limits the bytes that its clients cause, in each direction, to what the link has been seen to deliver. Input waits in the sockets by rank, [as for CPU time](leaving-sockets-unread.md), and what is not reached is refused.
`scheduler/link_budget.h` has the rules.

| a sign that the link is full | why not by itself |
|---|---|
| the kernel's round trips | Delayed acknowledgements are in them. |
| bytes in the machine's own queue | Exact, but blind to a limit in the hypervisor or the switch, and to a full input. |
| pings that queue to every peer | A longer route, or a busy CPU, looks the same. |
| output that backs up on many connections | So it does when packets are lost, or many clients are far away. |

It takes the last two together, and a backlog that has grown by 100 ms. If deep cuts then drain nothing, the limit is dropped.

### Wrong guesses

- **Output is what fills a link.** At five times the load, the writes filled the input first. A refused write has been read all the same, and stock clients send it again. So refusals have a share of their own, and stock clients are refused as late as the 2 s allow.
- **Replies can be charged as they are sent.** Reads that were held for a promise cost nothing when they were let in, and came out at 100 MB/s. They are now charged the usual reply at once.
- **The backlog ends with the surge.** A stock client that keeps its connection has seconds of requests in its own send buffer, which look fresh when they arrive. After 20 s of surge they took over 11 s to clear.
  Refusals now go on until the socket is empty, and may take about two thirds of the input. At first they had half of it, and a connection that never got there [was closed](a-door-at-the-gateway.md#direct-clients).
- **Every client is best kept waiting.** Gimbal's client took the silence for a fault: 258,000 second attempts in 20 s. So it was refused after 0.1 s, and told to wait 1 s.
  Among 60 machines whose hosts stole their CPUs, that failed gateways' requests at rates that could be sustained, in 5 steps of 14. It is now 0.6 s and 0.2 s until refusals have gone on for 0.7 s, and the backlog that sets a limit went from 30 to 100 ms.
- **Small reads bound the replies.** A long read that was to be refused could run out of its slice, and the rest was then served: a megabyte at once. Gimbal's client got 22 to 34% of the capacity, and had not recovered 12 s later. A turn now serves a bounded number of requests.
- **What was delivered is the capacity.** With delay and loss from elsewhere, each cut lowered the next figure, down to nothing. The unit test found that.

## Measured

**No run was on a quiet machine.** Unless it says otherwise these are single runs of `./dev bench surge --limit links --kinds stock --servers 6 --capacity 6420`, on eight CPUs that about a hundred other threads wanted.
The generator was often over a second late, which counts as served some requests that were sent after the surge. Trust the changes of members, and the shares only roughly.

| offered, times the capacity | 0.3.0: served, % of the capacity; changes of members; normal after | now |
|---|---|---|
| 1.2, for 20 s | 20; 861; not in 12 s | 94; 0; 6.5 s |
| 2, for 20 s | 15; 700; not in 12 s | 90; 0; 1 s |
| 5, for 20 s (0.3.0) and 60 s (now) | 13; 620; not in 12 s | three runs: 67, 76 and 75; none; 3.5, 5 and 5 s |

"Now" also has the coordinator's new rules for slowness. The abridged handover was not measured by itself.
With nine servers, earlier versions of the budget served stock clients 77 to 84% at five times for 15 to 20 s, and 32 to 40% as whole auctions. Before the coordinator's rules, two of those three runs changed about 30 members.

In the runs with Gimbal's client, and with three shards a server, the generator was 9 to 19 s late, so their shares are void. They were normal again after 6.5, 10.5 and 3 s with Gimbal's client, with 0, 8 and 0 changes of members, and after 7 s with three shards, with none.

## What stands in the way

- **The first second.** A limit comes 0.1 to 0.25 s into a surge. By then the sockets hold a second of the link's work, and TCP loses packets until that has drained.
- **Whole auctions.** The clients at the margin are served by some servers and not by others.
- **Short values.** A refusal has 25 bytes, and refusals may take a fifth of the output. Only values of 4 and 8 KB were tried.
- **Plain clients.** A gateway forwards everything, and the shards' budgets cannot see its bytes. At five times, 35% of the capacity was served, and 0.3% as whole auctions; see below.
- **An overload of the CPUs** is [as it was](leaving-sockets-unread.md), and was not measured again.

## A first door at the gateway

[Another](a-door-at-the-gateway.md) has replaced it. The shares below are of the direct clients' capacity, which is twice that of plain ones.
It refuses whole commands before they leave, beyond a window of requests in flight. It closes only once requests are timing out anyway: among 60 busy machines auctions took up to a second and all succeeded.
Its last form is in the history. These are single runs of 15 to 30 s at five times, including the 4 s before it closes.

| the window | keys; whole auctions, % of the capacity |
|---|---|
| cut when the mean wait passes twice the least and 20 ms; at least one auction | 45; 34 |
| and 100 ms | 46; 36 |
| the same with no budget at the shards | 58; 44 |
| with the budget, cut when half of the results are slow; at least three auctions | 59; 48 and 59; 46 |
| counting only the requests of the last 0.8 s, timed from when they left, and not the sound keys of a late `MGET` | 60; 12 and 59; 17 |

The fourth is unsafe. Requests that wait for a dead server fill its window: in a model, a fault in a third of the slots shut out three quarters of all requests.
The fifth mends that, and loses most of the gain. We suspect that some gateways then never close, and did not trace it.
