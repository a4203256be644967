# Half of the servers or more go on serving after `accept-loss` has given them up

- Row: J6
- State: open
- Found by: the journal, and then an independent model tester
- Cost: none

Four of seven servers were cut off with their clients, and the operator accepted their loss. Both sides then acknowledged writes to one key.

## Two promises force it

1. A cluster serves without coordinators, also beside a minority that has crashed. The four see exactly that: silence from the coordinators and from three servers. So they must go on.
2. `gimbal accept-loss` gives up half of the servers or more once they have been unheard for 5 s. The coordinator sees exactly what it would if the four had lost their power. So it must go on too.

No message crosses the cut, so no protocol keeps both and avoids two owners. One has to be narrowed, and neither was:

| narrowing | what it would cost |
|---|---|
| `accept-loss` refuses while half or more are merely unheard, unless the operator also states that they are stopped. | Scripts that follow today's documents fail after a real loss. A false statement still gives two owners. It is the better one, and belongs in `Fencing::Check`. |
| Without a coordinator, [a lease](../the-membership-lease.md) needs all but two servers, since `accept-loss` needs three. | One lost machine stops the whole cluster while etcd is away. And three new servers get round it. |

The expected failure is `tests/open/scripts/majority_island_serves_on_after_accept_loss.py`.
