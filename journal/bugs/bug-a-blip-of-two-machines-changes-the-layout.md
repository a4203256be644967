# A blip of two machines changes the layout

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

Four machines had six servers each, and two of them were silent for 1.5 s. Afterwards 46 of 96 tablets were on other servers, and stayed there. No key was lost, and a blip of one machine changed nothing.
That breaks the [promise](../../docs/promises.md) that a silence of a second or two copies little and leaves the layout as it was.

It is a cost of [counting a silent machine as one fault](bug-lost-machines-passed-for-congestion.md), before which such a silence was sat out. A tablet that has lost two members has one complete copy left, so
`Absentees::IsWorthAwaiting` lets it copy at once, and a replacement that is nearly complete is not given up for the server that returns.

Copying at once is kept on purpose: nothing tells a blip from a loss of power, and waiting would leave the data on one server for longer. Undoing the earlier fix would bring back 30 s without writes when two machines are lost.
Moving the copies back afterwards would restore the layout, but copy still more.

We tried letting a tablet with one complete copy wait for its absentees too. Then 1 of the 96 tablets ended on other servers, so the layout was nearly kept, but not quite. And `story/a-last-copy-is-repaired-without-waiting` failed:
when two machines are really lost, their data would stay on one server for 3 s longer. Needless copying loses nothing and that can, so we took it out again.
`tests/known/test_silences.py::test_a_blip_of_two_machines_leaves_the_layout_as_it_was` shows it.
