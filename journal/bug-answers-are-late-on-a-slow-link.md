# A server whose link is nearly silent answers after more than 2 s

- Row: P5
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

With one server's link capped at 1 Mbit/s under an ordinary load, its refusals took up to 3.5 s.

The server holds a request for 1.5 s while it hears too little of its peers. The other servers' entries fill the link, so TCP must send the request or its answer again, and that takes the rest.
The review tried a hold of 0.7 s, and some answers were still late. [The work that did not land](the-work-that-did-not-land.md) cut 854 late answers to 319. Neither change is in the code.

`answers_are_late_on_a_slow_link.py` and `late_answers_on_a_nearly_silent_link.py` in `tests/known/scripts` show it. Both are races.
