# A copy that had not begun kept its room, while writes got `OOM`

- Row: none
- State: fixed
- Found by: the simulator, during [the refused feature work](../the-refused-feature-work.md)
- Cost: that third copy can come later

In a seed of `swarm-collections-memory`, a server held room for a third copy that was waiting 3 s for its absentee, and had other copies that it could not fit. Clients filled the rest, and then every write got `OOM`.

Such a copy now gives its room back. `a-copy-that-has-not-begun-gives-its-room-back` failed before the fix, with three seeds of three.
