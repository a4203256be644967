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
figures with 100 connections are no better for it. [scale.md](../docs/scale.md#4000-connections) has both: the ratio falls from about 3 to about 1.1, for Gimbal and
for the floor alike.

**Nothing was changed in the server.** We found no socket option by which a server can move or cancel its client's timer. Making Gimbal's client acknowledge at once
would cost real users a packet for each reply, to mend a benchmark.

**The 16x** did not come back: with writes we measured 2.9x and 3.5x, before any change to the request path. The median had tripled in that run. Our guess is that the host was
slow that day, and that the shard, which 4,000 connections take from 42% busy to 57%, was then saturated.
