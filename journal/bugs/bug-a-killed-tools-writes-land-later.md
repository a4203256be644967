# A killed tool's writes land later

- Row: J31
- State: open
- Found by: a review of the documented limits
- Cost: none

An import was killed while its packets were being lost. The kernel sent them again, and its write replaced one that had been acknowledged after its death.

No server can prevent that. The write arrives before the end of its connection does, so until it has run, the server sees just what it would see of a live tool on a slow link. Only the deadline bounds it, and a shorter one fails live tools.

The proxy's 2 s are another matter, and no fix has been tried. Its library gives each write `kLatenessMax` beyond its timeout. It would need a call that takes the caller's deadline as it is.

`killed_import_overwrites_a_later_write.py` shows the first. The second has no test.
