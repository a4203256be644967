# The library and the proxy waited on a dead connection to a server that was back

- Row: none
- State: fixed
- Found by: two independent model testers
- Cost: a connection that loses everything for about 1.5 s is dropped, so a write on it that has no name ends as uncertain even if the link would have come back within its timeout

After a server had been cut off for 3.6 or 7 s, writes to its slots through the proxy failed for 2 to 3 s more. After a machine was replaced under its host name, they failed for 10 s.

Only the kernel gave a silent connection up, after 10 s. Until then TCP doubled its waits, and every retry queued behind them. The servers [had solved this](../give-up-early-and-redial.md) for their own links.

With Gimbal's policy, a connection that has unanswered requests now asks the kernel five times a second how many tries in a row have gone unacknowledged. After three, or one repeat of a dial, it is dropped with what it has not delivered, and its writes are
repeated under their names. A lower `TCP_USER_TIMEOUT` would also have closed connections to servers that are only paused or busy.

`AWriteOnAConnectionThatLosesEverythingIsRepeatedOnANewOne` fails without the fix.
