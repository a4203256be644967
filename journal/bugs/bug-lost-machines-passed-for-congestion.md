# Lost machines and zones passed for congestion

- Row: H3, P2
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a machine or a zone that is silent for over 0.7 s is now replaced, where ten servers used to get 3.1 s or more, so a long blip causes a repair, and [a blip of two machines changes the layout](bug-a-blip-of-two-machines-changes-the-layout.md); unmeasured on a congested network and with 1,000 servers

When two of four machines with ten servers each lost power, their tablets took no write for 30 s. A lost zone of ten cost 3.2 s, and one crash just after a stall of ten servers 2.3 s or more.
The detector counted silent servers and not what they had in common, and in congestion it made every silent server wait, even one that was alone.

`IsConfined` now asks whether two faults explain all that is silent: two machines, or one zone and one machine. Such a silence begins no congestion, and gets at most 0.4 s of grace in any state.
Three rules keep real congestion from taking servers one by one. A place explains nothing unless servers elsewhere are heard. Servers that have just been declared down still count as silent.
And the last of a crowd to come back get a second more, since they look confined as soon as the others have returned.

A server that crashes while three or more other machines are silent is still waited for, since nothing tells it from them. That is more than two faults.
`tests/known/test_silences.py::test_a_crash_among_stalled_machines_costs_under_2_s` shows it: beside nine machines that stalled for 4 s, a tablet with no member among them was out for 4.16 s.

No detector can mend that case. For those 4 s the ten machines send and answer nothing alike, so one that replaces the dead machine within 2 s must replace all ten. That is what the detector once did,
and [under real congestion](../sitting-out-silences.md) it gave every tablet to the few servers that were left, again and again. A process that has ended is the one case that can be told apart, and it is not waited for.
A machine that falls silent long after the others might be told by that, but so would the next victim of a congestion. We tried that among pretended servers, by treating a silence that began over 1 s after all the others as confined.
A server that fell silent 1.5 s after ten others was then replaced within 1 s, which it is not now, and the detector's tests passed. We did not keep it: it does nothing for silences that begin together, as the script's do,
and we had no congested network on which to see whether it takes servers one by one again.

The tests are in `src/coordinator/tests/crowd_test.cc`.
