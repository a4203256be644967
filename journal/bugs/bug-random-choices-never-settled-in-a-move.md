# Random choices never settled in a move

- Row: none
- State: partly fixed
- Found by: an independent model tester of data types
- Cost: a script that has waited for eight pulls may see a TIME from up to 1.5 s earlier

At a new owner, `HRANDFIELD` and `SPOP` of ten took over a second, and a script that named a key by `TIME` got `TRYAGAIN`. Each run after a pull drew again, and so missed other records.

`EarlierRuns` now holds all that a request keeps between runs. The seed is kept from the first run, also for `math.random`.

Keeping `TIME` in the same way would give wrong answers: a script could see an earlier time than one that took effect before it, which breaks rate limiters. So the time is kept only from the eighth pull,
and is taken afresh if another script of the slot has seen a later one. A steady stream of such scripts can therefore still get the waiting one refused.

The tests are the stories `random-choices-settle-in-a-move` (171 pulls before, at most 8 now) and `a-key-named-by-the-time-is-made-in-a-move`. `a-scripts-time-is-not-before-that-of-an-earlier-one` guards the exception.
`known/a-key-is-named-by-a-time-that-others-read` shows what is left.
