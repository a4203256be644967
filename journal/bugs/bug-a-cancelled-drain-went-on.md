# A cancelled drain sent only one step back

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

`gimbal cancel` of a drain said "Cancelled", but most tablets that had not arrived went on to their new servers.

Each step pruned the legs whose tablets did not name the drain, and those of the same round's earlier steps were not in the map yet. The record is now pruned once in a round. `Waves.ACancelledDrainSendsEveryStepBack` shows it.
