# After a stale answer from the name server, a sound server stayed unreachable

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: while two servers' dials lead to one place, the coordinator looks up both names, about twice a second

While the coordinator dialled s1, the name of s1 led to the address that s6 now had. Both dials led to one place, and only s1 had tablets, so
[s6 was not believed](bug-an-unreachable-server-was-given-slots.md). A server that has been reached was never dialled again. So s6 stayed `unreachable` after the name was mended, and moves to it were refused.

A dial now remembers what the name stood for. While it stands in another server's way, its name is looked up again, and if the answer has changed it is dialled again, as after a takeover.
On real processes s6 was cleared 0.3 s after the name was mended. `TwoNames.TheSecondIsBelievedOnceTheFirstsNameLeadsElsewhere` fails without the fix.

Another tester broke the first form of that. Five seconds of a wrong answer for s1 made its new dial fail, so a server whose host really was an alias of s1 lost its rival, and was given a sixth of the slots.
A server that has tablets now keeps its place until a dial succeeds elsewhere. `TwoNames.TheSecondStaysBlamedWhileTheFirstsNameLeadsNowhere` fails without that; it replaces a test that demanded the bug.
If the wrong answer leads to some other listener, the alias still passes, which is [what is left of H25](bug-an-unreachable-server-was-given-slots.md).

We did not dial the rival again whatever its name says. Such a dial could fail during a cut, and a server with a wrong host would then pass in its place.
A name that stops resolving keeps its last address, here as everywhere, so it stays in the way until it resolves again.
