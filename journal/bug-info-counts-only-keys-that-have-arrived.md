# In a move, `INFO` counts only the keys that have arrived

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

With no fault and no write, the `db0` lines of all primaries added up to `keys=97` for 2,000 keys, during a capped move that took ownership first.
`Shard::Facts()` adds up the records of the slots that a shard owns, complete or not. `DBSIZE` waits for those slots, or says `TRYAGAIN`.

No fix was built. `INFO` must answer at once, and the new owner does not know the true count. Leaving the line out would make a monitor read 0, which is further off.
The script `tests/known/scripts/info_counts_only_keys_that_have_arrived.py` shows it. Use `DBSIZE` for a count that is right.
