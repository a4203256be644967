# Capped moves starved a drain

- Row: P25
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a shard may take part in two of the balancer's copies beside any number of capped moves; the effect on latency is unmeasured

The balancer limits how many copies a shard takes part in, and counted moves with a `--max-rate`, which can last for days and leave their servers idle. Beside three of them a drain did nothing.
They no longer count. `Planning.CappedMovesDoNotHoldUpADrain` is the test.
