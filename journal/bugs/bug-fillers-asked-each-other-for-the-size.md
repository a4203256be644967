# Fillers asked each other for the size, and reserved 750 ms late

- Row: J119
- State: fixed
- Found by: the simulator
- Cost: not measured

A filler with no complete member went 750 ms without hearing its size. Meanwhile it had only the map's estimate reserved, which is nothing for new data.

It asked the holders in turn, every 250 ms, and the members came first: three that were filling, itself among them, and so gave no answer. It now asks the donors.

`story/fillers-with-no-complete-member-reserve-at-once` fails without that. This was also the commonest cause of [donors and fillers that wait for each other](bug-donors-hold-what-their-fills-need.md).
