# One loop for a gateway and a shard

## The problem

Where a server had one CPU, half of the plain clients' late auctions on [the bad day](a-bad-day.md) were "the gateway awaited its CPU". Among 18 such servers, gateways carried 9,000 to 11,000 auctions a second within a p99 of 3 ms.

## What was built

A server whose shards leave no core to spare runs the gateway's work in their turns. Among 18, in two runs, the p99 at 21,000 auctions a second was 2.0 and 2.6 ms, against 8.7 and 12 with a thread of its own.
