# Separate restores hide newer data

- Row: J25
- State: open
- Found by: a review of the documented limits
- Cost: none

Two backups are restored with `--keep-newer`, the older first. Its keys get new versions, so the second restore takes them for later writes.

The tool alone cannot mend that: the cluster is just as if a client had written those values, and then they must be kept. Keeping the saved versions would let a key's version go back, which conditional writes and fills rely on never happening.
Left to try: store in each slot which versions a restore made, and from how old a file. That is a new kind of record, and has not been built.

`separate_restores_hide_newer_data.py` shows it.
