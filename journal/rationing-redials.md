# Rationing a client's redials

## The problem

At full size, five of ten machines with Gimbal's client failed requests at sound servers for up to 99 s, while they made their first connections.
Each had 21,000 of them. Their generators took twice the usual CPU time, and TCP repeated up to 7,500 segments a second.

The client [gives up early](give-up-early-and-redial.md): a dial after its first repeat, at 1 s, and a connection after its third. That is right for a dead path. But 21,000 handshakes are about 84,000 packets,
which those machines carry in three seconds. So a dial's answer came after the dial had been given up, and was met with a reset. Each connection then cost two dials, two answers and two resets every 1.25 s,
which is again more than the network carried. Nothing in that loop slows down.

## Showing it on one machine

Six servers, and eight clients with 1,200 connections in all, behind `tc tbf` at 700 packets a second with a queue of several seconds. They asked for 50 keys a second for 20 s. The handshakes alone need about 7 s.
At 1,500 packets a second the old client recovered after 3 s, so this is a cliff.

| | runs | requests failed until, s | dials | resets sent |
|---|---|---|---|---|
| give up every silent connection | 5 | 17, and four times to the end | 3,100 to 4,000 | 5,500 to 7,100 |
| ten a second, and all for 0.3 s after a quick dial | 1 | 11 | 1,800 | 1,240 |
| **the same, and none while a dial has lately taken over 0.5 s** | 3 | 10, 14, 14 | 1,500 to 1,600 | 340 to 610 |

The machine was busy, so only the counts are exact. The fault was not repeated on the machines where it was seen; the trace above explains their figures, but was not taken there.

## Why giving up is what is rationed

- **A longer pause between dials** would fail requests meanwhile, and throw away handshakes that are on their way. A connection that is kept costs only TCP's repeats, whose waits double.
- **More patience for all** would make every healed partition slower. With the ration, ten dead paths are treated exactly as before. Of a lost zone's twenty or a cut-off client's sixty, one is tried every 100 ms,
  and the first that gets through frees the rest.

The ration belongs to a thread, since the clients on it share one network. Many processes on one machine each have their own, and the round trips of their dials stop them all.

## What is left

Requests still fail while the first handshakes queue, as long as that takes. Plain clients of gateways make two connections, and not one for each server.
Two machines of stock clients failed too, for 26 and 82 s. They never give a connection up, so this is not their cause, which has not been traced.
