# A returning server was recalled across a cut link

- Row: P21
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: members also ping a former member that has returned

Seed 3003144 of `swarm-sigterm` showed a second outage at 3e19b13. While a member is away it may share no tablet with the others, so nothing tested its links
before the coordinator gave it its seat back.

Members now ping a tablet's absentees once those are live again, so the coordinator hears of a broken link within the 300 ms for which it waits anyway. The story
`a-member-with-a-broken-link-is-not-recalled` fails without this. A seed stands for a run only at one commit, so the story keeps the case.

The bug was found, and the fix first written, in 67cd2af, which did not land.
