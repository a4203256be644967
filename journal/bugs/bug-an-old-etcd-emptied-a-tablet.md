# An old snapshot of etcd went unnoticed, and a tablet was served empty

- Row: L12
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: format 4 adds the skipped versions to a map's update, at most 4 KiB in a snapshot; a map's version jumps by millions in each term

After etcd was put back from before a move, new servers joined first. When the move's source came back it was seated as an heir, its tablet
was served empty, and the three good copies were freed. The status said that all was healthy.

There were two causes. A rollback was noticed only by comparing counters, and the new servers had pushed the old map's version past the
forgotten one. And a handover that found no copy at the members who answered concluded that the slots had never served.

Now each term begins by skipping a random number of versions, and the map lists these gaps (`SkippedVersions`). A rollback always begins a
new term, so a forgotten version lies above the map's or in a gap. The coordinator stops deciding when it hears of one, a running server refuses
such a map, and a restarted one leaves its files alone. The files already carry the version, so their format is unchanged. A handover takes
slots for new only if no epoch of them has ever settled; otherwise it waits.

The story `an-old-etcd-is-noticed-however-far-it-has-counted` fails with `coordinator.skips_no_versions` planted, and
`ChooseLog.NeverTakesSlotsThatHaveSettledForNew` fails without the second change.

If the only servers that are back were stopped before the forgotten maps were made, nothing can show the rollback yet, and they serve what they
have until a later one returns. Stamping the files with a list of terms was not tried, since a change of their format takes two releases.
