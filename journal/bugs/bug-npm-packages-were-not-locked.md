# The tests installed npm packages without a lock file

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

The three client libraries had fixed versions, but the packages that they need did not, so a new release of one could fail a run on unchanged
code. `tests/clients/package-lock.json` now has every version and checksum, and the tests install with `npm ci`, which fails without that file.
