# Keys outlive their expiry if only two machines are heard, and one clock is wrong

- Row: J33
- State: open
- Found by: the journal, and then an independent model tester
- Cost: none

On two machines, one was put an hour behind, and keys with 1 s to live could be read 10 s later. It was suspected that the same holds while a third machine is unheard for over 5 s,
and a story confirms it: beside a clock that was an hour ahead, a key got more than the 10 s that it was given.

Let the clocks show T and T + 1 h. In one run the first is right, and in the other the second; the machines read the same in both. A key whose deadline lies between the two must live in the first run, and be gone in the second.
So either answer is wrong in one. Gimbal keeps the key, since a deletion cannot be undone. The only other course is to refuse every request that needs the time until a third machine is heard,
which would let one crash beside one skewed clock stop all keys with an expiry.

Likewise no lease can allow for every rate. A holder whose clock runs slowly enough sees what one with a right clock sees a moment after its promise, so [it must ask for each read](../a-clock-that-stood-still.md), or assume a bound. The bound is 2%.

The expected failures are `tests/open/scripts/slow_clock_on_one_of_two_machines_keeps_keys_alive.py` and `known/an-unheard-third-machine-lengthens-no-life`.
