# Another cluster's files were donated as a copy

- Row: L13
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A server joined with the files of another cluster, and was recruited and replaced before it had seen a map. Its first map so named it as a donor.
It took that for a rebuilt map, kept the files, and they replaced this cluster's keys.

The cause was that a rebuilt map had a new number, so a server had to guess whether a map with another number was meant for its files. A rebuilt
map now keeps the number of the disks' cluster ([the same change](bug-a-rebuilt-map-had-another-order-of-keys.md)), and files with another number are set aside.
One exception remains for a coordinator of format 3, which still draws a new number: a donor of a tablet that has never settled and whose epoch
is above 1000. Only its rebuilt maps have such tablets.

The story `another-clusters-disk-is-no-donor` fails with the old rule, which is planted as `disk.donates_foreign_files`.
