# One fast clock made "whole as of" too late

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: none

With one of three clocks ten minutes fast, `accept-loss` called slots whole as of 599 s after writes that it dropped. Each shard dated its copies and reports by its own clock, and a cut takes the latest.

They are now dated by [the median clock](../the-median-clock.md), and not at all while that is unknown. A later commit point's time replaces the earlier one even if it is lower, so a wrong time on a disk does not last.
An owner that begins a handover before it knows the median still gives new copies its own time, until their first dated commit point.

Test: the story `a-fast-clock-dates-no-loss`.
