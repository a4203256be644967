# Servers that were cut off during `accept-loss` gave stale reads

- Row: none
- State: fixed
- Found by: an independent model reader of the recovery, during [the refused feature work](../the-refused-feature-work.md)
- Cost: such an order waits for their leases too

While `gimbal accept-loss` surveyed the shards for one loss, another tablet's members were cut off and declared down. The order gave them up at once, and they answered reads with the old value after a new one had been acknowledged.

The wait for [their leases](../the-membership-lease.md) was checked only as an order began. It is now checked at every step.

`an-island-that-forms-during-an-order-stops-first` failed before the fix, with three seeds of three.
