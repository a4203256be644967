# 4,000 connections: whose tail is it?

**Problem.** At the same rate, p99 with 4,000 connections to a shard was 3 to 16 times that with 100. A server with no store had 3 times, at an
unchanged median. We expected cold sockets and long turns.

**What showed it.** The slow reads, by their time of arrival modulo 4 ms, in twentieths: 7,100, 3,313, 1,291, 407, then fewer than 150 in each, and 2,334 in the
last. That is the kernel's tick (250 Hz). A profile of the shard's CPU had 2.3% in timers, nearly all of it `tcp_delack_timer`, and over half of that *sending*
acknowledgements, which a server that has just replied never owes.

**They are the clients' timers.** With 100 connections the next request comes within 40 ms, and carries the acknowledgement of the last reply. With 4,000 it
mostly does not, so the client's kernel sends one when a timer runs out. On loopback a reply is received on the CPU that sends it, so that timer is set on the
shard's CPU, and fires there. At each tick the shard stops to acknowledge a hundred of its own replies. Between machines those timers are the bidders'.

**The test of that.** In a network namespace whose route has `quickack 1`, every segment is acknowledged at once, and no such timer is set. That is more packets, and the
figures with 100 connections are no better for it. [earlier-runs-at-scale.md](earlier-runs-at-scale.md#4000-connections) has both: the ratio falls from about 3 to about 1.1, for Gimbal and
for the floor alike.

## What a server can do about it

Three servers of one shard, 40,000 requests a second each, on the 32-core Intel machine. Each variant ran in turn with the others, three times, with two rounds in each. p99 in µs.

| | 100 connections | 4,000 | ratio of the medians | |
|---|---|---|---|---|
| as it is (f05a13b) | 129 to 179 | 305 to 408 | 2.7 | |
| prefetch a connection's session and buffers side by side (706a07d) | 136 to 170 | 291 to 408 | 2.4 | removed (d48a62b): the median at 4,000 did not fall |
| announce a segment size of 88 bytes | 150 to 158 | 231 to 239 | 1.5 | not kept |
| no change, but the kernel receives on the generator's CPUs, as with a network card | 277 to 352, and one of 9,200 | 317 to 493 | 1.1 | |

- **Prefetching** went after the 5% of the profile that was Gimbal's own cache misses on a cold connection. The kernel's misses on the socket are far more, and out of our reach.
- **The small segment size** is the one way that we found for a server to stop its client's timer: a reply is then more than one segment, which is acknowledged at once. It nearly meets the goal. But on a real network it would triple
  the packets of every reply, and here it adds one: saturation was 215, 285 and 353 thousand a second against 353, 302 and 332. Switching it on only for loopback would improve nothing but this benchmark.
- **Another congestion control** (Reno for BBR) made no difference that two noisy rounds could show.
- **Sending from another thread** was not built. The timers follow the sender, and would hold up the same replies there.
- Making Gimbal's client acknowledge at once would cost real users a packet for each reply.

So the server is as it was. The last row and [a run between machines](earlier-runs-at-scale.md#4000-connections) say that it need not change, though both have a slower baseline, which flatters a ratio.

## An earlier 16x

It did not come back: with writes we measured 2.9x and 3.5x, before any change to the request path. The median had tripled in that run. Our guess is that the host was
slow that day, and that the shard, which 4,000 connections take from 42% busy to 57%, was then saturated.
