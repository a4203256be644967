# `gimbal init` never ended behind a firewall, with more than 32 servers

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

The [wait of `init` for the check of addresses](bug-an-unreachable-server-was-given-slots.md) brought this in. With 36 servers that the coordinator could not dial, it waited for good.

The coordinator dials 32 servers at a time, and gave the places out in the order of ids, so the same 32 were dialled again and again. A place now goes to the server that has waited longest.

`AddressCheck.EveryServerIsDialledThoughAllDialsFail` fails without the fix.
