# A real loss answered `TRYAGAIN` after a server with nothing useful came back

- Row: none
- State: fixed
- Found by: the project, in `after-a-long-cut.md`
- Cost: one priority pull for each lost slot and live holder, whenever a holder returns

Any member or donor that came back cleared a filler's marks of lost slots, and only the sweep set them again. Until it got there, a real loss answered
`TRYAGAIN` and was missing from `gimbal status`.

Those slots are now only doubted. After 300 ms, in which the holder learns the map, the filler asks for one key of each by priority pulls. If every live
holder refuses, the slot is lost again; if they reach back to its beginning, the doubt ends. Putting the doubted slots first in the sweep would not do,
since those that the holder does have are doubted too.

`story/a-useless-holder-ends-no-loss` fails with `loss.stays_in_doubt` planted.
