# A sound minority stops serving if the coordinators are down too

- Row: J51
- State: open
- Found by: the journal
- Cost: none

With no coordinator and seven of ten servers down, a tablet whose three members are sound refuses requests after 5 s.

No fix is possible while a minority that is cut off must stop before `gimbal accept-loss` gives it up. The three hear the same in both cases, which is nothing. If they serve here,
they serve there too, beside a new owner. Starting a coordinator ends the outage.

The expected failure is `known/a-sound-minority-serves-without-a-coordinator`.
