# The journal

One file for each key decision: the problem and how we knew, what was tried, with numbers, and why one option won.
Failures and wrong guesses stay in. Start with [the founding choices](founding-choices.md).

Figures come from shared virtual machines unless an entry says otherwise. On those, noise alone moves p99 threefold
between identical runs, so believe ratios within one run more than absolute values.
