# Comparing copies as documented deleted keys

- Row: none
- State: fixed
- Found by: an independent model tester of the documented steps
- Cost: keys that only a backup has cannot be listed

The page said to make each member the owner in turn. One that had missed the extension of an expiry then logged the key's deletion, which the right copies applied.

The page now turns the balancer off, takes a backup first, and compares by `READONLY` reads. On 0.2.0 that lost no key in four runs, two of them with such expiries. No test in the repository runs the comparison.
