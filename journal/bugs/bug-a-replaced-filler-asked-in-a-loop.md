# A filler whose log was behind asked in a loop

- Row: none
- State: fixed
- Found by: the simulator, when a story ran out of CPU time under AddressSanitizer
- Cost: a fill rests for 20 ms each time that a slot's sweep ends too early, from the seventeenth time on

A slot is complete only once the filler's log has caught up with the donor's. Otherwise it is asked for again, and that was done at once.
A filler that had been replaced without knowing it never caught up, and sent about 15,000 pulls a second, of up to 128 slots each, until it learnt of the new map.

The loop was old. A slot's task had grown, so the story took 16 s where it had taken 10, and passed its limit of 60 s under the sanitizer. That limit is unchanged.

`a-key-rewritten-behind-a-replaced-filler-outlives-a-loss-of-power` now also counts that filler's pulls, and allows 10,000. A trace from before the fix has over 40,000, and the story now takes 2 s. Nobody else has attacked this fix.
