# A limp near the limit is found late on a crowded machine

- Row: none
- State: open
- Found by: timing the tests of limping, which had waited 60 s for a promise of about 5 s
- Cost: none

We ran `test_a_limping_server_is_replaced` five times on a machine with two to five times as much work as cores.

| harm | seconds until it had lost its tablets |
|---|---|
| stopped for 90 ms in every 100 | 3.7, 3.4, 3.8, 3.5, 3.7 |
| 2% of its packets lost | 9.1, 3.4, 4.2, 4.3, 4.4 |
| a link of 7 Mbit/s, kept full | 41.2, 14.2, 13.4, 8.7, 3.9 |

A server is slow if its round trip is over three times the typical one plus 8 ms, and it must be so in six half-seconds of seven. Crowding took the typical round trip to between 1 and 6 ms, and the capped link's was 15 to 21 ms.
So it was probably under the limit in some periods, which starts the count afresh. We did not trace the periods. The test's own writers may also have failed to keep the link full.

No fix was tried. A lower limit would eject sound servers on the same crowded machines, which is [a known issue too](../the-work-that-did-not-land.md).

The test demands its 5 s, but for the two faults of a link only in its `exhaustive` cases.
`known/a-limp-is-found-on-a-crowded-machine` plays the guess above. A server is 17 ms slower than the others, and the typical round trip goes between 1 and 6 ms every 1.5 s. It still had its tablets after 18 s, with 30 seeds of 30. Without the spells of 6 ms the story passes.
