# Slowness is first a lack of capacity

**Problem.** Eighteen servers on links of 40 Mbit/s got three times their load for 15 s. At aa31933d that changed members 931 to 1,147 times, and requests still failed 98 s later.
With the links 68% full, one crash did the same: its heirs were found limping, then theirs. Each remedy made the traffic that called for the next. [Two patches to the detector](bugs/bug-an-overload-got-sound-members-replaced.md) had failed.

**Choice.** `watch/paces` asks whether a slow server is slow for what it carries. [The manual](../docs/coordinator.md#when-links-are-full) has the rules.
